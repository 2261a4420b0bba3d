/*
 * The steps by which a leader moves its group to a target (MembershipChange.java), on machines and in zones. The directory goes by a map
 * that trails the group, so it may name any new target, with or without a stand-in, at any step of a move. membership.pml shows that
 * each of these steps keeps what is committed.
 *
 * Checked in every state:
 *   MACHINES  no machine holds a majority of the voters
 *   ZONES     nor does a zone, unless the directory has wanted two copies in one zone
 *   SURVIVES  without a stand-in, a promotion to four voters leaves a quorum without any one machine or zone
 *   ARRIVES   while all nodes answer, a group without a stand-in has a step to take until it is on its target
 *   SETTLES   each step gets closer to the target, so that the steps toward it come to an end
 *
 * What is abstracted: a step commits at once, and a leader that is to leave has handed over. Up to two nodes are silent at each step. A
 * learner catches up whenever it answers, unless it is a stand-in.
 *
 * Each -DNO_... takes out one part of the rule.
 */
#define N 6

/* Nodes 0 and 3 share a machine, and so do 1 and 4. Node 5 has its own, in the zone of the first. */
#define only(x) (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define meets(set, nodes) (((set) & (nodes)) != 0 -> 1 : 0)
#define machines(set) (meets(set, 9) + meets(set, 18) + meets(set, 4) + meets(set, 32))
#define zones(set) (meets(set, 41) + meets(set, 18) + meets(set, 4))
#define isMajority(set, all) (2 * count((set) & (all)) > count(all))
#define upToThree(n) ((n) > 3 -> 3 : (n))

/* `pair` is the two of four voters that stay, and are a quorum by themselves. */
byte voters = 7, learner, pair, home = 7, target = 7, silent;
bool zoneWasShared;
hidden byte n, machinesShort, zonesShort, best;
/* Of each node: 0 if it could be promoted, 1 if it is a stand-in, and 2 if it would crowd the voters. */
hidden byte rank[N];
hidden byte allowed;

/* Spread.java. Sets `allowed` to whether these voters may follow those. */
inline judge(before, after) {
  machinesShort = upToThree(count(before)) - upToThree(machines(before));
  zonesShort = upToThree(count(before)) - zones(before);
  zonesShort = (3 - zones(home) > zonesShort -> 3 - zones(home) : zonesShort);
  allowed = true;
#ifndef NO_MACHINES
  allowed = allowed && upToThree(count(after)) - upToThree(machines(after)) <= machinesShort;
#endif
#ifndef NO_ZONES
  allowed = allowed && upToThree(count(after)) - zones(after) <= zonesShort;
#endif
  skip
}

#define mayJoin(x, staying) (has(target & ~silent & ~(staying), x))
/* Leaves in `best` the lowest rank of the nodes that may join these voters, or 3. */
inline rankLearners(staying) {
  best = 3;
  for (n : 0 .. N - 1) {
    judge(staying, staying | only(n));
    rank[n] = (allowed -> 1 - has(home, n) : 2);
    best = (mayJoin(n, staying) && rank[n] < best -> rank[n] : best)
  }
  skip
}

#define couldCommit(next) isMajority(~silent, next)
#define isSpare (count(voters) > 3)

#define survives(lost) (isMajority(~(lost), voters) || (pair != 0 && !(pair & (lost))))

byte nextVoters, nextLearner, nextPair;
hidden byte mayLeave;
/* Leaves the step of this kind with node x in nextVoters and nextLearner, or 0 in the first if the rule has none. */
inline consider(kind, x, y) {
  nextVoters = 0; nextLearner = 0; nextPair = 0;
  if
  :: kind == 0 && (learner & ~target) ->
       rankLearners(voters);
       if
       :: count(voters) >= 3 -> nextVoters = voters
       :: count(voters) < 3 && mayJoin(x, voters) && rank[x] == best -> nextVoters = voters; nextLearner = only(x)
       :: else
       fi
  :: kind == 1 && !(learner & ~target) && has(voters & ~target & ~pair, x) && (isSpare || (has(silent, x) && count(voters) > 2)) ->
       rankLearners(voters & ~only(x));
       if
       :: isSpare || (learner & ~silent) -> nextVoters = voters & ~only(x); nextLearner = learner
       :: !isSpare && !learner && mayJoin(y, voters) && rank[y] == best -> nextVoters = voters & ~only(x); nextLearner = only(y)
       :: else
       fi
  :: kind == 2 && !isSpare && (learner & target & home & ~silent) -> nextVoters = voters | learner;
#ifndef NO_PAIR
       for (n : 0 .. N - 1) {
         judge(voters, nextVoters & ~only(n));
         nextPair = (allowed && count(voters) == 3 && has(voters & ~target, n) -> voters & ~only(n) : nextPair)
       }
#endif
       skip
#ifndef NO_ENDING_THE_PAIR
  :: kind == 2 && pair != 0 ->
       mayLeave = false;
       for (n : 0 .. N - 1) { judge(voters, voters & ~only(n)); mayLeave = mayLeave || (allowed && has(voters & ~target & ~pair, n)) }
       nextVoters = (mayLeave -> 0 : voters)
#endif
  :: kind == 3 && !isSpare && !(learner & ~target) && mayJoin(x, voters) ->
       rankLearners(voters);
       for (n : 0 .. N - 1) {
#ifdef NO_BETTER_LEARNER
         best = (has(learner, n) -> 3 : best)
#else
         best = (has(learner, n) && rank[n] <= best -> 3 : best)
#endif
       }
       if :: rank[x] == best -> nextVoters = voters; nextLearner = only(x) :: else fi
  :: else
  fi;
  judge(voters, nextVoters);
  nextVoters = (allowed && couldCommit(nextVoters) -> nextVoters : 0)
}

hidden byte distance, distanceBefore;
inline measure() {
  rankLearners(voters);
  distance = (learner & ~target -> 4 : 3);
  for (n : 0 .. N - 1) { distance = (has(learner & target, n) -> rank[n] : distance) }
  distance = distance + 6 * count(voters ^ target) + (pair != 0)
}

inline anyOf(nodes, x) {
  if
  :: has(nodes, 0) -> x = 0
  :: has(nodes, 1) -> x = 1
  :: has(nodes, 2) -> x = 2
  :: has(nodes, 3) -> x = 3
  :: has(nodes, 4) -> x = 4
  :: has(nodes, 5) -> x = 5
  fi
}
#define ALL 63

active proctype group() {
  byte what, a, b;
  bool found;
  do
  :: atomic {
       if
       :: anyOf(ALL, a); anyOf(ALL, b); anyOf(ALL, what);
            if
            :: a < b && machines(only(a) | only(b) | only(what)) == 3 ->
                 home = only(a) | only(b) | only(what); target = home;
                 zoneWasShared = zoneWasShared || zones(home) < 3;
                 anyOf(ALL, what);
                 target = (machines(only(a) | only(b) | only(what)) == 3 -> only(a) | only(b) | only(what) : target)
            :: else
            fi
       :: if :: skip :: anyOf(voters | target, a); anyOf(target, b); silent = only(a) | only(b) :: anyOf(voters, a); silent = only(a) fi;
            b = 0;
            if
            :: what = 0; anyOf(target, a)
            :: (voters & ~target) -> what = 1; anyOf(voters & ~target, a); anyOf(target, b)
            :: what = 2
            :: what = 3; anyOf(target, a)
            fi;
            skip;
            d_step {
              consider(what, a, b);
              if
              :: nextVoters != 0 && survives(silent) ->
                   measure(); distanceBefore = distance; a = count(voters); voters = nextVoters; learner = nextLearner; pair = nextPair; measure();
                   assert(a != 3 || count(voters) < 4 || target != home || (survives(9) && survives(18) && (zoneWasShared || survives(41)))); /* SURVIVES */
                   assert(distance < distanceBefore) /* SETTLES */
              :: else
              fi;
              assert(machines(voters) >= upToThree(count(voters))); /* MACHINES */
              assert(zoneWasShared || zones(voters) >= upToThree(count(voters))) /* ZONES */
            }
       :: target == home && (voters != home || learner != 0) ->
            d_step {
              for (what : 0 .. 3) { for (a : 0 .. N - 1) { consider(what, a, 0); found = found || nextVoters != 0 } }
              assert(found) /* ARRIVES */
            }
       fi;
       what = 0; a = 0; b = 0; found = false; nextVoters = 0; nextLearner = 0; nextPair = 0; silent = 0
     }
  od
}
