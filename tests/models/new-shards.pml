/*
 * Two shards split, each on three nodes of its own, while those nodes crash, the directory moves the parents, and the backup expires.
 * The map and a restore both take children only in the order of their numbers. Raft is taken for granted, and split.pml has the fences.
 *
 * It checks that no node is called drained while it holds a child, that neither the map nor a restore is kept from a healthy child by
 * another shard's nodes, that a node which stops without an error has left no order out of the backup, and that no expiry takes what a child rests on.
 */
#define SPLITS 2

bool up[SPLITS] = true;

/* The fork has committed, and the child has committed an entry of its own, from which on both halves take orders. */
bool forked[SPLITS], running[SPLITS];

/* The parent has left the nodes on which the child was born. */
bool parentMoved[SPLITS], drained[SPLITS];

/* How many children the map has. */
byte mapped;

/* What the store has: the parent's log up to the fork, both halves' logs beyond it, and a base of the child's own. */
bool forkStored[SPLITS], halvesStored[SPLITS], childHasBase[SPLITS];

/* The child has deleted its segments from before that base, and the parent its files from before the fork. */
bool childExpired[SPLITS], parentExpired[SPLITS];

/* A restore could make a child without a chain from its parent's fork. That is not enough, since the store may lack the fork too. */
#ifdef RESTORE_FROM_FORK
#define TAKEN(s) forkStored[s]
#else
#define TAKEN(s) halvesStored[s]
#endif
#define EARLIER_TAKEN(s) (s == 0 || TAKEN(0))

#ifdef NO_WAIT_FOR_MAP
#define MAP_ALLOWS(s) (s == 0 || forked[0])
#else
#define MAP_ALLOWS(s) (mapped == s)
#endif

#if defined(NO_WAIT_FOR_STORE) || defined(RESTORE_FROM_FORK) || defined(NO_BACKUP)
#define STORE_ALLOWS(s) true
#else
#define STORE_ALLOWS(s) EARLIER_TAKEN(s)
#endif

#ifdef NO_PINNED_PARENT
#define MAY_MOVE(s) true
#else
#define MAY_MOVE(s) (mapped > s)
#endif

#if defined(NO_KEEPING)
#define MAY_EXPIRE(s) true
#elif defined(KEEP_UNTIL_A_BASE)
#define MAY_EXPIRE(s) childHasBase[s]
#else
#define MAY_EXPIRE(s) childExpired[s]
#endif

#ifdef STOP_BY_OWN_CHAIN
#define FLUSHED(s) forkStored[s]
#else
#define FLUSHED(s) (halvesStored[s] && EARLIER_TAKEN(s))
#endif

active [SPLITS] proctype family() {
  byte s = _pid;
  do
  :: d_step { up[s] = !up[s] }
  :: d_step { up[s] && !forked[s] && MAP_ALLOWS(s) && STORE_ALLOWS(s) -> forked[s] = true }

  /* Only a child that is in the map gets stand-ins and repairs, so the next heartbeat must be able to put it there. */
  :: d_step { up[s] && forked[s] && !running[s] -> running[s] = true; assert(mapped >= s) }
  :: d_step { up[s] && running[s] && mapped == s -> mapped++ }

  :: d_step { up[s] && running[s] && MAY_MOVE(s) -> parentMoved[s] = true }

  /* The directory knows of no child but those in its map, and moves those before it calls their nodes drained. */
  :: d_step { parentMoved[s] -> drained[s] = true; assert(mapped > s) }
#ifndef NO_BACKUP
  :: d_step { up[s] && forked[s] -> forkStored[s] = true }
  :: d_step { up[s] && running[s] && forkStored[s] -> halvesStored[s] = true; assert(EARLIER_TAKEN(s)) }
  :: d_step { up[s] && running[s] && FLUSHED(s) -> assert(halvesStored[s] && EARLIER_TAKEN(s)) }
  :: d_step { up[s] && halvesStored[s] -> childHasBase[s] = true }
  :: d_step { up[s] && childHasBase[s] -> childExpired[s] = true }

  /* A restore to a time before the child's first base needs the parent's files, for as long as the child keeps that time. */
  :: d_step { up[s] && halvesStored[s] && MAY_EXPIRE(s) -> parentExpired[s] = true; assert(childExpired[s]) }
#endif
  od
}
