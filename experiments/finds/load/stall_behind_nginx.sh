#!/usr/bin/env bash
# Freezes three one-core nodes for a second, 12 s into a sale of 35 s through nginx, and prints what became of the orders.
# Usage: NODE_CORES="0 1 2" taskset -c 3-8 experiments/finds/load/stall_behind_nginx.sh RATE,CONF,LAUNCHER...
# CONF is like bench/nginx.conf, and the load is LAUNCHER's. The sales share the nodes, so begin with a slow one that warms them up.
set -euo pipefail
cd "$(dirname "$0")/../../.."
TLS=1
. bench/cluster.sh
port=$((${PORT:-8080} + 50))
servers=$(jq -j --arg limit "${MAX_CONNS:-300}" '.nodes[].url | "server \(ltrimstr("https://")) max_conns=\($limit) max_fails=0; "' "$dir/cluster.json")
addresses=$(jq -j --arg port "$port" '.nodes[].url | "sub_filter \(.) http://127.0.0.1:\($port); "' "$dir/cluster.json")

await_sale() {
  until [[ ! -d $dir || $(find "$dir/histories" -name run.bin -newer "$dir/began" 2>/dev/null) ]]; do sleep 0.2; done
}

for sale in "$@"; do
  IFS=, read -r rate conf launcher <<<"$sale"
  sed "s|PORT|$port|; s|SERVERS|$servers|; s|ADDRESSES|$addresses|" "$conf" >"$dir/nginx.conf"
  nginx -p "$dir" -c nginx.conf -e nginx.log &
  nginx=$!
  touch "$dir/began"
  (await_sale && sleep 12 && kill -STOP "${pids[@]}" && sleep 1 && kill -CONT "${pids[@]}") &
  "$launcher" load --dir "$dir" --url "http://127.0.0.1:$port" --workload flash --rate $((rate / 4)) --step "3s=$((rate / 2))" --step "6s=$rate" \
    --duration 35s --settle-timeout 1s 2>"$dir/load.log" | tail -1 >"$dir/result" || tail -3 "$dir/load.log"
  kill "$nginx"
  wait "$nginx" || true
  echo "$sale: $(jq -c '{offered, accepted, refused, unknown, reads_failed, failed_tries}' "$dir/result")"
  echo "  each second's accept p99 from the 10th on: $(awk -F, 'NR > 11 && NR <= 36 {printf "%d ", $7}' "$(jq -r .run.series "$dir/result")")"
done
