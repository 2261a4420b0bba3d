#!/bin/sh
# Checks start-gate.pml with Spin and a C compiler: the rule must hold, and must fail without any one of its parts.
# Arguments go to every run, such as -DTERMS=3.
set -eu
model="$(cd "$(dirname "$0")" && pwd)/start-gate.pml"
work="$(mktemp -d)"
trap 'rm -rf "$work"' EXIT
cd "$work"
cp "$model" .

check() {
  expected=$1
  shift
  spin "$@" -a start-gate.pml >/dev/null
  cc -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM=16000 -o pan pan.c
  ./pan -E -m1000000 -w27 >out
  printf '%s: %s states, %s\n' "${*:-the whole rule}" "$(awk '/states, stored/ { print $1 }' out)" \
    "$(grep -m1 -o 'assertion violated.\{0,60\}' out || echo 'no violation')"
  grep -q "errors: $expected" out
  if grep -q 'depth too small\|MEMLIM bound' out; then
    echo 'The search was cut short' >&2
    exit 1
  fi
}

check 1 "$@" -DNO_GATE -DONLY_KEPT
check 1 "$@" -DNO_FLOOR
check 1 "$@" -DNO_SPENT_VOTE
check 1 "$@" -DNO_TICKETS
check 1 "$@" -DNO_ASKING_AGAIN
check 0 "$@"
