/*
 * The last guard: an adapter refuses a hold or a reservation while another of the same order, or of the
 * same client key, stands. journal/last-guard.md has the design.
 *
 * One shard takes orders under one client key. It archives orders and drops the key, is resumed from a snapshot of its memory, or is
 * restored and recovered, with or without --forget-lost-orders. A request can arrive late, twice or never, and any answer can be lost.
 * Holds lapse and are renewed, and orders get stuck and are cancelled. With OLD_ROWS the adapters begin without the guard.
 *
 * Raft and fences are taken for granted, so a recovery is one step that ends all requests on their way. An undo or a capture is one step.
 * A booking is part of the step that confirms an order, and the adapter blocks it if the goods have been released.
 * Notes, refunds, dismissals, splits and an adapter that loses rows are left out.
 */
#ifndef ORDERS
#define ORDERS 2
#endif
#ifndef KEYS
#define KEYS 2
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
/* Bounds the time-outs, declines, lapses and cancellations of one run, together. */
#ifndef MISHAPS
#define MISHAPS 2
#endif

#define HOLD 0
#define GOODS 1
#define CALLS (ORDERS * 2 * KEYS)
#define NOBODY CALLS
#define CALL(o, kind, n) (((o) * 2 + (kind)) * KEYS + (n))
#define ORDER_OF(c) ((c) / (2 * KEYS))
#define KIND_OF(c) (((c) / KEYS) % 2)

/* A call's key at its adapter. The adapter can't tell LAPSED from MADE. */
#define FREE 0
#define CHECKED 1
#define SENT 2
#define MADE 3
#define LAPSED 4
#define CAPTURED 5
#define UNDONE 6
#define DECLINED 7
#define CLOSED 8
#define STANDS(c) (state[c] >= MADE && state[c] <= CAPTURED)
#define MAY_STAND(c) (state[c] >= SENT && state[c] <= CAPTURED)
#define SUCCEEDED(c) (state[c] >= MADE && state[c] <= UNDONE)

/* An order on the shard. */
#define ABSENT 0
#define ARCHIVED 1
#define HOLDING 2
#define RESERVING 3
#define CAPTURING 4
#define VOIDING 5
#define UNDOING 6
#define STUCK 7
#define FINISHED 8
#define KNOWN(o) (shard.phase[o] > ARCHIVED)
#define AT_WORK(o) (KNOWN(o) && shard.phase[o] < STUCK)
#define TRIES(o, kind) shard.tries[(o) * 2 + (kind)]
#define CURRENT(o, kind) CALL(o, kind, TRIES(o, kind))

/* Orders are numbered by their stamps, and those below `dropped` may have lost their key. */
typedef Shard { byte phase[ORDERS]; bool confirmed[ORDERS]; byte tries[ORDERS * 2]; bool hasKey; byte holder; byte dropped; byte timeline }
Shard shard, copy;
bool copied, closed, restored;
byte placed, faults, mishaps;

byte state[CALLS], timelineOf[CALLS];
bool onItsWay[CALLS], hasDigest[CALLS], unseen[CALLS];

/* One of the order's holds has been asked for with the key's digest. */
bool keyed[ORDERS];

/* The call that a refusal names. */
byte named[CALLS] = NOBODY;

#ifdef OLD_ROWS
bool guarding = false;
#else
bool guarding = true;
#endif

/* Only the assertions read these. A key is excused once it has a duplicate that no guard was there to see. */
bool resumed, forgot, excused, closedFor[CALLS];
byte charges;

hidden byte i, j, k, rival, found;

inline assign(to, from) {
  for (i : 0 .. ORDERS - 1) {
    to.phase[i] = from.phase[i]; to.confirmed[i] = from.confirmed[i];
    to.tries[2 * i] = from.tries[2 * i]; to.tries[2 * i + 1] = from.tries[2 * i + 1]
  }
  to.hasKey = from.hasKey; to.holder = from.holder; to.dropped = from.dropped; to.timeline = from.timeline
}

#if defined(NO_CALLS_IN_DOUBT)
#define COUNTS(c) STANDS(c)
#elif defined(NO_CAPTURED_HOLDS)
#define COUNTS(c) (MAY_STAND(c) && state[c] != CAPTURED)
#elif defined(NO_RELEASE)
#define COUNTS(c) (MAY_STAND(c) || state[c] == UNDONE)
#elif defined(FIRST_ORDER_FOR_GOOD)
#define COUNTS(c) (MAY_STAND(c) || (state[c] == UNDONE && ORDER_OF(c) != ORDER_OF(me)))
#else
#define COUNTS(c) MAY_STAND(c)
#endif

/* If no reservation has a digest, a key ships twice once its first order's hold has been voided. */
#if !defined(NO_KEY_AT_WAREHOUSE)
#define SAME_KEY(c) (keyed[ORDER_OF(c)] && keyed[ORDER_OF(me)])
#else
#define SAME_KEY(c) (KIND_OF(c) == HOLD && keyed[ORDER_OF(c)] && keyed[ORDER_OF(me)])
#endif

#if defined(NO_GUARD)
#define MATCHES(c) false
#elif defined(NO_MATCH_BY_ORDER)
#define MATCHES(c) (keyed[ORDER_OF(c)] && keyed[ORDER_OF(me)])
#elif defined(NO_MATCH_BY_KEY)
#define MATCHES(c) (ORDER_OF(c) == ORDER_OF(me))
#elif defined(OWN_DIGEST)
#define MATCHES(c) (ORDER_OF(c) == ORDER_OF(me) || (hasDigest[c] && hasDigest[me]))
#else
#define MATCHES(c) (ORDER_OF(c) == ORDER_OF(me) || SAME_KEY(c))
#endif

inline admit(withDigest) {
  /* A hold that renews another has no digest. */
  hasDigest[me] = withDigest && KIND_OF(me) == HOLD;
  for (i : CALL(ORDER_OF(me), HOLD, 0) .. me) { hasDigest[me] = hasDigest[me] && !SUCCEEDED(i) }
  keyed[ORDER_OF(me)] = keyed[ORDER_OF(me)] || hasDigest[me];
  rival = NOBODY;
  for (i : 0 .. CALLS - 1) {
    if
    :: KIND_OF(i) == KIND_OF(me) && guarding && !unseen[i] && COUNTS(i) && MATCHES(i) ->
       /* The order's own call is named before another's. */
       rival = (rival == NOBODY || ORDER_OF(i) == ORDER_OF(me) -> i : rival)
    :: else
    fi;
    excused = excused || (KIND_OF(i) == KIND_OF(me) && MAY_STAND(i) && (!guarding || (!(keyed[ORDER_OF(i)] && keyed[ORDER_OF(me)]) && ORDER_OF(i) != ORDER_OF(me))))
  }
  timelineOf[me] = shard.timeline;
  if
  :: rival == NOBODY ->
#ifdef CHECK_APART
     state[me] = CHECKED
#else
     state[me] = SENT
#endif
  :: else ->
     /* No honest call is refused. */
     assert(MAY_STAND(rival) && (faults > 0 || shard.dropped > 0));
#ifndef NO_CLOSING_THE_KEY
     state[me] = CLOSED;
#endif
     named[me] = rival
  fi
}

/* One key at its adapter. */
proctype Key(byte me) {
  do
  :: d_step { onItsWay[me] && state[me] == FREE -> admit(true) }
     /* Releases before 0.4.0 sent no digest. */
  :: d_step { onItsWay[me] && state[me] == FREE && !guarding && shard.timeline == 0 -> admit(false) }
  :: d_step { state[me] == CHECKED -> state[me] = SENT }
  :: d_step { state[me] == SENT && mishaps < MISHAPS -> mishaps++; state[me] = DECLINED }
  :: d_step {
       state[me] == SENT ->
       for (i : 0 .. CALLS - 1) {
#if !defined(ONLY_CHARGES)
         assert(excused || KIND_OF(i) != KIND_OF(me) || !STANDS(i));
#endif
         skip
       }
       /* A call that was refused never executes. */
       assert(named[me] == NOBODY);
       state[me] = MADE
     }
  :: d_step { state[me] == MADE && KIND_OF(me) == HOLD && mishaps < MISHAPS -> mishaps++; state[me] = LAPSED }
  od
}

/* Closes the order's current key, and takes back what it made. */
inline undo(kind) {
  if
  :: TRIES(me, kind) < KEYS && (onItsWay[CURRENT(me, kind)] || state[CURRENT(me, kind)] != FREE) && state[CURRENT(me, kind)] != CAPTURED ->
     k = CURRENT(me, kind);
     state[k] = (SUCCEEDED(k) -> UNDONE : (state[k] == DECLINED -> DECLINED : CLOSED));
     TRIES(me, kind)++
  :: else
  fi
}

#if defined(NO_CLOSING_THE_SHARD)
#define SHOWS_ROLLBACK(c) false
#elif defined(NO_DROPPED_STAMP)
#define SHOWS_ROLLBACK(c) (timelineOf[c] == shard.timeline)
#elif defined(NO_TIMELINE)
#define SHOWS_ROLLBACK(c) (ORDER_OF(c) >= shard.dropped)
#else
#define SHOWS_ROLLBACK(c) (timelineOf[c] == shard.timeline && ORDER_OF(c) >= shard.dropped && ORDER_OF(c) != shard.holder)
#endif

#ifdef NO_WAITING
#define MAY_GIVE_WAY(o) false
#else
#define MAY_GIVE_WAY(o) (KNOWN(o) && !shard.confirmed[o])
#endif

/* What the shard makes of a refusal. */
inline judge(kind) {
  rival = named[CURRENT(me, kind)];
  j = ORDER_OF(rival);
  TRIES(me, kind)++;
  if
  :: j == me || (!KNOWN(j) && SHOWS_ROLLBACK(rival)) ->
     /* Only a shard that lacks part of its history closes, and a recovery cures that. */
     assert((resumed || excused || (forgot && j == me)) && (excused || !closedFor[rival]));
     closedFor[rival] = true;
     closed = true
  :: j != me && MAY_GIVE_WAY(j)
  :: else ->
     /* The key's order is given up only for one that was confirmed, or that the shard was allowed to forget. */
     assert(shard.confirmed[j] || j < shard.dropped || forgot);
#ifdef WANT_EVERY_RENEWAL
     assert(!shard.confirmed[me]);
#endif
     shard.phase[me] = (shard.confirmed[me] -> STUCK : UNDOING)
  fi
}

#define IN(p) (!closed && shard.phase[me] == p)
#define STEP (shard.phase[me] - HOLDING)
#define CALLING ((IN(HOLDING) || IN(RESERVING)) && TRIES(me, STEP) < KEYS)
#define MINE CURRENT(me, STEP)
#define IS_RELEASED (STEP == GOODS && state[MINE] == UNDONE)
#ifdef NO_BLOCK_AFTER_RELEASE
#define MAY_BOOK true
#else
#define MAY_BOOK !IS_RELEASED
#endif

proctype Order(byte me) {
  do
  :: d_step { !closed && !shard.hasKey && placed == me -> placed++; shard.hasKey = true; shard.holder = me; shard.phase[me] = HOLDING }
  :: d_step { CALLING && state[MINE] == FREE && !onItsWay[MINE] -> onItsWay[MINE] = true }
#ifndef NO_BLOCK_AFTER_RELEASE
     /* Only a shard that has forgotten the release asks for such a booking, so the refusal closes it. */
  :: d_step { CALLING && IS_RELEASED -> assert(resumed || forgot); closed = true }
#endif
  :: d_step {
       CALLING && SUCCEEDED(MINE) && MAY_BOOK ->
       assert(!IS_RELEASED);
#ifdef WANT_FRESH_VERDICTS
       assert(state[MINE] != UNDONE);
#endif
       shard.confirmed[me] = shard.confirmed[me] || STEP == GOODS;
       shard.phase[me] = (shard.confirmed[me] -> CAPTURING : RESERVING)
     }
  :: d_step { CALLING && state[MINE] == DECLINED -> shard.phase[me] = (shard.confirmed[me] -> VOIDING : UNDOING) }
  :: d_step { CALLING && named[MINE] != NOBODY -> judge(STEP) }
     /* A time-out, and a look-up that closes the key. It tells nothing of a refusal. */
  :: d_step {
       CALLING && (state[MINE] <= SENT || state[MINE] == CLOSED) && mishaps < MISHAPS ->
       mishaps++; state[MINE] = CLOSED; TRIES(me, STEP)++
     }
  :: d_step { CALLING && state[MINE] == CLOSED && named[MINE] == NOBODY -> TRIES(me, STEP)++ }
     /* The retry budget is spent, or the hold is too old to book on. A replay authorizes again, after the void. */
  :: d_step { (IN(HOLDING) || IN(RESERVING)) && mishaps < MISHAPS -> mishaps++; shard.phase[me] = VOIDING }
  :: d_step { IN(VOIDING) -> undo(HOLD); shard.phase[me] = STUCK }
  :: d_step { IN(STUCK) -> shard.phase[me] = HOLDING }
  :: d_step {
       IN(CAPTURING) && TRIES(me, HOLD) < KEYS ->
       k = CURRENT(me, HOLD);
       if
       :: state[k] == MADE -> state[k] = CAPTURED; charges++
       :: else
       fi;
       assert(excused || charges <= 1);
#ifdef WANT_OLD_KEYS
       assert(charges <= 1);
#endif
       shard.phase[me] = (state[k] == CAPTURED -> FINISHED : VOIDING)
     }
     /* An operator cancels the order, or gives up the charge of a confirmed one. */
  :: d_step { IN(STUCK) -> shard.phase[me] = (shard.confirmed[me] -> FINISHED : UNDOING) }
  :: d_step { (IN(HOLDING) || IN(RESERVING)) && !shard.confirmed[me] && mishaps < MISHAPS -> mishaps++; shard.phase[me] = UNDOING }
  :: d_step { IN(UNDOING) -> undo(HOLD); undo(GOODS); shard.phase[me] = FINISHED }
     /* No answer stays on its way for as long as an order waits for the archive. */
  :: d_step { IN(FINISHED) -> for (i : 0 .. CALLS - 1) { named[i] = NOBODY } shard.phase[me] = ARCHIVED }
  od
}

/* Gives the order the effect that stands, or else a key of a new series. */
inline takeKey(o, kind, lookedUp) {
  found = 0;
  for (j : 0 .. KEYS - 1) {
    found = (state[CALL(o, kind, j)] != FREE -> j + 1 : found)
  }
  for (j : 0 .. KEYS - 1) {
    found = (lookedUp && STANDS(CALL(o, kind, j)) -> j : found)
  }
  TRIES(o, kind) = found
}

#define HAS(o, kind) (TRIES(o, kind) < KEYS && STANDS(CURRENT(o, kind)))

/* A resumed shard has written past the positions of the calls that it has lost. */
#ifdef LIST_FROM_LAST_WRITE
#define IN_LIST(o) (state[CALL(o, HOLD, 0)] != FREE && !resumed)
#else
#define IN_LIST(o) (state[CALL(o, HOLD, 0)] != FREE)
#endif

/* Without the providers' lists, only the orders with work outstanding are looked up. */
inline recover(listed) {
  for (i : 0 .. CALLS - 1) {
    onItsWay[i] = false; named[i] = NOBODY;
    state[i] = (state[i] == SENT || state[i] == CHECKED -> CLOSED : state[i])
  }
  for (i : 0 .. ORDERS - 1) {
    shard.phase[i] = (listed && shard.phase[i] == ARCHIVED && i >= shard.dropped && IN_LIST(i) -> FINISHED : shard.phase[i]);
    k = AT_WORK(i) || (listed && shard.phase[i] != ARCHIVED && (KNOWN(i) || IN_LIST(i)));
    takeKey(i, HOLD, k);
    takeKey(i, GOODS, k);
    if
    :: k && HAS(i, HOLD) && state[CURRENT(i, HOLD)] == CAPTURED -> shard.confirmed[i] = true; shard.phase[i] = FINISHED
    :: else ->
       if
       :: k && !shard.confirmed[i] && (shard.phase[i] == ABSENT || shard.phase[i] == FINISHED) -> shard.phase[i] = UNDOING
       :: k && (shard.phase[i] == RESERVING || shard.phase[i] == CAPTURING) -> shard.phase[i] = HOLDING
       :: else
       fi
    fi;
    /* A contested key goes to the order that has a hold. */
    shard.holder = (k && (!shard.hasKey || HAS(i, HOLD)) -> i : shard.holder);
    shard.hasKey = shard.hasKey || k
  }
  timelines++; shard.timeline = timelines;
  closed = false; restored = false; resumed = false; forgot = forgot || !listed
}

inline goBack() {
  faults++;
  assign(shard, copy);
  for (i : 0 .. CALLS - 1) { closedFor[i] = false }
  skip
}

#define AT_REST(o) (o >= ORDERS || !KNOWN(o % ORDERS) || shard.phase[o % ORDERS] == FINISHED)

init {
  byte timelines;
  atomic {
    do
    :: _nr_pr <= CALLS -> run Key(_nr_pr - 1)
    :: _nr_pr > CALLS && _nr_pr <= CALLS + ORDERS -> run Order(_nr_pr - CALLS - 1)
    :: else -> break
    od
  }
  do
  :: d_step { !copied && !closed && faults < FAULTS -> assign(copy, shard); copied = true }
#ifndef KEEP_KEYS
  :: d_step {
       !closed && shard.hasKey && AT_REST(0) && AT_REST(1) && AT_REST(2) ->
       for (i : 0 .. ORDERS - 1) {
         if
         :: shard.phase[i] != ABSENT -> shard.phase[i] = ARCHIVED; shard.dropped = (i < shard.dropped -> shard.dropped : i + 1)
         :: else
         fi
       }
       shard.hasKey = false
     }
#endif
#ifndef NO_SNAPSHOTS
     /* A snapshot from before a recovery has an old fence, and is a restore. */
  :: d_step { copied && faults < FAULTS && !restored && copy.timeline == timelines -> goBack(); closed = false; resumed = true }
#endif
#ifndef NO_RESTORES
  :: d_step { copied && faults < FAULTS -> goBack(); closed = true; restored = true }
  :: d_step { restored -> recover(false) }
#endif
  :: d_step { closed -> recover(true) }
  :: d_step {
       !guarding ->
#ifdef NO_OLD_ROWS
       for (i : 0 .. CALLS - 1) { unseen[i] = state[i] != FREE }
#endif
#ifdef UNIQUE_INDEX
       assert(!(STANDS(CALL(0, HOLD, 0)) && STANDS(CALL(1, HOLD, 0)) && hasDigest[CALL(0, HOLD, 0)] && hasDigest[CALL(1, HOLD, 0)]));
#endif
       guarding = true
     }
#ifdef NO_KEEPING
  :: d_step { restored -> for (i : 0 .. CALLS - 1) { unseen[i] = state[i] == CAPTURED } skip }
#endif
  od
}
