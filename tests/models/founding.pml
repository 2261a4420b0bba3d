/* The founding of a shard, by which only one copy of its still empty folders ever serves.

   Two copies start on such folders, at any times. Either provider may be silent toward either copy at any time, and a
   copy may change its leader at any step. A provider takes a first fence only while it has none.

   It checks that:
   - at most one copy ever serves,
   - no copy takes a fence at a provider once the other has served.

   Each #ifdef removes one rule. Left out: a copy of folders that have a fence already, which lease.pml has. */

#define PAY 0
#define WH 1          /* the anchor */
#define FOUNDING 0
#define SERVING 1
#define CLOSED 2

byte current[2], state[2];
bit served[2];

#define HOLDS(p) (current[p] == c + 1)
#if defined(ANY_ONE_PROVIDER)
#define MAY_ASK(p) true
#define ENOUGH (HOLDS(PAY) || HOLDS(WH))
#elif defined(ASK_BOTH_AT_ONCE)
#define MAY_ASK(p) true
#define ENOUGH HOLDS(WH)
#else
#define MAY_ASK(p) (p == WH || HOLDS(WH))
#define ENOUGH HOLDS(WH)
#endif

inline ask(p) {
  d_step { state[c] != CLOSED && !HOLDS(p) && MAY_ASK(p) ->
    if
    :: current[p] == 0 -> assert(!served[1 - c]); current[p] = c + 1
    :: else -> state[c] = CLOSED
    fi }
}
inline serve() { assert(!served[1 - c]); served[c] = 1; state[c] = SERVING }

active [2] proctype copy() {
  byte c = _pid;
end:
  do
  :: ask(PAY)
  :: ask(WH)
  :: d_step { state[c] == FOUNDING && ENOUGH -> serve() }
#ifdef NEXT_LEADER_SKIPS
  :: d_step { state[c] == FOUNDING -> serve() }
#endif
  od
}
