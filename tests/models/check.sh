#!/bin/sh
# Checks the models with Spin and a C compiler: each rule must hold, and must fail without any one of its parts.
# Usage: tests/models/check.sh [quick | start-gate | cold-start | old-folders | unchecked-start | membership | stand-in | returns | joint | placement | twins | fence | regions | lease | founding | split | new-shards | rollback | answered | way-back] [OPTION...]. The options go to every run, such as -DTERMS=3.
set -eu
models="$(cd "$(dirname "$0")" && pwd)"
work="$(mktemp -d)"
trap 'rm -rf "$work"' EXIT
cd "$work"
cp "$models"/*.pml .

check() {
  expected=$1
  shift
  spin "$@" -a "$model.pml" >/dev/null
  cc -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM=16000 ${storage:-} -o pan pan.c
  ./pan -E -m1000000 -w27 >out
  printf '%s %s: %s states, %s\n' "$model" "${*:-as it is}" "$(awk '/states, stored/ { print $1 }' out)" \
    "$(grep -m1 -o 'assertion violated.\{0,60\}' out || echo 'no violation')"
  grep -q "errors: $expected" out
  if grep -q 'depth too small\|MEMLIM bound' out; then
    echo 'The search was cut short' >&2
    exit 1
  fi
}

start_gate() {
  model=start-gate
  check 1 "$@" -DNO_GATE -DONLY_KEPT
  check 1 "$@" -DNO_FLOOR
  check 1 "$@" -DNO_SPENT_VOTE
  check 1 "$@" -DNO_TICKETS
  check 1 "$@" -DNO_ASKING_AGAIN
  check 1 "$@" -DNO_OWN_SYNC -DONLY_KEPT
  check 1 "$@" -DONE_PEER -DONLY_KEPT
  check 0 "$@"
}

old_folders() {
  model=old-folders
  check 1 "$@" -DEVERY_START_COUNTS
  check 0 "$@"
}

unchecked_start() {
  model=unchecked-start
  for rule in NO_GIVING_WAY NO_PROOF NO_MAJORITY NO_GONE_BACK NO_NAME NO_STAYING_OUT WANT_BARE_SAME_TERM; do
    check 1 "$@" "-D$rule"
  done
  check 0 "$@"
}

cold_start() {
  model=cold-start
  check 1 "$@" -DNO_DOUBTS_IN_VOTES
  check 1 "$@" -DNO_DEPOSING
  check 1 "$@" -DONE_WITNESS
  check 1 "$@" -DNO_ROW
  check 1 "$@" -DNO_EPOCHS_IN_VOTES
  check 1 "$@" -DALL_AT_ONCE -DRESTARTS=0 -DNO_LEAP
  check 0 "$@" -DALL_AT_ONCE -DRESTARTS=0 -DELECTIONS=3 -DENTRIES=4
  check 0 "$@"
}

with_learner() {
  check "$@" -DN=4 -DLEARNERS=1 -DFEWEST_MEMBERS=3 -DDELETIONS=0 -DCHANGES=1 -DWRITES=0
}

# Node 2 leaves for a stand-in, and with a second change it comes back.
stand_in() {
  model=membership
  set -- "$@" -DN=4 -DSTAND_IN -DFEWEST_MEMBERS=3 -DDELETIONS=0 -DLEAVERS=12
  check 1 "$@" -DCHANGES=0 -DNO_STAND_IN
  check 1 "$@" -DCHANGES=0 -DLEARNERS=1 -DNO_LEAVING_FOR_STAND_IN -DONLY_KEPT
  check 0 "$@" -DCHANGES=1 -DLOSSES=0 -DRESTARTS=1 -DWRITES=0
  storage=-DHC4 check 0 "$@" -DCHANGES=1 -DLOSERS=11
  storage=-DHC4 check 0 "$@" -DCHANGES=3 -DLOSERS=9 -DWRITES=0
}

returns() {
  model=membership
  set -- "$@" -DN=4 -DRETURNS -DFEWEST_MEMBERS=3 -DDELETIONS=0 -DLEAVERS=4
  check 1 "$@" -DWRITES=0 -DCHANGES=2 -DLOSSES=0 -DNO_ENDING_THE_ABSENCE
  check 1 "$@" -DSTAND_IN -DSTOOD_IN -DCHANGES=1 -DLOSERS=1 -DNO_RECORD -DONLY_KEPT
  set -- "$@" -DSTAND_IN -DWRITES=0
  check 1 "$@" -DCHANGES=1 -DLOSERS=1 -DNO_ASKING_THE_RETURNED
  check 0 "$@" -DCHANGES=1
  set -- "$@" -DSTOOD_IN
  check 1 "$@" -DCHANGES=2 -DLOSSES=0 -DNO_RETURN_IN_ITS_OWN_LOG
  check 1 "$@" -DCHANGES=2 -DLOSERS=1 -DNO_EARLIER_LEARNER
  check 0 "$@" -DCHANGES=2 -DLOSERS=1
  check 1 "$@" -DCHANGES=1 -DLOSSES=2 -DLOSERS=9 -DRESTARTS=1 -DNO_FIRST_HAND
  storage=-DHC4 check 0 "$@" -DCHANGES=1 -DLOSSES=2 -DLOSERS=9 -DRESTARTS=1
  check 1 "$@" -DCHANGES=1 -DTWIN -DLOSERS=1 -DNO_EPOCHS_WITH_RETURNS
  check 1 "$@" -DCHANGES=1 -DTWIN -DLOSSES=2 -DLOSERS=9 -DNO_GATE_BEFORE_RECORDING
  check 1 "$@" -DCHANGES=1 -DTWIN -DLOSSES=2 -DLOSERS=9 -DNO_DOUBTING_AN_UNAWARE_VOTER
  storage=-DHC4 check 0 "$@" -DCHANGES=1 -DTWIN -DLOSSES=2 -DLOSERS=9
  storage=-DHC4 check 1 "$@" -DCHANGES=1 -DTWIN -DLOSSES=2 -DLOSERS=3 -DNO_ASKING_THE_STAND_IN
  storage=-DHC4 check 0 "$@" -DCHANGES=1 -DTWIN -DLOSSES=2 -DLOSERS=3
}

membership() {
  model=membership
  check 1 "$@" -DNO_ASKING_LEARNERS -DONLY_KEPT
  check 1 "$@" -DNO_TWO_VOTERS -DONLY_KEPT -DN=4 -DLEARNERS=1 -DCHANGES=1 -DLOSSES=0 -DDELETIONS=0
  check 1 "$@" -DNO_ASKING_UNCOMMITTED -DONLY_KEPT
  check 1 "$@" -DNO_WHOLE_LOG -DONLY_KEPT
  check 1 "$@" -DNO_DELETION_GUARD -DONLY_KEPT
  check 1 "$@" -DNO_CATCHING_UP -DONLY_KEPT
  check 1 "$@" -DNO_INFERENCE -DONLY_KEPT -DFOUNDERS=2
  check 1 "$@" -DNO_VOTERS_ONLY_FLOOR
  check 1 "$@" -DNO_ANSWER_WITHOUT_REPLICA
  check 1 "$@" -DTWIN -DDELETIONS=0 -DNO_EPOCHS_TO_LEARNERS -DNO_EPOCHS_BEFORE_ADDING -DONLY_KEPT
  check 1 "$@" -DTWIN -DDELETIONS=0 -DLOSSES=2 -DCHANGES=0 -DNO_DROPPING_ANSWERS -DONLY_KEPT
  check 1 "$@" -DTWIN -DDELETIONS=0 -DLOSSES=2 -DCHANGES=1 -DONLY_KEPT
  check 0 "$@" -DTWIN -DDELETIONS=0 -DLOSSES=2 -DCHANGES=0
  check 1 "$@" -DTWIN -DDELETIONS=0 -DLOSSES=2 -DCHANGES=0 -DFOUNDERS=2 -DNO_OPERATOR
  check 1 "$@" -DTWIN -DDELETIONS=0 -DLOSSES=2 -DCHANGES=0 -DFOUNDERS=2 -DONLY_EMPTY_WAITS
  check 0 "$@" -DTWIN -DDELETIONS=0 -DLOSSES=2 -DCHANGES=0 -DFOUNDERS=2
  with_learner 1 "$@" -DLEAVERS=0 -DNO_NEW_TICKETS
  with_learner 1 "$@" -DLEAVERS=0 -DNO_DROPPING_VOTES
  with_learner 0 "$@" -DLEAVERS=0
  with_learner 1 "$@" -DTWIN -DLOSSES=2 -DLOSERS=3 -DLEAVERS=4 -DNO_EPOCHS_BEFORE_COUNTING
  with_learner 0 "$@" -DTWIN -DLOSSES=2 -DLOSERS=3 -DLEAVERS=4
  # These two fit in memory only as a hash of each state.
  storage=-DHC4 check 1 "$@" -DTWIN -DDELETIONS=0 -DLOSSES=2 -DCHANGES=1 -DWRITES=0 -DFEWEST_MEMBERS=3 -DN=4 -DLOSERS=3 -DLEAVERS=4 -DNO_EPOCHS_BEFORE_ADDING
  storage=-DHC4 check 0 "$@" -DTWIN -DDELETIONS=0 -DLOSSES=2 -DCHANGES=1 -DWRITES=0 -DFEWEST_MEMBERS=3 -DN=4 -DLOSERS=3 -DLEAVERS=4
  check 0 "$@" -DTWIN -DDELETIONS=0
  check 0 "$@" -DREPORTED_FLOOR -DFOUNDERS=2
  check 0 "$@" -DREPORTED_FLOOR
  check 0 "$@" -DFOUNDERS=2
  check 0 "$@"
}

# Node 3 is promoted beside two voters that stay, and with a second change any other leaves.
joint() {
  model=membership
  set -- "$@" -DJOINT -DN=4 -DLEARNERS=1 -DFEWEST_MEMBERS=3 -DDELETIONS=0 -DWRITES=0
  check 1 "$@" -DCHANGES=2 -DLOSSES=0 -DNO_KEEPING_THE_PAIR
  check 0 "$@" -DCHANGES=2 -DLOSSES=0
  check 0 "$@" -DCHANGES=1 -DLEAVERS=0
  storage=-DHC4 check 0 "$@" -DCHANGES=2
}

placement() {
  model=placement
  check 1 "$@" -DNO_MACHINES -DNO_ZONES
  check 1 "$@" -DNO_MACHINES
  check 1 "$@" -DNO_ZONES
  check 1 "$@" -DNO_BETTER_LEARNER
  check 1 "$@" -DNO_PAIR
  check 1 "$@" -DNO_ENDING_THE_PAIR
  check 0 "$@"
}

twins() {
  model=twins
  check 1 "$@" -DNO_EPOCHS -DONLY_KEPT -DRESTARTS=0
  check 1 "$@" -DNO_ORDER -DRESTARTS=0
  check 1 "$@" -DNO_DISK
  check 1 "$@" -DNO_PASSING_ON
  check 1 "$@" -DNO_EPOCH_IN_ANSWER -DRESTARTS=0
  check 0 "$@"
}

fence() {
  model=fence
  for rule in NO_REFUSAL NO_MARK NO_EXPECTED_FENCE NO_TERM NO_NUMBER NO_RANDOM BOUND_MOVES ACT_BEFORE_STORE CHECK_APART \
    ONE_FENCE_FOR_BOOKING ONE_FENCE_FOR_CAPTURE ONE_FENCE_FOR_NOTES NO_NOTE NO_LIST LIST_BEFORE_FENCE LISTED_ONLY NO_CLOSING NO_DIGEST; do
    check 1 "$@" "-D$rule" -DFAULTS=1
  done
  for rule in INSTALL_THEN_JUDGE FORGET_FENCES_IN_DOUBT REUSE_FENCE EMPTY_ENTRY_COUNTS TRUST_EMPTY_ADAPTER; do
    check 1 "$@" "-D$rule" -DFAULTS=2 -DTWINS=0 -DFAILOVERS=0
  done
  # These fail too. The lease makes the first three hold, and docs/restore.md states the others.
  for promise in FRESH_READS TRUE_CLUSTER_OPEN NO_BOOKING_BY_TWIN MEMORY_SNAPSHOTS SILENT_ADAPTER_RESTORE; do
    check 1 "$@" "-DWANT_$promise" -DFAULTS=1
  done
  check 0 "$@" -DFAULTS=1
  check 0 "$@" -DFAULTS=2 -DTWINS=0
  check 0 "$@" -DFAULTS=2 -DFAILOVERS=0 -DRECOVERIES=1
}

regions() {
  model=regions
  for rule in SAME_FENCE_FOR_OLD_NAMES OLD_NAMES_LEFT_ALONE BY_NUMBER_ALONE; do
    check 1 "$@" "-D$rule"
  done
  check 0 "$@"
}

lease() {
  model=lease
  for rule in NO_POSITION NO_WAIT SHORT_LEASE INSTALL_AS_EACH_CLEARS ANY_ONE_PROVIDER EVERY_PROVIDER ABSENT_FOR_GOOD; do
    check 1 "$@" "-D$rule"
  done
  for rule in NO_STORE_CHECK STORE_FIRST NO_HEARTBEAT; do
    check 1 "$@" -DSTORE "-D$rule"
  done
  # These fail too. They are the limit that docs/cluster.md states: no witness has heard the shard since the copy.
  check 1 "$@" -DWANT_NO_WITNESS
  check 1 "$@" -DWANT_NO_CALM
  check 0 "$@"
  check 0 "$@" -DSTORE
}

founding() {
  model=founding
  for rule in ANY_ONE_PROVIDER ASK_BOTH_AT_ONCE NEXT_LEADER_SKIPS; do
    check 1 "$@" "-D$rule"
  done
  check 0 "$@"
}

split() {
  model=split
  for rule in NO_NEW_PARENT_FENCE NO_CHILD_FENCE_FIRST FORKING_EARLY GIVING_UP_COLD NO_FAMILY NO_USURPER NO_REVOKER; do
    check 1 "$@" "-D$rule"
  done
  check 0 "$@"
}

new_shards() {
  model=new-shards
  for rule in NO_WAIT_FOR_MAP NO_WAIT_FOR_STORE RESTORE_FROM_FORK NO_PINNED_PARENT NO_KEEPING KEEP_UNTIL_A_BASE STOP_BY_OWN_CHAIN; do
    check 1 "$@" "-D$rule"
  done
  check 0 "$@" -DNO_BACKUP
  check 0 "$@"
}

rollback() {
  model=rollback
  # Each way to forget charges twice by itself: a dropped key, a snapshot of memory, and --forget-lost-orders.
  check 1 "$@" -DNO_GUARD -DONLY_CHARGES -DNO_SNAPSHOTS -DNO_RESTORES
  check 1 "$@" -DNO_GUARD -DONLY_CHARGES -DKEEP_KEYS -DNO_RESTORES
  check 1 "$@" -DNO_GUARD -DONLY_CHARGES -DKEEP_KEYS -DNO_SNAPSHOTS
  for rule in NO_MATCH_BY_KEY NO_KEY_AT_WAREHOUSE OWN_DIGEST NO_CALLS_IN_DOUBT NO_CAPTURED_HOLDS NO_RELEASE CHECK_APART \
    NO_CLOSING_THE_KEY NO_KEEPING NO_CLOSING_THE_SHARD NO_DROPPED_STAMP NO_TIMELINE NO_WAITING LIST_FROM_LAST_WRITE NO_BLOCK_AFTER_RELEASE; do
    check 1 "$@" "-D$rule"
  done
  check 1 "$@" -DKEEP_KEYS -DFIRST_ORDER_FOR_GOOD
  for rule in NO_MATCH_BY_ORDER NO_OLD_ROWS UNIQUE_INDEX; do
    check 1 "$@" -DOLD_ROWS "-D$rule"
  done
  # These fail too. They are the limits that journal/last-guard.md states.
  for promise in FRESH_VERDICTS OLD_KEYS EVERY_RENEWAL; do
    check 1 "$@" -DOLD_ROWS "-DWANT_$promise"
  done
  check 0 "$@"
  check 0 "$@" -DOLD_ROWS
}

answered() {
  model=answered
  for rule in NO_HEADER NO_STORING NO_TIMELINE BY_HIGHEST ONLY_OWN_FENCE LATEST_ANSWER; do
    check 1 "$@" "-D$rule"
  done
  # These fail too. Only an adapter that asks its provider notices such a loss.
  for promise in UNANSWERED_CALLS CALLS_UNDER_WAY LAST_SECOND QUICK_RESTORE; do
    check 1 "$@" "-DWANT_$promise"
  done
  check 0 "$@"
}

way_back() {
  model=way-back
  for rule in MARK_AFTER_RAISE ONE_MARK NO_MARKING_AGAIN MARKS_ARE_LIFTED NO_RESERVATION LIFTING_EARLY; do
    check 1 "$@" "-D$rule"
  done
  check 0 "$@"
}

# Each model within bounds that take seconds, and that are still wide enough to show the loss of one part.
quick() {
  regions
  founding
  way_back
  model=new-shards
  check 1 -DNO_PINNED_PARENT
  check 0
  model=lease
  check 1 -DNO_WAIT
  check 0
  model=answered
  check 1 -DCALLERS=1 -DLATEST_ANSWER
  check 0 -DCALLERS=1
  model=rollback
  check 1 -DMISHAPS=1 -DNO_MATCH_BY_KEY
  check 0 -DMISHAPS=1 -DOLD_ROWS
  model=split
  check 1 -DNO_NEW_PARENT_FENCE
  check 0
  model=start-gate
  check 1 -DTERMS=1 -DNO_GATE
  check 0 -DTERMS=1
  model=cold-start
  check 1 -DALL_AT_ONCE -DRESTARTS=0 -DNO_LEAP
  check 0 -DALL_AT_ONCE -DRESTARTS=0
  model=membership
  check 1 -DFOUNDERS=2 -DCHANGES=1 -DNO_ANSWER_WITHOUT_REPLICA
  check 0 -DFOUNDERS=2 -DCHANGES=1
  check 0 -DTWIN -DDELETIONS=0 -DWRITES=0
  with_learner 0 -DLEAVERS=0
  check 0 -DN=4 -DSTAND_IN -DFEWEST_MEMBERS=3 -DDELETIONS=0 -DLEAVERS=12 -DCHANGES=1 -DLOSSES=0 -DRESTARTS=1 -DWRITES=0
  check 0 -DJOINT -DN=4 -DLEARNERS=1 -DFEWEST_MEMBERS=3 -DDELETIONS=0 -DWRITES=0 -DCHANGES=2 -DLOSSES=0
  model=placement
  check 1 -DNO_MACHINES
  check 0
  model=twins
  check 1 -DRESTARTS=0 -DEPOCHS=2 -DNO_EPOCHS
  check 0 -DRESTARTS=0 -DEPOCHS=2
  model=fence
  check 1 -DFAULTS=1 -DNO_REFUSAL
  check 0 -DFAULTS=1
}

case "${1:-}" in
  quick) quick ;;
  start-gate) shift; start_gate "$@" ;;
  cold-start) shift; cold_start "$@" ;;
  old-folders) shift; old_folders "$@" ;;
  unchecked-start) shift; unchecked_start "$@" ;;
  membership) shift; membership "$@" ;;
  stand-in) shift; stand_in "$@" ;;
  returns) shift; returns "$@" ;;
  joint) shift; joint "$@" ;;
  placement) shift; placement "$@" ;;
  twins) shift; twins "$@" ;;
  fence) shift; fence "$@" ;;
  regions) shift; regions "$@" ;;
  lease) shift; lease "$@" ;;
  founding) shift; founding "$@" ;;
  split) shift; split "$@" ;;
  new-shards) shift; new_shards "$@" ;;
  rollback) shift; rollback "$@" ;;
  answered) shift; answered "$@" ;;
  way-back) shift; way_back "$@" ;;
  *) start_gate "$@"; cold_start "$@"; old_folders "$@"; unchecked_start "$@"; membership "$@"; stand_in "$@"; returns "$@"; joint "$@"; placement "$@"; twins "$@"; fence "$@"; regions "$@"; lease "$@"; founding "$@"; split "$@"; new_shards "$@"; rollback "$@"; answered "$@"; way_back "$@" ;;
esac
