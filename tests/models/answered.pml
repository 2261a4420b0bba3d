/*
 * The header Answered: a request names a call that got a verdict, and an adapter that lacks that row drops all its fences.
 *
 * Callers share one adapter, whose database is dumped and restored with its fences. Requests and answers overtake each other or are lost.
 * A leader keeps the position in memory and stores it now and then, and its successor knows only the stored one.
 *
 * Each call has a position of its own, and a fence is its timeline. What a call does is left to fence.pml and rollback.pml.
 */
#ifndef CALLERS
#define CALLERS 2
#endif
/* Of all callers together. Calls are numbered from 1, in the order of their positions. */
#ifndef CALLS
#define CALLS 3
#endif
/* Of each caller. */
#ifndef RECOVERIES
#define RECOVERIES 1
#endif

#define SENT 1
#define EXECUTED 2
#define OVER 3
#define HAS(set, call) (((set) >> (call)) & 1)

typedef Call { byte stage, caller, timeline, names; bool mustFail }
Call call[CALLS + 1];
byte calls, timeline[CALLERS] = 1, inMemory[CALLERS], stored[CALLERS];
byte rows, fence[CALLERS] = 1, dumpedRows, dumpedFence[CALLERS];
bool dumped, restored;

/* Only the assertions read these. `heard` has the verdicts that the present leader got, and `later` the calls sent since the dump. */
byte heard[CALLERS], later, lost;
bool recoveredSince[CALLERS], noticed;
hidden byte i;

/* A request that was on its way all through the restore can pass, and its verdict then hides the loss. */
#define ANSWERED_SINCE (heard[me] & later & rows)

proctype Caller(byte me) {
  do
  :: d_step {
       calls < CALLS ->
       calls++;
       call[calls].stage = SENT; call[calls].caller = me; call[calls].timeline = timeline[me];
#if defined(NO_TIMELINE)
       call[calls].names = inMemory[me];
#elif !defined(NO_HEADER)
       call[calls].names = (call[inMemory[me]].timeline == timeline[me] -> inMemory[me] : 0);
#endif
#if defined(WANT_UNANSWERED_CALLS)
       call[calls].mustFail = lost && !recoveredSince[me];
#elif defined(WANT_CALLS_UNDER_WAY)
       call[calls].mustFail = (heard[me] & lost) && !ANSWERED_SINCE;
#elif defined(WANT_QUICK_RESTORE)
       call[calls].mustFail = (heard[me] & lost & later) != 0;
#else
       call[calls].mustFail = (heard[me] & lost & later) && !ANSWERED_SINCE;
#endif
       later = later | dumped << calls
     }
  :: stored[me] = inMemory[me]
     /* A change of leader, or a restart of all nodes. */
  :: d_step {
#ifndef WANT_LAST_SECOND
       heard[me] = heard[me] & 1 << stored[me];
#endif
#ifdef NO_STORING
       inMemory[me] = 0
#else
       inMemory[me] = stored[me]
#endif
     }
     /* recover */
  :: d_step { timeline[me] <= RECOVERIES -> timeline[me]++; fence[me] = timeline[me]; heard[me] = 0; recoveredSince[me] = restored }
  od
}

#define FROM call[me].caller

proctype Request(byte me) {
  bool known;
  do
  :: d_step { call[me].stage == SENT && fence[FROM] != call[me].timeline -> call[me].stage = OVER }
  :: d_step {
       call[me].stage == SENT && fence[FROM] == call[me].timeline ->
       known = !call[me].names || HAS(rows, call[me].names);
#ifdef BY_HIGHEST
       for (i : call[me].names .. CALLS) { known = known || (HAS(rows, i) && call[i].caller == FROM) }
#endif
       if
       :: known ->
          /* Nothing passes behind a verdict that was lost, and once a loss has been noticed, only recovered callers do. */
          assert(!call[me].mustFail && (!noticed || recoveredSince[FROM]));
          rows = rows | 1 << me; call[me].stage = EXECUTED
       :: else ->
          /* Only a restore drops fences, and a recovery cures that. */
          assert(restored && !recoveredSince[FROM]);
#ifndef ONLY_OWN_FENCE
          for (i : 0 .. CALLERS - 1) { fence[i] = 0 }
#endif
          fence[FROM] = 0; noticed = true; call[me].stage = OVER
       fi;
       known = false
     }
  :: d_step {
       call[me].stage == EXECUTED && call[me].timeline == timeline[FROM] ->
       call[me].stage = OVER; heard[FROM] = heard[FROM] | 1 << me;
#ifdef LATEST_ANSWER
       inMemory[FROM] = me
#else
       inMemory[FROM] = (me > inMemory[FROM] -> me : inMemory[FROM])
#endif
     }
  od
}

init {
  atomic {
    do
    :: _nr_pr <= CALLS -> run Request(_nr_pr)
    :: _nr_pr > CALLS && _nr_pr <= CALLS + CALLERS -> run Caller(_nr_pr - CALLS - 1)
    :: else -> break
    od
  }
  d_step { for (i : 0 .. CALLERS - 1) { dumpedFence[i] = fence[i] } dumpedRows = rows; dumped = true }
  d_step { for (i : 0 .. CALLERS - 1) { fence[i] = dumpedFence[i] } lost = rows & ~dumpedRows; rows = dumpedRows; restored = true }
}
