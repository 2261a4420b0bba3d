#!/usr/bin/env bash
# The manual's steps for a cluster of `up`: a new key, a new secret, and a restore to before that.
D=$(mktemp -d); L="timeout 200 $LARKSPUR"; mkdir $D/backup; bad=0
export LARKSPUR_JAVA_OPTS="-XX:TieredStopAtLevel=1 -Xms192m -Xmn64m"
trap '$L down --dir $D/c >/dev/null; rm -rf $D' EXIT
step() { $L "$@" --dir $D/c >$D/out 2>&1; code=$?; echo "$1: exit $code"; [ $code = 0 ] || { tail -5 $D/out; bad=1; }; }
list() { curl -s -o $D/list -w "$1: %{http_code} " 127.0.0.1:$PORT/v1/customers/ada/orders -H "Authorization: Bearer $KEY"; grep -c TEAPOT $D/list || bad=1; }
step up --nodes 1 --shards 2 --port $PORT --backup $D/backup
KEY=$(openssl rand -hex 24)
step settings storefront-key=- <<<"$(jq -r .storefront_key $D/c/cluster.json),$KEY"
step settings storefront-key=- <<<"$KEY"
curl -s -o /dev/null 127.0.0.1:$PORT/v1/customers/ada/orders -H "Authorization: Bearer $KEY" -H 'Idempotency-Key: k' --json '{"lines": [{"sku": "TEAPOT-1", "quantity": 2, "unit_price": 1999}],
  "currency": "USD", "payment_token": "tok_123", "ship_to": {"name": "A", "line1": "1 High Street", "city": "S", "postal_code": "12345", "country": "US"}}'
sleep 5; list first; moment=$(date -u +%FT%TZ)
step down
jq ".cluster_secret = \"$(openssl rand -hex 24)\"" $D/c/cluster.json >$D/next && cat $D/next >$D/c/cluster.json
step up; list "new secret"; sleep 5
step down; step restore --from $D/backup --before $moment; step up; step recover; list restored
exit $bad
