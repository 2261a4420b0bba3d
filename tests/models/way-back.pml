/* The way back after a raise of the cluster version. An earlier release must neither recover nor carry on an order whose calls it misreads.

   There is one shard, one order and two adapters. The order is called for at the later version, and the earlier release can't be changed:
   it recovers unless an adapter has a mark, and works unless the shard's row says that it is closed. Each #ifdef removes one rule.

   Left out: fences and positions, which fence.pml has, and an adapter that loses its marks before a recovery has replaced the other's. */

#define NONE 0
#define UNFINISHED 1
#define FINISHED 2

typedef Data { bit raised, reserved; byte order };
Data shard, copy;
bit hasCopy, closed, earlierRelease, mark[2], lostFences, called, ended;

inline assign(x, y) { x.raised = y.raised; x.reserved = y.reserved; x.order = y.order }

#if defined(MARK_AFTER_RAISE)
#define MAY_RAISE true
#elif defined(ONE_MARK)
#define MAY_RAISE mark[0]
#else
#define MAY_RAISE (mark[0] && mark[1])
#endif
#ifdef LIFTING_EARLY
#define MAY_LIFT true
#else
#define MAY_LIFT (shard.order != UNFINISHED || shard.raised)
#endif
#define MARKED (mark[0] || mark[1])

inline lose(p) { mark[p] = 0; lostFences = 1; closed = 1 }

active proctype world() {
end:
  do
  :: d_step { !earlierRelease && !closed -> mark[0] = 1 }
  :: d_step { !earlierRelease && !closed -> mark[1] = 1 }
  :: d_step { !earlierRelease && !closed && MAY_RAISE -> shard.raised = 1 }
  :: d_step { shard.raised && !closed && !called -> called = 1; shard.order = UNFINISHED }
  /* A release opens no data of a version that it doesn't speak. */
  :: d_step { !shard.raised -> earlierRelease = !earlierRelease }
  :: d_step { !closed && shard.order == UNFINISHED && !(earlierRelease && shard.reserved) ->
       assert(!earlierRelease); shard.order = FINISHED; ended = 1 }
  :: d_step { !earlierRelease && !closed && shard.reserved && MAY_LIFT -> shard.reserved = 0 }
  :: d_step { assign(copy, shard); hasCopy = 1 }
  :: d_step { hasCopy && !(earlierRelease && copy.raised) -> assign(shard, copy); closed = 1 }
  :: d_step { !lostFences -> lose(0) }
  :: d_step { !lostFences -> lose(1) }
  /* recover, by the earlier release and by the later one */
  :: d_step { closed && earlierRelease && !MARKED -> assert(!called); closed = 0; lostFences = 0; shard.reserved = 0 }
  :: d_step { closed && !earlierRelease ->
       shard.order = (ended -> FINISHED : (called -> UNFINISHED : NONE));
#ifndef NO_RESERVATION
       shard.reserved = MARKED && !shard.raised;
#endif
#ifndef NO_MARKING_AGAIN
       mark[0] = MARKED; mark[1] = mark[0];
#endif
       closed = 0; lostFences = 0 }
#ifdef MARKS_ARE_LIFTED
  :: d_step { !earlierRelease && !closed && !shard.raised && ended -> mark[0] = 0; mark[1] = 0 }
#endif
  od
}
