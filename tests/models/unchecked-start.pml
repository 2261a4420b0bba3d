/*
 * Cold starts on any mix of two folders for each of three nodes, and the rule in UncheckedStart.java and StartGate.hasLaterDisk: a replica
 * whose log ends with a start that never passed its check gives way to later data.
 *
 * Checked in every state:
 *   OPENS   a start passes, with every answered write, if two of its disks have the last of those
 *   KEPT    no replica that gives way has an answered write that the peer lacks
 *   INTACT  a start that has not passed overwrites no answered write
 *   SPARED  no replica gives way unless a folder has been changed
 *
 * What is abstracted: a start is one step, in which all answer, replicas give way, and the best log leaps, and is elected. The witnesses hear of
 * each answered write, and may be silent. A leader that stayed up may have added an entry after it answered. Which nodes have seen a folder
 * take part is old-folders.pml's matter.
 *
 * Each -DNO_... takes out one part of the rule. -DWANT_BARE_SAME_TERM asks for more than it gives: a node has missed all of a start that passed, and then
 * takes part in one on older folders that stops before its first write. That has leapt to the same term, and has no name.
 */
#define N 3
#ifndef STARTS
#define STARTS 3
#endif
#ifndef WRITES
#define WRITES 2
#endif
#define SWAPS 4
#define ENTRIES (2 * STARTS + WRITES + 1)
#define LEAP 2

/* Entries are numbered as they are made, and a log is named by its last. `chain` is the set of a log's entries. */
byte made, termOf[ENTRIES + 1], indexOf[ENTRIES + 1];
short chain[ENTRIES + 1];
/* For an unchecked entry: the last from before its start, the term of the next, and whether a witness has refused it. */
byte before[ENTRIES + 1], firstTerm[ENTRIES + 1];
bool refused[ENTRIES + 1];
/* Its start's first write, which names that start. It is 0 for a bare leap of terms. */
byte name[ENTRIES + 1];
#define member(e) (1 << (e))
#define position(e) (termOf[e] * 16 + indexOf[e])
#define isUnchecked(e) (firstTerm[e] > 0)
#define checkedEnd(x) (isUnchecked(logs[x]) -> before[logs[x]] : logs[x])

/* What a disk has: its log, how far it knows that to be committed, and how many starts that passed it has seen. */
byte logs[N], known[N], passed[N], otherLog[N], otherKnown[N], otherPassed[N];
byte leader = N, starts, writes, swaps, copies, lastAnswered = 1, passes;
short answered = 2;
hidden byte i, j, k, ahead, best, holders, yielding, stayingOut;

#define overtakes(y, x) (position(checkedEnd(y)) > position(before[logs[x]]) && termOf[checkedEnd(y)] < firstTerm[logs[x]])
#if defined(NO_PROOF)
#define isProved(y, x) true
#elif defined(NO_MAJORITY)
#define isProved(y, x) (refused[logs[x]] || known[y] > indexOf[before[logs[x]]])
#else
#define isProved(y, x) (refused[logs[x]] || ahead == 2 || (known[y] > indexOf[before[logs[x]]] && indexOf[checkedEnd(y)] > indexOf[before[logs[x]]]))
#endif
/* A peer's log of a later term may have gone on from this very start, unless it lacks the start's first write or this disk is an old one. */
#define lacksStart(y, x) (name[logs[x]] > 0 && !(chain[logs[y]] & member(name[logs[x]])))
#if defined(NO_GONE_BACK)
#define isApart(x, y) lacksStart(y, x)
#elif defined(NO_NAME)
#define isApart(x, y) (refused[logs[x]] || passed[y] > passed[x])
#else
#define isApart(x, y) (lacksStart(y, x) || passed[y] > passed[x])
#endif

inline append(x, term) {
  made++; termOf[made] = term; indexOf[made] = indexOf[logs[x]] + 1; chain[made] = chain[logs[x]] | member(made); logs[x] = made
}

inline giveWay() {
  yielding = 0;
  for (i : 0 .. N - 1) {
    ahead = 0;
    for (j : 0 .. N - 1) { ahead = ahead + (j != i && isUnchecked(logs[i]) && overtakes(j, i) -> 1 : 0) }
    for (j : 0 .. N - 1) {
      if
      :: j != i && isUnchecked(logs[i]) && (overtakes(j, i) -> isProved(j, i) : position(checkedEnd(j)) > position(before[logs[i]]) && isApart(i, j)) ->
           assert(swaps > 0); /* SPARED */
           assert(!(chain[logs[i]] & answered & ~chain[logs[j]])); /* KEPT */
           yielding = yielding | member(i)
      :: else
      fi
    }
  }
#ifndef NO_GIVING_WAY
  for (i : 0 .. N - 1) { if :: yielding & member(i) -> logs[i] = 0; known[i] = 0 :: else fi }
#endif
  stayingOut = 0;
#ifndef NO_STAYING_OUT
  for (i : 0 .. N - 1) {
    for (j : 0 .. N - 1) { if :: j != i && isUnchecked(logs[j]) && overtakes(i, j) -> stayingOut = stayingOut | member(i) :: else fi }
  }
#endif
  skip
}

init {
  byte a, b, late;
  bool silent, bare, missed;
  d_step {
    made = 1; termOf[1] = 1; indexOf[1] = 1; chain[1] = member(1); leader = 0;
    for (a : 0 .. N - 1) { logs[a] = 1; known[a] = 1; otherLog[a] = 1; otherKnown[a] = 1 }
    a = 0
  }
  do
  :: atomic {
       select (a : 0 .. 2); skip;
       if
       /* Node a misses the write, and the others may not learn that it has committed. */
       :: leader < N && writes < WRITES && a != leader -> if :: silent = true :: skip fi;
            d_step {
              writes++; append(leader, termOf[logs[leader]]); b = N - a - leader; logs[b] = made;
              known[b] = indexOf[made] - silent; known[leader] = known[b]; answered = answered | member(made); lastAnswered = made
            }
       :: d_step { leader < N && logs[a] != logs[leader] -> logs[a] = logs[leader]; known[a] = known[leader] }
       :: d_step { copies == 0 && a == 0 -> copies++; for (i : 0 .. N - 1) { otherLog[i] = logs[i]; otherKnown[i] = known[i]; otherPassed[i] = passed[i] }; skip }
       :: d_step {
            swaps < SWAPS && starts < STARTS -> swaps++; leader = N;
            k = logs[a]; logs[a] = otherLog[a]; otherLog[a] = k; k = known[a]; known[a] = otherKnown[a]; otherKnown[a] = k;
            k = passed[a]; passed[a] = otherPassed[a]; otherPassed[a] = k
          }
       /* The start's entries reach all, or all but node a. */
       :: starts < STARTS -> if :: silent = true :: silent = true; bare = true :: skip fi; if :: b = a :: b = N fi; if :: late = 1 :: skip fi;
            d_step {
              starts++; holders = 0;
#ifndef WANT_BARE_SAME_TERM
              bare = bare && !missed;
#endif
              for (i : 0 .. N - 1) { holders = holders + (chain[logs[i]] & member(lastAnswered) -> 1 : 0) }
              giveWay();
              best = (b + 1) % N;
              for (i : 0 .. N - 1) { best = (position(logs[i]) > position(logs[best]) -> i : best) }
              k = logs[best];
              if
              :: late && leader == b && leader < N && best != b && writes < WRITES -> writes++; append(leader, termOf[logs[leader]])
              :: else
              fi;
              append(best, termOf[k] + LEAP);
              leader = N;
              if
              :: !silent && !refused[k] && (chain[k] & member(lastAnswered)) ->
                   leader = best; stayingOut = 0; passes++; missed = missed || (b < N && b != best); answered = answered | member(made); lastAnswered = made;
                   for (i : 0 .. N - 1) { passed[i] = passes }
              :: else ->
                   assert(silent || holders < 2); /* OPENS */
                   before[made] = (isUnchecked(k) -> before[k] : k); firstTerm[made] = (isUnchecked(k) -> firstTerm[k] : termOf[made]);
                   refused[made] = refused[k] || !silent; name[made] = (name[k] > 0 || bare -> name[k] : made)
              fi;
              for (i : 0 .. N - 1) {
                if
                :: i == best || (i != b && !(stayingOut & member(i))) ->
                     assert(leader < N || !(chain[logs[i]] & answered & ~chain[made])); /* INTACT */
                     logs[i] = made; known[i] = indexOf[made]
                :: else
                fi
              }
              skip
            }
       fi;
       a = 0; b = 0; late = 0; silent = false; bare = false
     }
  od
}
