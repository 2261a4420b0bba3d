/* Fences, positions, notes and recovery, by which the providers witness that a shard was rolled back.

   There is one shard, one client key, a payment provider and a warehouse. A Raft group is one
   record, and a copy of it may be taken at any instant. A provider is down whenever its steps
   are not chosen. Each #ifdef removes one rule or, with WANT_, asks for a promise that the design lacks.
   A write that causes no call keeps the last index, which changes no comparison.

   Left out: declines, stock, undos, expiring holds, dismissals, refunds, paging, regions,
   --service-nodes, splits, the upgrade, and whether anything ever finishes. */

#ifndef FAULTS
#define FAULTS 2      /* power cuts, rollbacks, second clusters and lost adapter databases */
#endif
#ifndef FAILOVERS
#define FAILOVERS 1   /* each may leave a dropped write in the copy */
#endif
#ifndef RECOVERIES
#define RECOVERIES 2
#endif
#ifndef TWINS
#define TWINS 1
#endif

#define PAY 0
#define WH 1
#define COPY 2        /* g[0] and g[1] are clusters, and g[2] is the copy */
#define LATE 2        /* m[0] and m[1] are their calls, and nobody waits for m[2] */
/* Phases of the order. The first three are also operations. CAPTURE and DONE read `confirmed`. */
#define AUTH 0
#define BOOK 1
#define CAPTURE 2
#define DONE 3
#define WISH 4
#define CANCELLED 5
#define NONE 6
/* Stages of a call */
#define SENT 1
#define CHECKED 2
#define STORED 3
#define ANSWERED 4

typedef Group {
  bit on, closed, owesFence, recovering;
  byte term, wroteIn, index;        /* wroteIn and index are those of the last write */
  byte number, fence;               /* the fence's rising part, and its random part */
  bit holds[2];                     /* the provider has installed this fence */
  byte replaces[2]; short upTo[2];
  byte phase; bit order, begun;     /* begun: a booking has been asked for */
  short doubt                       /* the position, and so the key, of the call in doubt */
};
typedef Call { byte stage, op, fence; bit to, order; short at };
Group g[3]; hidden Group blank; Call m[3];

/* What the adapters store. */
byte current[2], currentNumber[2];
short heard[4], verdict[6];         /* by provider and order, and by order and operation */
bit noted[2], captureAsked[2];
/* A request for a fence that is still on its way. */
byte lateFence, lateNumber, lateReplaces; short lateUpTo; bit lateTo;
/* What really happened. */
bit effect[6], toldCancelled[2], toldConfirmed[2], rolledBack, silent, adapterLost;
byte faults, failovers, recoveries, orders, drawn = 1;
#ifdef LIST_BEFORE_FENCE
bit early[4];
#endif
hidden byte j, ok, a, b, touch;

#define G g[c]
#define O G.order
#if defined(NO_TERM)
#define AT(n, t, i) ((n) * 256 + (i))
#elif defined(NO_NUMBER)
#define AT(n, t, i) ((t) * 16 + (i))
#else
#define AT(n, t, i) ((n) * 256 + (t) * 16 + (i))
#endif
#define HERE AT(G.number, G.wroteIn, G.index)
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define MARK(p) MAX(heard[2 * (p)], heard[2 * (p) + 1])
#define LISTED(o) (heard[o] > G.upTo[PAY] || heard[2 + (o)] > G.upTo[WH])
#define OPEN (G.on && !G.closed && !G.owesFence)
#define IDLE (OPEN && !m[c].stage)
#define TO (G.phase == BOOK -> WH : PAY)
#define BOTH (G.holds[PAY] && G.holds[WH])
/* A call needs its own provider's fence, and from the booking on it needs both. */
#if defined(ONE_FENCE_FOR_BOOKING)
#define MAY_CALL (BOTH || G.holds[TO] && G.phase != CAPTURE)
#elif defined(ONE_FENCE_FOR_CAPTURE)
#define MAY_CALL (BOTH || G.holds[TO] && G.phase != BOOK)
#else
#define MAY_CALL (BOTH || G.holds[TO] && G.phase == AUTH)
#endif
#ifdef ONE_FENCE_FOR_NOTES
#define MAY_NOTE(p) G.holds[p]
#else
#define MAY_NOTE(p) (BOTH || G.holds[p] && (p == PAY || !G.begun))   /* payment's fence bars a rival's capture */
#endif
#ifdef NO_REFUSAL
#define PASSES(p, f) true
#else
#define PASSES(p, f) (current[p] == f)
#endif
#define UP(p) current[p]            /* an adapter that has lost its fences counts as down */
#ifdef TRUST_EMPTY_ADAPTER
#define TAKES_FENCE(p) true
#else
#define TAKES_FENCE(p) UP(p)
#endif

inline assign(x, y) {
  x.on = y.on; x.closed = y.closed; x.owesFence = y.owesFence; x.recovering = y.recovering;
  x.term = y.term; x.wroteIn = y.wroteIn; x.index = y.index; x.number = y.number; x.fence = y.fence;
  for (j : 0 .. 1) { x.holds[j] = y.holds[j]; x.replaces[j] = y.replaces[j]; x.upTo[j] = y.upTo[j] }
  x.phase = y.phase; x.order = y.order; x.begun = y.begun; x.doubt = y.doubt
}
inline drop(k) { m[k].stage = 0; m[k].op = 0; m[k].fence = 0; m[k].to = 0; m[k].order = 0; m[k].at = 0 }
/* The leader is gone, but its call may still arrive. */
inline abandon(c) {
  if
  :: m[c].stage && m[c].stage != ANSWERED ->
     m[LATE].stage = m[c].stage; m[LATE].op = m[c].op; m[LATE].fence = m[c].fence;
     m[LATE].to = m[c].to; m[LATE].order = m[c].order; m[LATE].at = m[c].at
  :: else
  fi;
  drop(c)
}

/* The promises. */
inline money() {
  assert(!(effect[AUTH] && effect[3 + AUTH]));                    /* one key, one hold */
  assert(!(toldCancelled[0] && effect[CAPTURE] || toldCancelled[1] && effect[3 + CAPTURE]))
}
inline mayBegin(c) {                                              /* no booking follows a cancellation */
#ifdef WANT_NO_BOOKING_BY_TWIN
  assert(G.phase != BOOK || !toldCancelled[O])
#else
  assert(G.phase != BOOK || !toldCancelled[O] || g[1].on)
#endif
}
inline close(c) {
#ifdef WANT_TRUE_CLUSTER_OPEN
  assert(c == 1 || !g[1].closed || recoveries || faults > 1);
#endif
  assert(rolledBack);                                             /* power cuts close nothing */
  G.closed = 1; abandon(c)
}
inline tell(c) {
  for (j : 0 .. 1) {
#ifndef WANT_FRESH_READS
    if :: silent :: else ->                                       /* announced, no ending changes */
#endif
    assert(!toldCancelled[j] || O == j && G.phase == CANCELLED);
    assert(!toldConfirmed[j] || O == j && (G.phase == CAPTURE || G.phase == DONE))
#ifndef WANT_FRESH_READS
    fi
#endif
  }
  toldCancelled[O] = toldCancelled[O] || G.phase == CANCELLED;
  toldConfirmed[O] = toldConfirmed[O] || G.phase == CAPTURE || G.phase == DONE;
  money()
}

/* The adapter. */
inline store(side, which, where) { heard[2 * side + which] = MAX(heard[2 * side + which], where) }
inline record(k) {
  store(m[k].to, m[k].order, m[k].at);
  captureAsked[m[k].order] = captureAsked[m[k].order] || m[k].op == CAPTURE;
  noted[m[k].order] = noted[m[k].order] || m[k].op == WISH
}
inline act(k) {
  if
  :: m[k].op != WISH ->
     j = 3 * m[k].order + m[k].op;
     assert(!effect[j]);                                          /* nothing happens twice */
     effect[j] = 1; verdict[j] = m[k].at; money()
  :: else
  fi
}
inline serve(k) {
  if
  :: d_step { m[k].stage == SENT && UP(m[k].to) ->
       if
       :: PASSES(m[k].to, m[k].fence) ->
#if defined(CHECK_APART)
          m[k].stage = CHECKED
#elif defined(ACT_BEFORE_STORE)
          act(k); m[k].stage = STORED
#else
          record(k); m[k].stage = STORED
#endif
       :: else -> drop(k); if :: k != LATE -> close(k) :: else fi
       fi }
  :: d_step { m[k].stage == CHECKED -> record(k); m[k].stage = STORED }
  :: d_step { m[k].stage == STORED ->
#ifdef ACT_BEFORE_STORE
       record(k);
#else
       act(k);
#endif
       if :: k == LATE -> drop(k) :: else -> m[k].stage = ANSWERED fi }
  fi
}
/* POST /v1/fence */
inline install(side, newFence, newNumber, replaced, limit) {
#if defined(NO_MARK)
  ok = current[side] == newFence || (replaced >> current[side]) & 1;
#elif defined(NO_EXPECTED_FENCE)
  ok = current[side] == newFence || MARK(side) <= limit;
#else
  ok = current[side] == newFence || (replaced >> current[side]) & 1 && MARK(side) <= limit;
#endif
#ifdef TRUST_EMPTY_ADAPTER
  ok = ok || !current[side];
#endif
#ifdef INSTALL_THEN_JUDGE
  current[side] = newFence; currentNumber[side] = newNumber
#else
  if :: ok -> current[side] = newFence; currentNumber[side] = newNumber :: else fi
#endif
}

/* The group's writes. */
inline write(c) { G.wroteIn = G.term; G.index++; assert(G.index < 16) }
inline begin(c) { write(c); G.doubt = HERE; G.begun = G.begun || G.phase == BOOK }
inline adopt(c) { G.wroteIn = G.term; G.doubt = 0; G.phase = (G.phase == WISH -> CANCELLED : G.phase + 1) }
inline wish(c) {
  write(c); G.doubt = 0;
#ifdef NO_NOTE
  G.phase = CANCELLED
#else
  G.phase = WISH
#endif
}
inline send(c, side) { m[c].stage = SENT; m[c].op = G.phase; m[c].to = side; m[c].order = O; m[c].fence = G.fence; m[c].at = HERE }
inline draw(c, n) {
  for (j : 0 .. 1) {
    if
    :: G.holds[j] -> G.upTo[j] = HERE; G.replaces[j] = 1 << G.fence
    :: else ->
#ifdef BOUND_MOVES
       G.upTo[j] = HERE;
#endif
#ifndef FORGET_FENCES_IN_DOUBT
       G.replaces[j] = G.replaces[j] | 1 << G.fence;
#endif
       skip
    fi;
    G.holds[j] = 0
  }
  G.number = n; drawn++; assert(drawn < 8);
#ifdef NO_RANDOM
  G.fence = G.number;
#else
  G.fence = drawn;
#endif
  G.wroteIn = G.term; G.owesFence = 0
}
inline coldStart(c) {
  faults++; abandon(c); G.recovering = 0;
#ifdef EMPTY_ENTRY_COUNTS
  G.wroteIn = G.term;
#endif
#ifdef REUSE_FENCE
  G.owesFence = G.owesFence || G.holds[PAY] || G.holds[WH];
#else
  G.owesFence = 1;
#endif
  G.term++;
  if :: faults == FAULTS -> assign(g[COPY], blank) :: else fi     /* only to save states */
}
inline restore(c, announced) {
  assign(G, g[COPY]); coldStart(c); rolledBack = 1;
  G.closed = G.closed || announced; silent = silent || !announced || c == 1
}
inline failOver(c) { failovers++; abandon(c); G.term++ }

inline withProvider(c, p) {
  if
  :: d_step { OPEN && !G.holds[p] && TAKES_FENCE(p) ->
       install(p, G.fence, G.number, G.replaces[p], G.upTo[p]);
       if :: ok -> G.holds[p] = 1; G.replaces[p] = 0; G.upTo[p] = 0; G.wroteIn = G.term :: else -> close(c) fi }
  /* The request is held up, or its answer is lost. */
  :: d_step { OPEN && !G.holds[p] && !lateFence && faults < FAULTS ->
       lateFence = G.fence; lateNumber = G.number; lateReplaces = G.replaces[p]; lateUpTo = G.upTo[p]; lateTo = p }
  :: d_step { IDLE && G.phase == WISH && MAY_NOTE(p) -> send(c, p) }
  /* Recovery replaces whatever earlier fence it finds. */
  :: d_step { G.recovering && current[p] && currentNumber[p] < G.number -> current[p] = G.fence; currentNumber[p] = G.number }
  fi
}

inline decide(c) {
#if defined(NO_LIST)
  a = 0; b = 0;
#elif defined(LIST_BEFORE_FENCE)
  a = early[2 * c]; b = early[2 * c + 1];
#else
  a = LISTED(0); b = LISTED(1);
#endif
#ifdef LISTED_ONLY
  touch = G.phase != NONE && (O -> b : a);
#else
  touch = G.phase != NONE && ((O -> b : a) || G.doubt || G.phase == WISH);
#endif
#ifndef NO_CLOSING
  for (j : 0 .. 2) { if :: m[j].stage == STORED && ((m[j].order -> b : a) || touch && m[j].order == O) -> drop(j) :: else fi }
#endif
#ifndef NO_DIGEST
  /* A lost order takes its key back. It has no basket, so it is cancelled unless it is booked. */
  for (j : 0 .. 1) {
    if
    :: (j -> b : a) && (G.phase == NONE || O != j && !verdict[3 * O + AUTH] && (verdict[3 * j + AUTH] || !noted[O])) ->
       O = j; G.phase = WISH; touch = 1
    :: else
    fi
  }
#endif
  if
  :: touch -> G.doubt = 0; G.begun = (verdict[3 * O + BOOK] != 0);
     G.phase = (captureAsked[O] -> (verdict[3 * O + CAPTURE] -> DONE : CAPTURE) :
               (noted[O] -> CANCELLED :
               (verdict[3 * O + BOOK] -> CAPTURE :
               (G.phase == WISH || G.phase == CANCELLED -> G.phase :
               (verdict[3 * O + AUTH] -> BOOK : AUTH)))))
  :: else
  fi
}

inline cluster(c) {
  if
  :: d_step { G.on && !G.closed && G.owesFence -> a = G.number + 1; draw(c, a); tell(c) }
  :: withProvider(c, PAY)
  :: withProvider(c, WH)
  :: d_step { OPEN && G.phase == NONE && orders < 2 -> O = orders; orders++; G.phase = AUTH; G.wroteIn = G.term }
  :: d_step { IDLE && G.phase <= CAPTURE && !G.doubt && MAY_CALL -> mayBegin(c); begin(c); send(c, TO) }
  :: serve(c)
  :: d_step { m[c].stage == ANSWERED -> drop(c); adopt(c); tell(c) }
  /* A call in doubt is closed and looked up, and only its own verdict is read. */
  :: d_step { IDLE && G.doubt && MAY_CALL && UP(TO) ->
       if
       :: PASSES(TO, G.fence) ->
          store(TO, O, HERE);
          for (j : 0 .. 2) { if :: m[j].stage && m[j].stage != ANSWERED && m[j].op == G.phase && m[j].at == G.doubt -> drop(j) :: else fi }
          if :: verdict[3 * O + G.phase] == G.doubt -> adopt(c); tell(c) :: else -> G.doubt = 0; G.wroteIn = G.term fi
       :: else -> close(c)
       fi }
  :: d_step { IDLE && G.phase <= BOOK -> wish(c); tell(c) }
  :: d_step { G.on && faults < FAULTS -> coldStart(c) }
  /* recover */
  :: d_step { G.on && G.closed && !G.recovering && recoveries < RECOVERIES && !adapterLost ->
       recoveries++; a = MAX(G.number, MAX(currentNumber[PAY], currentNumber[WH])) + 1; draw(c, a);
#ifdef LIST_BEFORE_FENCE
       early[2 * c] = LISTED(0); early[2 * c + 1] = LISTED(1);
#endif
       G.recovering = 1 }
  :: d_step { G.recovering && current[PAY] == G.fence && current[WH] == G.fence ->
       decide(c);
       for (j : 0 .. 1) { G.holds[j] = 1; G.replaces[j] = 0; G.upTo[j] = 0 }
       G.recovering = 0; G.closed = 0; tell(c) }
  fi
}

#define COPIES (!g[COPY].on && faults < FAULTS)
#define c 0   /* from here on, G is the first cluster */
active proctype world() {
  d_step {
    G.on = 1; G.term = 1; G.wroteIn = 1; G.number = 1; G.fence = 1; G.phase = NONE;
    for (j : 0 .. 1) { G.holds[j] = 1; current[j] = 1; currentNumber[j] = 1 }
    skip
  }
end:
  do
  :: cluster(0)
  :: cluster(1)
  :: serve(LATE)
  :: d_step { lateFence ->
       if :: UP(lateTo) -> install(lateTo, lateFence, lateNumber, lateReplaces, lateUpTo) :: else fi;
       lateFence = 0; lateNumber = 0; lateReplaces = 0; lateUpTo = 0; lateTo = 0 }
  :: d_step { COPIES -> assign(g[COPY], g[0]) }
  :: d_step { g[0].on && !g[0].closed && !g[0].owesFence && failovers < FAILOVERS -> failOver(0) }
  /* The copy holds a write that the cluster then drops: a call, a wish or an answer. */
  :: d_step { COPIES && failovers < FAILOVERS && IDLE && G.phase <= CAPTURE && !G.doubt && MAY_CALL ->
       assign(g[COPY], g[0]); begin(COPY); failOver(0) }
  :: d_step { COPIES && failovers < FAILOVERS && IDLE && G.phase <= BOOK ->
       assign(g[COPY], g[0]); wish(COPY); failOver(0) }
  :: d_step { COPIES && failovers < FAILOVERS && m[0].stage == ANSWERED ->
       assign(g[COPY], g[0]); adopt(COPY); failOver(0) }
  :: d_step { g[COPY].on && faults < FAULTS -> restore(0, 0) }
  :: d_step { g[COPY].on && faults < FAULTS -> restore(0, 1) }
  :: d_step { TWINS && g[COPY].on && faults < FAULTS && !g[1].on -> restore(1, 0) }
  :: d_step { TWINS && g[COPY].on && faults < FAULTS && !g[1].on -> restore(1, 1) }
  /* Payment's adapter loses its rows. */
  :: d_step { faults < FAULTS && !adapterLost && !rolledBack ->
       faults++; adapterLost = 1; heard[0] = 0; heard[1] = 0;
       verdict[AUTH] = 0; verdict[CAPTURE] = 0;
#ifndef WANT_SILENT_ADAPTER_RESTORE
       current[PAY] = 0;
#endif
       skip }
#ifdef WANT_MEMORY_SNAPSHOTS
  :: d_step { g[COPY].on && faults < FAULTS -> faults++; abandon(0); assign(g[0], g[COPY]); rolledBack = 1; silent = 1 }
#endif
  od
}
