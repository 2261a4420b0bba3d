#!/bin/sh
# Checks each design of rollback.pml against each fault, with Spin and a C compiler. See journal/unseen-rollbacks.md.
set -eu
work="$(mktemp -d)"
trap 'rm -rf "$work"' EXIT
cp "$(dirname "$0")/rollback.pml" "$work"
cd "$work"
for design in ASKING_FIRST TWO_POSITIONS CHAIN; do
  for fault in NO_FAULT MEMORY ADAPTER; do
    spin "-D$design" "-D$fault" -a rollback.pml >/dev/null
    cc -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM=6000 -o pan pan.c
    ./pan -E -m1000000 >out
    echo "$design $fault:" "$(grep -o 'assertion violated.\{0,14\}\|errors: 0\|MEMLIM bound\|depth too small\|[0-9.e+]* states, stored' out | xargs)"
  done
done
