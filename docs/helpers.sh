# Shell functions for the guides, which talk to a cluster that `larkspur up` has started.
# Load them with: source docs/helpers.sh /tmp/shop
# shellcheck shell=bash

SHOP=$1
SHOP_URL=$(jq -r '.nodes[0].url' "$SHOP/cluster.json")
STOREFRONT_KEY=$(jq -r .storefront_key "$SHOP/cluster.json")
OPERATOR_KEY=$(jq -r .operator_key "$SHOP/cluster.json")

# Prints a new idempotency key: a UUID of version 7, which is the time followed by random digits.
uuid7() {
  printf '%012x%s\n' "$(date +%s)000" "$(od -An -N9 -tx1 /dev/urandom | tr -d ' \n')" |
    sed -E 's/(.{8})(.{4})(.{3})(.{3})/\1-\2-7\3-8\4-/'
}

# send KEY PATH [CURL OPTION...] sends a request, and prints the answer's body.
# Like a storefront, it repeats a request that was not decided, and one that needs a newer fencing token.
send() {
  local token=0 answer
  for _ in {1..30}; do
    answer=$(curl -sS -D "$SHOP/last-headers" "$SHOP_URL/v1$2" \
      -H "Authorization: Bearer $1" -H "Fencing-Token: $token" "${@:3}") || return
    case $(jq -r .code <<<"$answer") in
      stale_token) token=$(grep -i '^fencing-token:' "$SHOP/last-headers" | tr -cd 0-9) ;;
      unavailable | overloaded) sleep 1 ;;
      *) break ;;
    esac
  done
  printf '%s\n' "$answer"
}

# api PATH [CURL OPTION...] sends a request with the storefront's key.
api() {
  send "$STOREFRONT_KEY" "$@"
}

# all_pages PATH prints every page of a list that needs the operator's key.
all_pages() {
  local cursor='' page
  while page=$(send "$OPERATOR_KEY" "$1" --get ${cursor:+--data "cursor=$cursor"}); do
    printf '%s\n' "$page"
    cursor=$(jq -r '.next_cursor // empty' <<<"$page")
    [[ -n $cursor ]] || break
  done
}

# wait_for PATH CONDITION reads an order once a second, until a condition in jq's language holds.
wait_for() {
  for _ in {1..90}; do
    api "$1" | jq -e "$2" >/dev/null && return
    sleep 1
  done
  echo "Gave up waiting for $2" >&2
  return 1
}
