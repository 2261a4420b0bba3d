#!/usr/bin/env bash
# Overloads three nodes that share one core for 25 s with the load of each launcher in turn, and prints what became of the orders.
# Usage: NODE_CORES="0 1 2" taskset -c 3-6 experiments/finds/load/cost_of_refusals.sh RATE LAUNCHER...
set -euo pipefail
cd "$(dirname "$0")/../../.."
. bench/cluster.sh

./larkspur load --dir "$dir" --workload flash --rate 3000 --step 8s=6250 --duration 35s >/dev/null 2>&1 || true
for pid in "${pids[@]}"; do taskset -apc "${cores[0]}" "$pid" >/dev/null; done
for launcher in "${@:2}"; do
  "$launcher" load --dir "$dir" --workload flash --rate "$1" --duration 25s --settle-timeout 1s 2>/dev/null | tail -1 >"$dir/result" || true
  echo "$launcher: $(jq -c '{offered, accepted, refused, unknown, failed_tries}' "$dir/result")"
  echo "  settled in each second: $(awk -F, 'NR > 1 && NR <= 26 {printf "%d ", $14}' "$(jq -r .run.series "$dir/result")")"
done
