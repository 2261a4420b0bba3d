/*
 * Three nodes of which any number go back to an earlier disk, and the part of StartGate.java that notices it: who has stayed up,
 * doubts, the term in which a gate opens, its leap, and the row of the last cold start.
 *
 * Checked whenever a write commits or a leader is elected:
 *   NOTICED  if a committed write is missing from the log, the log has a cold start that was made after that commit
 *   ONCE     one restart causes no cold start, and two cause at most one
 *   LEAPT    after all nodes were restored at once, no term of the future that was given up is led again, if it had under LEAP of them
 *   KEPT     while at most one disk has gone back, no committed write is missing
 *
 * What is abstracted: a message and its reply are one step, since start-gate.pml shows that tickets make late ones harmless. An
 * answer may still be old by the time that its gate opens. A life stands for an epoch. A disk goes back only to its own past: a
 * folder of another future is the directory's to refuse, which is what LEAPT is for.
 *
 * Each -DNO_... takes out one part of the rule. -DONE_WITNESS lets one peer that stayed up vouch for the group. -DALL_AT_ONCE adds
 * a restore of all nodes from one backup.
 */
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef LEAP
#define LEAP 3
#endif
#define N 3
#define NEVER 255
#define max(a, b) ((a) > (b) -> (a) : (b))
#define other(i, k) (((i) + (k)) % N)
#define member(e) (1 << (e))
/* In each step node i acts, toward its peer k. */
#define peer other(i, k)

/* Entries are numbered as they are made, from 1, and a log is named by its last. `chain` is the set of a log's entries. */
byte made, termOf[ENTRIES + 1], indexOf[ENTRIES + 1], parent[ENTRIES + 1], chain[ENTRIES + 1];
byte writes, colds;
/* The set of lives that the last cold start in this log knew of. */
byte row[ENTRIES + 1];
#define position(e) (termOf[e] * 8 + indexOf[e])

byte term[N], logs[N];
bool leads[N], serves[N];

/* Lives are numbered by restart. knows[N * i + j] is the latest of node j that node i has heard of. */
byte life[N], knows[N * N];
#define haveMet(i, j) (knows[N * (i) + (j)] == life[j] && knows[N * (j) + (i)] == life[i])
#define knownLives(i) (member(knows[N * (i)]) | member(knows[N * (i) + 1]) | member(knows[N * (i) + 2]))

/* The gate. `answered` and `vouching` are sets of peers 1 and 2, and heard[2 * i + k - 1] is the lowest log that peer k reported. */
bool open[N], pastFloor[N], stayedUp[N];
byte answered[N], vouching[N], highestTerm[N], heard[2 * N], firstLiveTerm[N], sharedDoubts[N];
#define floor(i) max(position(heard[2 * (i)]), position(heard[2 * (i) + 1]))
#ifdef ONE_WITNESS
#define enough(i) (vouching[i] != 0)
#else
#define enough(i) (vouching[i] == 3)
#endif
#define hasStayedUp(i) (pastFloor[i] && stayedUp[i] && sharedDoubts[i] == 0)
#define doubts(i) (sharedDoubts[i] | ((pastFloor[i] -> stayedUp[i] : enough(i)) -> 0 : member(life[i])))

/* History, which no node can read. madeAtCommit[e] is how many entries there were when e committed. */
byte committed, madeAtCommit[ENTRIES + 1], restarts, rollBacks, elections, givenUpTerm;
hidden byte e, f, settled;

inline latchFloor(x) {
  if
  :: open[x] && !pastFloor[x] && position(logs[x]) >= floor(x) ->
       pastFloor[x] = true; stayedUp[x] = stayedUp[x] || enough(x); firstLiveTerm[x] = (stayedUp[x] -> 0 : firstLiveTerm[x]);
       heard[2 * x] = 0; heard[2 * x + 1] = 0; answered[x] = 0; vouching[x] = 0
  :: else
  fi
}

inline apply(x, entries) {
  for (e : 1 .. ENTRIES) {
    if
    :: (entries & writes & member(e)) && termOf[e] >= firstLiveTerm[x] -> stayedUp[x] = true; sharedDoubts[x] = 0; firstLiveTerm[x] = 0
    :: else
    fi
  }
}

inline follow(x, newTerm) { term[x] = newTerm; leads[x] = false; serves[x] = false }

inline restart(x) {
  follow(x, term[x]);
  life[x] = restarts;
  for (e : 0 .. N - 1) { knows[N * x + e] = (e == x -> restarts : 0) };
  open[x] = false; pastFloor[x] = false; stayedUp[x] = false; sharedDoubts[x] = 0; firstLiveTerm[x] = NEVER;
  answered[x] = 0; vouching[x] = 0; highestTerm[x] = 0; heard[2 * x] = 0; heard[2 * x + 1] = 0
}

inline passEpochs(from, to) {
  for (e : 0 .. N - 1) { knows[N * to + e] = max(knows[N * to + e], knows[N * from + e]) }
}

inline ask() {
  knows[N * peer + i] = life[i];
  passEpochs(peer, i);
  if
  :: !pastFloor[i] ->
       e = heard[2 * i + k - 1];
       heard[2 * i + k - 1] = ((answered[i] & k) && position(logs[peer]) >= position(e) -> e : logs[peer]);
       vouching[i] = (hasStayedUp(peer) && ((vouching[i] & k) || !(answered[i] & k)) -> vouching[i] | k : vouching[i] & ~k);
       answered[i] = answered[i] | k;
       highestTerm[i] = (open[i] -> 0 : max(highestTerm[i], term[peer]));
       latchFloor(i)
  :: else
  fi
}

inline openGate() {
  term[i] = max(term[i], highestTerm[i]);
#ifndef NO_DEPOSING
  term[i] = term[i] + (vouching[i] != 0 && !enough(i) -> 1 : 0);
#endif
  firstLiveTerm[i] = term[i] + 1;
#ifndef NO_LEAP
  e = max(floor(i) / 8, termOf[logs[i]]);
  term[i] = (vouching[i] == 0 && e > 0 -> max(term[i], e + LEAP) : term[i]);
#endif
  open[i] = true; highestTerm[i] = 0;
  latchFloor(i)
}

inline make(isWrite) {
  made++;
  termOf[made] = term[i]; parent[made] = logs[i]; indexOf[made] = indexOf[logs[i]] + 1;
  chain[made] = chain[logs[i]] | member(made); row[made] = row[logs[i]];
  if
  :: isWrite && !serves[i] ->
       /* It has applied the earlier terms by now. */
       apply(i, chain[logs[i]]);
       if
       :: doubts(i) & ~row[made] ->
            assert(restarts > 2 || (restarts == 2 && !(colds & chain[made]))); /* ONCE */
            colds = colds | member(made);
#ifndef NO_ROW
            row[made] = knownLives(i)
#endif
       :: else
       fi;
       serves[i] = true
  :: else
  fi;
  writes = writes | (isWrite -> member(made) : 0);
  logs[i] = made
}

inline elect() {
  elections++;
  f = max(term[i], term[peer]) + 1; follow(i, f); follow(peer, term[i]); leads[i] = true;
  assert(term[i] > givenUpTerm); /* LEAPT */
#ifndef NO_DOUBTS_IN_VOTES
  if
  :: doubts(peer) != 0 ->
       sharedDoubts[i] = sharedDoubts[i] | doubts(peer); firstLiveTerm[i] = term[i];
#ifndef NO_EPOCHS_IN_VOTES
       passEpochs(peer, i)
#endif
  :: else
  fi;
#endif
  skip
}

inline commit(last) {
  for (e : 1 .. ENTRIES) {
    if
    :: (writes & ~committed & member(last)) && (committed & writes & member(e)) && !(chain[last] & member(e)) ->
         assert(rollBacks > 1); /* KEPT */
         settled = false;
         for (f : 1 .. ENTRIES) { settled = settled || ((colds & chain[last] & member(f)) && f > madeAtCommit[e]) };
         assert(settled) /* NOTICED */
    :: (chain[last] & writes & ~committed & member(e)) -> madeAtCommit[e] = made
    :: else
    fi
  };
  committed = committed | chain[last];
  apply(i, chain[last]); skip
}

inline append(last) {
  follow(peer, term[i]);
  firstLiveTerm[peer] = (pastFloor[peer] && term[i] < firstLiveTerm[peer] -> term[i] : firstLiveTerm[peer]);
  logs[peer] = (chain[logs[peer]] & member(last) -> logs[peer] : last);
  latchFloor(peer);
  apply(peer, committed & chain[last]);
  if :: termOf[last] == term[i] -> commit(last) :: else fi; skip
}

#define reaches (open[i] && open[peer] && haveMet(i, peer))
#define wouldVote (position(logs[i]) >= position(logs[peer]) && (pastFloor[peer] || position(logs[i]) >= floor(peer)))
#define mayMake (leads[i] && made < ENTRIES)

/* Node 0 leads, and all hold its first write. */
init {
  byte i, k;
  d_step {
    made = 1; termOf[1] = 1; indexOf[1] = 1; chain[1] = member(1); writes = member(1); committed = member(1); madeAtCommit[1] = 1;
    for (i : 0 .. N - 1) { term[i] = 1; logs[i] = 1; open[i] = true; pastFloor[i] = true; stayedUp[i] = true };
    leads[0] = true; serves[0] = true; i = 0
  }
  do
  :: atomic {
       select (i : 0 .. 2); select (k : 1 .. 2);
       if
       :: d_step { !pastFloor[i] || !haveMet(i, peer) -> ask() }
       :: d_step { k == 1 && !open[i] && answered[i] == 3 -> openGate() }
       :: d_step { reaches && pastFloor[i] && elections < ELECTIONS && wouldVote -> elect() }
       /* The empty entry that begins a term, which may commit without any write. */
       :: d_step { k == 1 && mayMake && termOf[logs[i]] < term[i] -> make(false) }
       :: d_step { k == 1 && mayMake -> make(true) }
       :: d_step { reaches && leads[i] && term[peer] <= term[i] && logs[i] > 0 -> append(logs[i]) }
       :: d_step { reaches && leads[i] && term[peer] <= term[i] && parent[logs[i]] > 0 -> append(parent[logs[i]]) }
       :: k == 1 && restarts < RESTARTS && (restarts > 0 || elections > 0 || i < 2) ->
            if
            :: skip
            :: logs[i] > 0 ->
               logs[i] = parent[logs[i]];
               do :: logs[i] > 0 -> logs[i] = parent[logs[i]] :: break od;
               term[i] = termOf[logs[i]]; rollBacks++; givenUpTerm = 0
            fi;
            d_step { restarts++; restart(i) }
#ifdef ALL_AT_ONCE
       :: k == 1 && restarts == 0 ->
            givenUpTerm = max(term[0], max(term[1], term[2]));
            do :: logs[i] > 1 -> logs[i] = parent[logs[i]] :: break od;
            skip;
            d_step {
              givenUpTerm = (givenUpTerm <= termOf[logs[i]] + LEAP -> givenUpTerm : 0);
              for (k : 0 .. N - 1) { logs[k] = logs[i]; term[k] = termOf[logs[i]]; restarts++; rollBacks++; restart(k) }; skip
            }
#endif
       :: skip
       fi;
       i = 0; k = 0
     }
  od
}
