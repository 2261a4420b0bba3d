/* The lease, by which a shard serves nothing on old folders or beside a copy of itself that runs.

   There is one shard, with two providers and, with STORE, the backup's store as its witnesses. Its folders may be copied
   at any instant. The copy is then started in the shard's place or beside it, or the shard loses power. Time passes in
   ticks. In each tick a shard that serves renews its lease at every witness that it reaches, unless it is changing its
   leader. A shard that starts may fail to reach any witness at any time.

   It checks that:
   - no shard serves without a write that is a whole tick old,
   - no two copies serve at once,
   - no copy takes a fence from a shard that runs, and no old copy takes one at all,
   - a power cut closes nothing, and one during an outage of a provider leaves the shard waiting only for the others.

   It assumes that some witness hears the running shard: either the store, or the providers, whose outages are then two
   ticks apart. Each #ifdef removes one rule or, with WANT_, that assumption.

   Left out: calls and recovery, which fence.pml has, and regions, each of which is one more witness. */

#ifndef WRITES
#define WRITES 2
#endif
#ifndef OUTAGES
#define OUTAGES 3
#endif
#ifdef SHORT_LEASE
#define LEASE 1
#else
#define LEASE 2       /* in ticks: one more than a change of leader takes */
#endif
#define CALM 2

#define PAY 0
#define WH 1
#define COPY 2        /* g[0] is the shard, g[1] a copy that runs, and g[2] the copy at rest */
#define OFF 0
#define WAITING 1
#define SERVING 2
#define CLOSED 3

typedef Group {
  byte state, index, fence, before;   /* before: the fence that the new one replaces */
  bit absent[2];                      /* the provider was silent when the row was last written */
  bit cleared[2], holds[2], storeCleared;
  byte quiet[2]                       /* the ticks in which the provider answered, since the last renewal that it showed */
};
Group g[3];

/* What the witnesses store. */
byte current[2], heard[2], shipped;
/* What really happens. */
bit cut[2], electing, started;
byte calm = CALM, outages, writes, safeIndex, paymentIsKnownDown;
hidden byte j, k;

#define G g[c]
#define STORE_IS_ON false
#ifdef STORE
#undef STORE_IS_ON
#define STORE_IS_ON true
#endif
#if defined(ANY_ONE_PROVIDER)
#define ENOUGH(of) (G.of[PAY] || G.of[WH])
#elif defined(EVERY_PROVIDER)
#define ENOUGH(of) (G.of[PAY] && G.of[WH])
#else
#define ENOUGH(of) ((G.of[PAY] || G.absent[PAY]) && (G.of[WH] || G.absent[WH]))
#endif
#ifdef NO_POSITION
#define IS_CURRENT(p) (current[p] == G.before)
#else
#define IS_CURRENT(p) (current[p] == G.before && heard[p] <= G.index)
#endif
#ifdef NO_WAIT
#define HAS_LAPSED(p) true
#else
#define HAS_LAPSED(p) (G.quiet[p] == LEASE)
#endif
#ifdef NO_STORE_CHECK
#define STORE_AGREES true
#else
#define STORE_AGREES (G.storeCleared || !STORE_IS_ON)
#endif
#ifdef INSTALL_AS_EACH_CLEARS
#define MAY_INSTALL(p) G.cleared[p]
#else
#define MAY_INSTALL(p) (ENOUGH(cleared) && STORE_AGREES)
#endif
#ifdef STORE_FIRST
#define MAY_ASK_STORE true
#else
#define MAY_ASK_STORE ENOUGH(cleared)
#endif

inline assign(x, y) {
  x.state = y.state; x.index = y.index; x.fence = y.fence; x.before = y.before; x.storeCleared = y.storeCleared;
  for (j : 0 .. 1) { x.absent[j] = y.absent[j]; x.cleared[j] = y.cleared[j]; x.holds[j] = y.holds[j]; x.quiet[j] = y.quiet[j] }
}
/* The index stays at the last write before the start, which is the limit in the request for the fence. */
inline coldStart(c) {
  G.state = WAITING; G.before = G.fence; G.fence = 2 + c; G.holds[PAY] = 0; G.holds[WH] = 0; started = 1
}
inline close(c) { assert(c == 1); G.state = CLOSED }

inline start(c, p) {
  if
  :: d_step { G.state == WAITING && !G.cleared[p] && !G.holds[p] ->
       if :: !IS_CURRENT(p) -> close(c) :: IS_CURRENT(p) && HAS_LAPSED(p) -> G.cleared[p] = 1 :: else fi }
  :: d_step { G.state == WAITING && !G.holds[p] && MAY_INSTALL(p) ->
       if
       :: IS_CURRENT(p) -> assert(c == 0 || g[0].state == OFF && G.index >= safeIndex); current[p] = G.fence; G.holds[p] = 1
       :: else -> close(c)
       fi }
  fi
}

inline shard(c) {
  if
  :: start(c, PAY)
  :: start(c, WH)
  :: d_step { STORE_IS_ON && G.state == WAITING && !G.storeCleared && MAY_ASK_STORE ->
       if :: shipped > G.index -> close(c) :: else -> G.storeCleared = 1 fi }
  :: d_step { G.state == WAITING && ENOUGH(holds) && STORE_AGREES ->
       assert(G.index >= safeIndex && g[1 - c].state != SERVING); G.state = SERVING }
  fi
}

#define c 0   /* from here on, G is the shard */
inline noteAbsences() {
  k = 0;
  for (j : 0 .. 1) {
#if defined(ABSENT_FOR_GOOD)
    if :: cut[j] && !cut[1 - j] && !G.absent[j] && !G.absent[1 - j] -> G.absent[j] = 1; k = 1 :: else fi
#else
    if :: G.absent[j] != (cut[j] && !cut[1 - j]) -> G.absent[j] = !G.absent[j]; k = 1 :: else fi
#endif
  }
#ifndef NO_HEARTBEAT
  /* The store keeps no lease. While it is the only witness left, the shard writes in each tick. */
  k = k || STORE_IS_ON && cut[PAY] && cut[WH] && G.index <= g[COPY].index + 1;
#endif
  G.index = G.index + k
}
inline tick() {
  if
  :: G.state == SERVING && !electing ->
     safeIndex = G.index;
     for (j : 0 .. 1) { if :: !cut[j] && current[j] == G.fence -> heard[j] = G.index :: else fi }
     noteAbsences();
     if :: STORE_IS_ON -> shipped = G.index :: else fi;
     calm = (cut[PAY] || cut[WH] -> 0 : (calm < CALM -> calm + 1 : CALM));
     paymentIsKnownDown = (cut[PAY] && !cut[WH] -> 1 : 0)
  :: else
  fi
}
/* A shard that waits counts the tick at each provider that answers it. A renewal there begins the count again. */
inline count(w, p) {
  if
  :: G.state == SERVING && !electing && !cut[p] -> g[w].quiet[p] = 0
  :: else -> if :: g[w].state == WAITING && g[w].quiet[p] < LEASE -> g[w].quiet[p]++ :: skip fi
  fi
}

#if defined(STORE) || defined(WANT_NO_WITNESS)
#define MAY_FAIL(p) true
#elif defined(WANT_NO_CALM)
#define MAY_FAIL(p) !cut[1 - (p)]
#else
#define MAY_FAIL(p) (!cut[1 - (p)] && calm == CALM)
#endif
inline outage(p) {
  if
  :: d_step { G.state == SERVING && !cut[p] && outages < OUTAGES && MAY_FAIL(p) -> outages++; cut[p] = 1; calm = 0; paymentIsKnownDown = 0 }
  :: d_step { cut[p] -> cut[p] = 0; paymentIsKnownDown = 0 }
  fi
}

active proctype world() {
  bit elected;
  d_step { G.state = SERVING; G.fence = 1; for (j : 0 .. 1) { G.holds[j] = 1; current[j] = 1 }; skip }
end:
  do
  :: shard(0)
  :: shard(1)
  :: outage(PAY)
  :: outage(WH)
  :: d_step { G.state == SERVING && !electing && !elected -> electing = 1; elected = 1 }
  /* Without the skip, Spin takes the else only if no other step of the world can be taken. */
  :: atomic { skip; if :: g[1].state == WAITING -> count(1, PAY); count(1, WH) :: G.state == WAITING -> count(0, PAY); count(0, WH) :: else fi;
       tick(); electing = 0 }
  :: d_step { G.state == SERVING && writes < WRITES -> writes++; G.index++ }
  :: d_step { !started && g[COPY].state == OFF -> assign(g[COPY], g[0]); skip }
  :: d_step { !started && g[COPY].state != OFF -> assign(g[1], g[COPY]); coldStart(1) }
  /* The shard's own folders are put away, before or after the copy has started. */
  :: d_step { G.state == SERVING && g[COPY].state != OFF -> G.state = OFF }
  /* A power cut. What the warehouse and the store can say must be enough, if payment was down before it. */
  :: d_step { !started && G.state == SERVING ->
       coldStart(0); G.holds[WH] = 1; assert(!paymentIsKnownDown || ENOUGH(holds)); G.holds[WH] = 0 }
  od
}
