#!/usr/bin/env bash
# Kills all nodes 25 s into a sale, with each launcher in turn, and prints what became of the orders of the next 55 s.
# Usage: NODE_CORES=0,1,2 LOAD_CORES=3-6 experiments/finds/last-tries/restart_under_load.sh RATE LAUNCHER...
set -euo pipefail
for launcher in "${@:2}"; do
  work=$(mktemp -d)
  "$(dirname "$0")/../../../bench/sick-node/run.py" blackout:50:5 --warm 25 --rate "$1" --shards 6 --no-verify --larkspur "$launcher" \
    --node-cores "$NODE_CORES" --load-cores "$LOAD_CORES" --port "${PORT:-8080}" --work "$work/run" >/dev/null
  echo "$launcher: $(grep '^{' "$work/run/load.log" | jq -c '{offered, accepted, refused, unknown, failed_tries}')"
  python3 - "$work"/run/histories/*/series.csv <<'PYTHON'
import csv, sys
rows = list(csv.DictReader(open(sys.argv[1])))
for column in "accepted", "refused", "unknown":
    print(" ", column, "in each 5 s:", [sum(int(row[column]) for row in rows[at:at + 5]) for at in range(0, 80, 5)])
PYTHON
  rm -rf "$work"
done
