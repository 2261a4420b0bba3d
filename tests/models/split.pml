/*
 * A shard splits while copies of the cluster are taken and started. There is one provider, and one order, which lies in the upper half.
 * It must be charged at most once. Raft is taken for granted: a step is a committed entry, or one request to the provider.
 */
#ifndef STARTS
#define STARTS 1
#endif
#ifndef GIVING_UP_COLD
#define GIVING_UP_COLD 0
#endif
#ifndef FORKING_EARLY
#define FORKING_EARLY 0
#endif
#define FENCES 10
#define NAMES 3
#define RECOVERIES 2

/* The fence that a parent puts on the name of a child that it has given up after a cold start. */
#define REVOKED (FENCES + 1)
#define BIT(n) (1 << (n))

#define own c[me]
#define WHOLE 0
#define SPLITTING 1
#define FORKED 2

/* Fence 0 stands for none. A group's fence is installed once it has nothing left to replace. */
typedef Group { byte fence; short replaces; bool knowsCharge; bool closed }
typedef Cluster { byte phase; byte childName; byte childFence; bool revoking; Group parent; Group child }

/* The original, a second cluster, and the copy of the disks. */
Cluster c[3];
bool running[2];
bool copied;

byte held[NAMES];
bool heard[NAMES];

/* The recovery that a fence descends from. */
byte origin[REVOKED + 1];
byte charges, fences = 1, names, starts, recoveries;

/* A recovery's memory: whose it is (1 the parent, 2 the child), the fences that it saw, and the names that it has yet to take. */
byte recovering[2], seen[2 * NAMES], untaken[2];

inline copyGroup(to, from) {
  to.fence = from.fence; to.replaces = from.replaces; to.knowsCharge = from.knowsCharge; to.closed = from.closed
}

inline copy(a, b) {
  c[a].phase = c[b].phase; c[a].childName = c[b].childName; c[a].childFence = c[b].childFence; c[a].revoking = c[b].revoking;
  copyGroup(c[a].parent, c[b].parent); copyGroup(c[a].child, c[b].child)
}

inline draw(g) { g.replaces = g.replaces | BIT(g.fence); fences++; origin[fences] = origin[g.fence]; g.fence = fences }

inline install(g, name) {
  if
  :: (g.replaces & BIT(held[name])) && (!heard[name] || g.knowsCharge) -> held[name] = g.fence; g.replaces = 0
  :: else -> g.closed = true
  fi
}

inline charge(g, name) {
  if
  :: held[name] == g.fence -> charges++; assert(charges == 1); heard[name] = true; g.knowsCharge = true
  :: else -> g.closed = true
  fi
}

inline take(name) {
  if
  :: held[name] == seen[me * NAMES + name] ->
    held[name] = (recovering[me] == 1 -> own.parent.fence : own.child.fence);
    untaken[me] = untaken[me] & ~BIT(name)
  :: else -> recovering[me] = 0; untaken[me] = 0
  fi
}

#define HOLDS(g) (!g.closed && g.replaces == 0 && !own.revoking)
#define LISTED(name) (seen[me * NAMES + name] && heard[name])
#define EXISTS(name) (held[name] > 0 -> BIT(name) : 0)

active [2] proctype cluster() {
  byte me = _pid, name;
  atomic { if :: me == 0 -> own.parent.fence = 1; held[0] = 1; running[0] = true :: else fi }
  do
  :: d_step { me == 0 && !copied && running[0] -> copy(2, 0); copied = true }

  /* A start on the copy, in place of the original or beside it. */
  :: d_step {
      copied && starts < STARTS && fences + 2 <= FENCES ->
      starts++; copy(me, 2); running[me] = true; recovering[me] = 0; untaken[me] = 0; draw(own.parent);
      if
      :: own.phase == FORKED -> draw(own.child)
      :: own.phase == SPLITTING -> own.phase = WHOLE; own.revoking = !GIVING_UP_COLD
      :: else
      fi;
      if :: own.phase == WHOLE && !own.revoking -> own.childName = 0 :: else fi
    }

  :: d_step {
      running[me] && own.phase == WHOLE && own.childName == 0 && HOLDS(own.parent) && names + 1 < NAMES && fences < FENCES ->
      names++; own.childName = names;
#ifndef NO_CHILD_FENCE_FIRST
      fences++; origin[fences] = origin[own.parent.fence]; own.childFence = fences; held[names] = fences
#endif
    }
  :: d_step {
      running[me] && own.phase == WHOLE && own.childName > 0 && HOLDS(own.parent) && fences < FENCES ->
      own.phase = SPLITTING;
#ifndef NO_NEW_PARENT_FENCE
      draw(own.parent)
#endif
    }
  :: d_step { running[me] && own.phase == SPLITTING -> own.phase = WHOLE }
  :: d_step {
      running[me] && own.revoking && !own.parent.closed && own.parent.replaces == 0 ->
      if
      :: held[own.childName] == own.childFence || held[own.childName] == REVOKED ->
        held[own.childName] = REVOKED; own.revoking = false; own.childName = 0
      :: else -> own.parent.closed = true
      fi
    }
  :: d_step {
      running[me] && own.phase == SPLITTING && !own.parent.closed && fences < FENCES && (own.parent.replaces == 0 || FORKING_EARLY) ->
      own.phase = FORKED; own.child.knowsCharge = own.parent.knowsCharge; own.child.fence = own.childFence; draw(own.child)
    }

  :: d_step { running[me] && !own.parent.closed && own.parent.replaces -> install(own.parent, 0) }
  :: d_step { running[me] && !own.child.closed && own.child.replaces -> install(own.child, own.childName) }
  :: d_step {
      running[me] && HOLDS(own.parent) && !own.parent.knowsCharge && own.phase == WHOLE ->
      charge(own.parent, 0)
    }
  :: d_step { running[me] && own.phase == FORKED && HOLDS(own.child) && !own.child.knowsCharge -> charge(own.child, own.childName) }

  /* Recovery reads the family's fences, replaces them one by one, and then lists the calls. */
  :: d_step {
      running[me] && !recovering[me] && (own.child.closed || (own.parent.closed && own.phase != FORKED)) &&
      recoveries < RECOVERIES && fences < FENCES ->
      recoveries++;
      for (name : 0 .. NAMES - 1) { seen[me * NAMES + name] = held[name] };
      if
      :: own.phase == FORKED ->
        recovering[me] = 2; draw(own.child); untaken[me] = BIT(own.childName) | EXISTS(1) | EXISTS(2);
#ifndef NO_USURPER
        untaken[me] = untaken[me] | (origin[held[0]] > 0 && origin[held[0]] == origin[held[own.childName]]);
#endif
#ifndef NO_REVOKER
        untaken[me] = untaken[me] | (held[own.childName] == REVOKED && origin[held[0]] == origin[own.childFence])
#endif
      :: else ->
        recovering[me] = 1; draw(own.parent); own.phase = WHOLE; own.revoking = false; own.childName = 0; untaken[me] = BIT(0);
#ifndef NO_FAMILY
        untaken[me] = untaken[me] | EXISTS(1) | EXISTS(2)
#endif
      fi;
      origin[fences] = recoveries
    }
  :: d_step { untaken[me] & BIT(0) -> take(0) }
  :: d_step { (untaken[me] & 3) == BIT(1) -> take(1) }
  :: d_step { untaken[me] == BIT(2) -> take(2) }
  :: d_step { recovering[me] == 1 && !untaken[me] -> recovering[me] = 0; own.parent.knowsCharge = heard[0] || LISTED(1) || LISTED(2); own.parent.replaces = 0; own.parent.closed = false }
  :: d_step { recovering[me] == 2 && !untaken[me] -> recovering[me] = 0; own.child.knowsCharge = heard[0] || LISTED(1) || LISTED(2); own.child.replaces = 0; own.child.closed = false }
  od
}
