# Sourced by bench/sale and bench/outages/restart: starts a local cluster in $dir, whose nodes are $pids, and stops it on exit.
# The folder is removed unless the script failed: its histories, ledgers and logs are then the only evidence.
dir=$(mktemp -d)
clear_up() {
  local status=$?
  ./larkspur down --dir "$dir" >/dev/null || status=$?
  if ((status == 0)); then
    rm -rf "$dir"
  else
    echo "The evidence is in $dir. To look at the cluster again: ./larkspur up --dir $dir" >&2
  fi
}
trap clear_up EXIT
trap 'exit 130' INT
trap 'exit 143' TERM

./larkspur up --dir "$dir" --nodes "${NODES:-3}" --port "${PORT:-8080}" ${TLS:+--tls} >/dev/null
mapfile -t pids < <(jq '.nodes[].pid' "$dir/cluster.json")
read -ra cores <<<"${NODE_CORES:-}"
for i in "${!cores[@]}"; do
  kill "${pids[i]}"
  tail --pid "${pids[i]}" -s 0.1 -f /dev/null
  mapfile -t command < <(jq -r ".nodes[$i].command[]" "$dir/cluster.json")
  taskset -c "${cores[i]}" "${command[@]}" >>"$dir/pinned-$i.log" 2>&1 &
  pids[i]=$!
  curl -fs ${TLS:+--cacert "$dir/tls/ca.pem"} --retry 60 --retry-delay 1 --retry-all-errors -o /dev/null "$(jq -r ".nodes[$i].url" "$dir/cluster.json")/readyz"
done
