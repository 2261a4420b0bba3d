/* Two adapters that swap their places in the list of regions, while a node still goes by the earlier order.

   There is one shard, and one order of a customer in region 0. The shard's name at a region ends with that region's number, and each
   adapter keeps a fence for each name. Any node may lead the shard, under the fence that the shard has committed. A step is a committed
   entry, or one request. The order must never have calls at both adapters unless recovery has found the first of them.

   Left out: positions, cold starts and restores, which fence.pml has. So is the node's own check of the list, which comes on top of this. */

#ifndef SWAPS
#define SWAPS 3
#endif

/* The fence that nobody calls under. */
#define UNUSED(f) (100 + (f))
#define AT(adapter, name) fences[2 * (adapter) + (name)]
/* Where a list leads. The list 1 is swapped, and the list 2 has adapter 0 twice. */
#define ADAPTER(list, region) ((list) == 2 -> 0 : ((list) ^ (region)))

byte fences[4];
byte fence = 1, listed, swaps;
byte stale;            /* the list of the node that has missed the news */
bool recovering;
bit fenced[4];         /* by this recovery */
bit charged[2], known; /* known: the shard has a charge in its rows */
/* A call that is on its way. */
byte sentFence; bit sentTo;
hidden byte j;

inline call(list) { sentFence = fence; sentTo = ADAPTER(list, 0) }

/* Recovery visits each listed region, and replaces the fence of every name that it finds or needs there. */
inline install(adapter, name) {
  if
  :: ADAPTER(listed, name) == adapter -> AT(adapter, name) = fence
#ifdef BY_NUMBER_ALONE
     ; if :: listed == 2 && name == 1 -> AT(adapter, name) = UNUSED(fence) :: else fi
#endif
  :: else ->
#if defined(SAME_FENCE_FOR_OLD_NAMES)
     AT(adapter, name) = (AT(adapter, name) -> fence : 0)
#elif defined(OLD_NAMES_LEFT_ALONE)
     skip
#else
     AT(adapter, name) = (AT(adapter, name) -> UNUSED(fence) : 0)
#endif
  fi;
  fenced[2 * adapter + name] = 1
}

inline change(list) {
  swaps++; fence++; recovering = true; listed = list;
  for (j : 0 .. 3) { fenced[j] = 0 }
  skip
}

active proctype world() {
  d_step { AT(0, 0) = 1; AT(1, 1) = 1 }
end:
  do
  :: d_step { !recovering && !known && !sentFence -> call(listed) }
  :: d_step { !recovering && !known && !sentFence -> call(stale) }
  :: d_step { stale = listed }
  /* The adapter takes the call under the name of region 0. A repeat at the same adapter is answered from its key. */
  :: d_step { sentFence ->
       if :: AT(sentTo, 0) == sentFence -> charged[sentTo] = 1 :: else fi;
       assert(!(charged[0] && charged[1]));
       sentFence = 0; sentTo = 0 }
  /* The call stays in doubt, so the shard may call again. It asks its own list's adapter first, which finds only its own charge. */
  :: d_step { !recovering && charged[ADAPTER(listed, 0)] -> known = 1 }
  :: d_step { !recovering && swaps < SWAPS && listed != 0 -> change(0) }
  :: d_step { !recovering && swaps < SWAPS && listed != 1 -> change(1) }
  :: d_step { !recovering && swaps < SWAPS && listed != 2 -> change(2) }
  :: d_step { recovering -> install(0, 0) }
  :: d_step { recovering -> install(0, 1) }
  :: d_step { recovering -> install(1, 0) }
  :: d_step { recovering -> install(1, 1) }
  /* Recovery reads the calls of both adapters. One that is no longer listed is a former region. */
  :: d_step { recovering && fenced[0] && fenced[1] && fenced[2] && fenced[3] ->
       known = known || charged[0] || charged[1]; recovering = false;
       assert(AT(ADAPTER(listed, 0), 0) == fence && AT(ADAPTER(listed, 1), 1) == fence) }
  od
}
