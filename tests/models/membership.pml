/*
 * One Raft group whose members change, whose replicas are deleted and added again, and whose disks are wiped or rolled
 * back, behind the rule in StartGate.java. start-gate.pml has the late messages and the tickets, which are left out here.
 *
 * Checked in every state:
 *   KEPT       no leader lacks, and no commit contradicts, an entry that was committed in an earlier term
 *   ELECTED    no term has two leaders
 *   ELECTABLE  if every node restarted now and stayed up, some node could win an election
 *   STORED     a membership of two voters is committed once its leader's follower has stored it, so that follower may say so
 *
 * What is abstracted: each step is durable at once, and a request and its reply are one step. The directory may want
 * anything, so a leader makes any change that the rule allows, a replica opens at any time, and a map holds any membership
 * that was ever committed. Nobody remembers a commit index. A node without a replica is one with an empty log and a closed
 * gate. One disk is lost at a time, with the map on it: until its node has reached its floor, or has learned that it is out.
 *
 * -DTWIN lets the process whose disk is lost live on beside the one that replaces it. Either may take the node's next step, and a
 * peer hears the first until it knows of the second's epoch. twins.pml has the order of epochs, but its members don't change.
 *
 * -DSTAND_IN makes the last node a stand-in: a learner that is sent no entry. In place of ELECTABLE it checks that once a stand-in has
 * taken a voter's place, all others can restart and elect a leader while that voter stays silent. The voter keeps its log meanwhile.
 *
 * -DRETURNS lets a membership of two voters name the voter that has left as away. It votes again for whoever knows that the learner has recorded its
 * return, and gates then ask it too. With -DSTAND_IN it also checks RETURNED: that node, either voter and the learner can elect a leader.
 *
 * -DJOINT lets a promotion to four voters name two that stay, and that are a quorum by themselves. Neither may leave in the next change.
 *
 * Each -DNO_... takes out one part of the rule. check.sh shows that each part is needed. -DLAST_WORD adds the rule of that name in
 * start-gate.pml, which StartGate.java does not have, for one orderly stop.
 */
#ifndef N
#define N 3
#endif
#ifndef FOUNDERS
#define FOUNDERS 3
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef CHANGES
#define CHANGES 3
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef LOSSES
#define LOSSES 1
#endif
#ifndef DELETIONS
#define DELETIONS 1
#endif
/* Restarts on a sound disk, which may come while another disk is lost. */
#ifndef RESTARTS
#define RESTARTS 0
#endif
/* How often a node's map is brought up to date, other than for a deletion or its gate. */
#ifndef NEWS
#define NEWS 0
#endif
/* How often other things may happen between two answers to one gate. */
#ifndef PAUSES
#define PAUSES 0
#endif
/*
 * MembershipChange.java keeps three. With two, a twin and a second lost disk lose an entry. All else holds with two, which takes a node
 * less to search, and is what a cluster of two nodes has.
 */
#ifndef FEWEST_MEMBERS
#define FEWEST_MEMBERS 2
#endif
/* The nodes after the founders that begin as learners, which saves a change. */
#ifndef LEARNERS
#define LEARNERS 0
#endif
/* A learner beside three voters has searches of its own. */
#ifdef RETURNS
#define mayAddLearner(leader) false
#else
#define mayAddLearner(leader) true
#endif
#define NOBODY N

/* All logs are paths in one tree, so a position names an entry, and also the log that ends with it. 0 is the empty log. */
#define SPAN (TERMS + CHANGES + WRITES + 1)
#define POSITIONS ((TERMS + 1) * SPAN)
#define termOf(p) ((p) / SPAN)
#define indexOf(p) ((p) % SPAN)
byte parent[POSITIONS];
/* The latest membership in a log, and for such an entry its sets of nodes. */
byte effective[POSITIONS], voters[POSITIONS], members[POSITIONS];
#ifdef JOINT
byte pair[POSITIONS];
#define pairOf(x) pair[inForce[x]]
#else
#define pairOf(x) 0
#endif
/* The last index of term u in the log of term t's leader. */
byte ends[(TERMS + 1) * (TERMS + 1)];
#define end(t, u) ends[(t) * (TERMS + 1) + (u)]
#define holds(log, p) (indexOf(p) <= indexOf(log) && indexOf(p) <= end(termOf(log), termOf(p)))

#define only(x) (1 << (x))
#define has(set, x) (((set) >> (x)) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define isMajority(set, all) (2 * count((set) & (all)) > count(all))
#define max(a, b) ((a) > (b) -> (a) : (b))
#ifdef RETURNS
byte absent[POSITIONS];
/* As far as x knows, this learner has recorded a return for its memberships up to this term. */
byte returnTerms[N * N];
#define returnTerm(x, learner) returnTerms[(x) * N + (learner)]
#define learnerOf(e) (members[e] - voters[e] == 8 -> 3 : (members[e] - voters[e]) / 2)
#define returned(x, e) (absent[e] != 0 && returnTerm(x, learnerOf(e)) >= termOf(e) -> absent[e] : 0)
/* The absent voter that x counts in its quorums. See `reckon`. */
byte counted[N];
#define countedAgain(x) counted[x]
#define keepers(e) (members[e] | absent[e])
#else
#define keepers(e) members[e]
#define returned(x, e) 0
#define countedAgain(x) 0
#endif
#define votersOf(x) (voters[inForce[x]] | countedAgain(x))
#define isQuorum(set, x) (isMajority(set, votersOf(x)) || (pairOf(x) != 0 && ((set) & pairOf(x)) == pairOf(x)))
#define membersOf(x) (members[inForce[x]] | countedAgain(x))

mtype = { FOLLOWER, CANDIDATE, LEADER };
mtype role[N];
byte term[N], logs[N], map[N], votes[N], commitOf[N], matches[N * N];
bool voted[N];
/* These follow from the rest. See `reckon`. */
byte known[N], inForce[N], floors[N];
#define match(leader, x) matches[(leader) * N + (x)]

/* The gate: the latest committed membership that it has heard of, whose logs make its floor, and what each peer reported. */
bool open[N], pastFloor[N];
byte newest[N], witnesses[N], answered[N], highestTerm[N], reports[N * N], reportedMemberships[N * N];
#define report(x, peer) reports[(x) * N + (peer)]
#define reportedMembership(x, peer) reportedMemberships[(x) * N + (peer)]

/* The restarts that a candidate or leader will hear of with the ticket that it needs from a peer. */
byte untolds[N * N];
#define untold(x, peer) untolds[(x) * N + (peer)]
#define countsOn(x, peer) ((x) != (peer) && (has(votes[x], peer) || match(x, peer) > 0))

/* History, which no node can read. */
byte committed, committedBy[TERMS + 1], lostDisk = NOBODY, changes, writes, losses, deletions, news, pauses, restarts;

#ifdef LAST_WORD
/* Who has left a last word with whom, and its term, log and committed membership. */
byte stops, wordOf = NOBODY, wordAt = NOBODY, wordTerm, wordLog, wordKnown;
#define dropWordIf(condition) if :: condition -> wordOf = NOBODY; wordAt = NOBODY; wordTerm = 0; wordLog = 0; wordKnown = 0 :: else fi;
#else
#define dropWordIf(condition)
#endif

bool isOver;
byte a, b, p;
hidden byte i, j, k, m, set, required, missing, recorded, holders, opened, winners, away;

#ifdef TWIN
/* The node with two processes, the peers that know of the second, and the state of the process that is not taking this step. */
#define SCALARS 15
byte twin = NOBODY, knowSecond, other[SCALARS + 4 * N + 1];
/* For each node, the peers whose next ticket tells it of the second. */
byte tellers[N];
bool isFirstsTurn;
hidden byte swapped;

inline swap(variable, place) { swapped = variable; variable = other[place]; other[place] = swapped }
inline keep(variable, place) { other[place] = variable }
#ifdef RETURNS
#define returnsOfTwin(f) f(counted[twin], SCALARS + 4 * N); for (i : 0 .. N - 1) { f(returnTerm(twin, i), SCALARS + 3 * N + i) }
#else
#define returnsOfTwin(f)
#endif
#define eachOfTwin(f) \
  f(role[twin], 0); f(term[twin], 1); f(logs[twin], 2); f(map[twin], 3); f(votes[twin], 4); f(commitOf[twin], 5); f(voted[twin], 6); \
  f(known[twin], 7); f(inForce[twin], 8); f(floors[twin], 9); f(open[twin], 10); f(pastFloor[twin], 11); f(newest[twin], 12); \
  f(witnesses[twin], 13); f(answered[twin], 14); returnsOfTwin(f) \
  for (i : 0 .. N - 1) { f(match(twin, i), SCALARS + i); f(report(twin, i), SCALARS + N + i); f(reportedMembership(twin, i), SCALARS + 2 * N + i) }
inline changeTurn() { d_step { eachOfTwin(swap); isFirstsTurn = !isFirstsTurn } }
#define liveOn(x) if :: twin == NOBODY && open[x] -> twin = x; eachOfTwin(keep) :: else -> knowSecond = knowSecond & ~only(x) fi;

#define isFirstOfTwo(x) (isFirstsTurn && (x) == twin)
#define refuses(x, y) (isFirstOfTwo(y) && has(knowSecond, x))
#define hear(x, y) (!refuses(x, y) && !refuses(y, x))
inline learnEpochIf(condition, x) {
  if
  :: (condition) && x != twin && !has(knowSecond, x) ->
#ifndef NO_DROPPING_ANSWERS
       if :: !open[x] -> answered[x] = answered[x] & ~only(twin) :: else fi;
#endif
       knowSecond = knowSecond | only(x); match(x, twin) = 0
  :: else
  fi
}
#define meet(x, y) learnEpochIf(y == twin && !isFirstsTurn, x); learnEpochIf(x == twin && !isFirstsTurn, y);
#define passEpochs(from, to) learnEpochIf(has(knowSecond, from) && has(keepers(known[from]) | keepers(inForce[from]), twin), to);
#else
#define liveOn(x)
#define isFirstOfTwo(x) false
#define hear(x, y) true
#define meet(x, y)
#define passEpochs(from, to)
#endif

/* News of a return comes only in an answer, beside the epochs. Whoever hears it makes every peer fetch a new ticket, and so passes it on. */
#ifdef RETURNS
hidden byte isNews;
/* A voter takes it only from the learner, whose gate asks that voter in turn. */
#ifdef NO_FIRST_HAND
#define isToldOf(learner, x, peer) true
#else
#define isToldOf(learner, x, peer) ((learner) == (peer) || (learner) == (x) || has(absent[known[peer]] | absent[inForce[peer]], x))
#endif
inline hearOfReturns(x, peer) {
  isNews = false;
  for (m : 0 .. N - 1) {
    if :: isToldOf(m, x, peer) && returnTerm(peer, m) > returnTerm(x, m) -> isNews = true; returnTerm(x, m) = returnTerm(peer, m) :: else fi
  }
  reckon(x);
#ifndef NO_EPOCHS_WITH_RETURNS
  if :: isNews -> passEpochs(peer, x) skip :: else fi;
#endif
  skip
}
#ifdef NO_GATE_BEFORE_RECORDING
#define mayRecord(x) true
#else
#define mayRecord(x) open[x]
#endif
#define passReturns(from, to) hearOfReturns(to, from);
#define forgetReturns(x) for (i : 0 .. N - 1) { returnTerm(x, i) = 0 }
#else
#define passReturns(from, to)
#define forgetReturns(x)
#endif

/* A new member must already know of each voter's latest process, since it may be the only one left to tell of it. */
#if defined(TWIN) && !defined(NO_EPOCHS_BEFORE_ADDING)
#define knowsEpochs(leader, x, staying) \
  (!has(staying, twin) || has(knowSecond, x) || !(has(knowSecond, leader) || (leader) == twin && !isFirstsTurn))
#else
#define knowsEpochs(leader, x, staying) true
#endif

/* So must a learner that gates did not wait for, before it is promoted or a voter leaves. */
#ifdef NO_EPOCHS_BEFORE_COUNTING
#define learnersKnowEpochs(leader, staying) true
#else
#define knowsIfLearner(leader, x, staying) (!isLearner(leader, x) || knowsEpochs(leader, x, staying))
#define learnersKnowEpochs(leader, staying) \
  (knowsIfLearner(leader, 0, staying) && knowsIfLearner(leader, 1, staying) && knowsIfLearner(leader, 2, staying) && knowsIfLearner(leader, 3, staying))
#endif

/*
 * A replica with one witness waits for an operator, who does not let it go by a process that was replaced. With ONLY_EMPTY_WAITS it
 * waits only if its disk is empty, and an old disk then passes for a sound one.
 */
#if defined(ONLY_EMPTY_WAITS)
#define isKeptWaiting(x) (logs[x] == 0 && required == only(twin) && !has(knowSecond, x))
#elif defined(TWIN) && !defined(NO_OPERATOR)
#define isKeptWaiting(x) (required == only(twin) && !has(knowSecond, x))
#else
#define isKeptWaiting(x) false
#endif

/* These sets narrow a search: who may lose a disk, and who may be removed. */
#ifndef LOSERS
#define LOSERS 31
#endif
#ifndef LEAVERS
#define LEAVERS 31
#endif

#ifdef NO_EPOCHS_TO_LEARNERS
#define getsEpochs(leader, x) false
#else
#define getsEpochs(leader, x) isLearner(leader, x)
#endif

/* Below cluster version 5 a gate waits for every learner, which is -DALL_LEARNERS. */
#if defined(NO_ASKING_LEARNERS)
#define asked(entry) voters[entry]
#elif defined(NO_LEAVING_FOR_STAND_IN)
/* The silent node stays a voter, so that it counts again as soon as it returns, and gates ask the stand-in in its place. */
#define asked(entry) (has(members[entry], N - 1) -> members[entry] & ~only(FOUNDERS - 1) : voters[entry])
#elif defined(ALL_LEARNERS)
#define asked(entry) members[entry]
#else
#define asked(entry) (count(voters[entry]) > 2 -> voters[entry] : members[entry])
#endif

#if defined(NO_ASKING_THE_RETURNED)
#define askedBy(x, entry) asked(entry)
#elif defined(NO_ASKING_THE_STAND_IN)
/* A gate that has reached the node that is away does without the stand-in. */
#define askedBy(x, entry) (absent[entry] != 0 && has(withoutStandIn, x) -> voters[entry] | absent[entry] : asked(entry) | returned(x, entry))
byte withoutStandIn;
#else
#define askedBy(x, entry) (asked(entry) | returned(x, entry))
#endif

/*
 * A leader changes nothing until its log is committed, so the membership before the latest in any log is committed. A
 * replica goes by the latest in its log, unless it knows of a later one that is committed.
 */
inline reckon(x) {
  known[x] = max(map[x], newest[x]);
#ifndef NO_INFERENCE
  known[x] = max(known[x], effective[parent[effective[logs[x]]]]);
#endif
  inForce[x] = max(known[x], effective[logs[x]]);
#ifdef RETURNS
  counted[x] = returned(x, inForce[x]);
#ifndef NO_EARLIER_LEARNER
  counted[x] = (returned(x, known[x]) == absent[known[x]] -> counted[x] : 0);
#endif
#endif
#ifdef REPORTED_FLOOR
  /* As in the directory, and on a marked folder. */
  floors[x] = 0;
#else
  floors[x] = (pastFloor[x] -> 0 : known[x]);
#endif
  for (i : 0 .. N - 1) { floors[x] = (has(witnesses[x], i) -> max(floors[x], report(x, i)) : floors[x]) }
  skip
}

inline findRequired(x) {
  reckon(x);
  required = askedBy(x, known[x]);
#ifndef NO_ASKING_UNCOMMITTED
  required = required | askedBy(x, inForce[x]);
  for (i : 0 .. N - 1) { required = required | (reportedMembership(x, i) > known[x] -> askedBy(x, reportedMembership(x, i)) : 0) }
#endif
#if defined(RETURNS) && !defined(NO_DOUBTING_AN_UNAWARE_VOTER)
  /* A voter that has not heard of the absence did not commit it, and can't say whether the learner has been replaced. */
  for (i : 0 .. N - 1) { required = required | (has(answered[x] & voters[known[x]], i) && reportedMembership(x, i) < known[x] -> absent[known[x]] : 0) }
#endif
  required = required & ~only(x);
  missing = required & ~answered[x]
}

inline forgetAnswers(x) {
  newest[x] = 0; witnesses[x] = 0; answered[x] = 0; highestTerm[x] = 0;
  for (i : 0 .. N - 1) { report(x, i) = 0; reportedMembership(x, i) = 0 }
  reckon(x)
}

inline follow(x) { role[x] = FOLLOWER; votes[x] = 0; commitOf[x] = 0; for (i : 0 .. N - 1) { match(x, i) = 0; untold(x, i) = 0 } }

inline restart(x) {
  dropWordIf(wordAt == x) follow(x); open[x] = false; pastFloor[x] = false; voted[x] = false;
  for (i : 0 .. N - 1) { untold(i, x) = untold(i, x) | (countsOn(i, x) -> only(x) : 0) }
  forgetAnswers(x)
}

inline hearOfRestart(x, peer) {
  match(x, peer) = 0;
  for (i : 0 .. N - 1) { untold(x, i) = untold(x, i) & ~only(peer) }
#ifndef NO_DROPPING_VOTES
  if :: has(votes[x], peer) -> follow(x) :: else fi;
#endif
  skip
}

inline getTicket(x, peer) {
#ifdef TWIN
  if :: has(tellers[x], peer) -> tellers[x] = 0; hearOfRestart(x, twin); learnEpochIf(true, x) :: else fi;
#endif
  for (m : 0 .. N - 1) { if :: has(untold(x, peer), m) -> hearOfRestart(x, m) :: else fi }
  skip
}

inline latchFloor(x) {
  reckon(x);
  if
  :: open[x] && !pastFloor[x] && logs[x] >= floors[x] -> pastFloor[x] = true; forgetAnswers(x); lostDisk = (lostDisk == x && !isFirstOfTwo(x) -> NOBODY : lostDisk)
  :: else
  fi
}

inline ask(x, peer) {
  dropWordIf(wordOf == x && wordAt == peer)
  meet(x, peer) passEpochs(peer, x) passReturns(peer, x)
#ifdef NO_VOTERS_ONLY_FLOOR
  j = logs[peer];
#else
  j = (has(voters[inForce[peer]] | returned(peer, inForce[peer]), peer) -> logs[peer] : 0);
#endif
  report(x, peer) = (has(answered[x], peer) && report(x, peer) < j -> report(x, peer) : j);
  answered[x] = answered[x] | only(peer);
#ifdef NO_MAP_IN_ANSWER
  newest[x] = max(newest[x], effective[parent[effective[logs[peer]]]]); j = effective[logs[peer]];
#else
  newest[x] = max(newest[x], known[peer]); j = inForce[peer];
#endif
  if
  :: !open[x] -> reportedMembership(x, peer) = j; highestTerm[x] = max(highestTerm[x], term[peer]);
#ifndef NO_NEW_TICKETS
       for (i : 0 .. N - 1) { untold(i, peer) = untold(i, peer) | (!has(votersOf(peer), i) && countsOn(i, x) -> only(x) : 0) }
#ifdef TWIN
       for (i : 0 .. N - 1) { tellers[i] = tellers[i] | (x == twin && i != x && !has(votersOf(peer), i) -> only(peer) : 0) }
#endif
#endif
       hearOfRestart(peer, x)
  :: else
  fi
}

inline openGate(x) {
  findRequired(x);
  open[x] = true; witnesses[x] = required; answered[x] = required;
  term[x] = max(max(term[x], highestTerm[x]), termOf(known[x])); voted[x] = true; highestTerm[x] = 0;
  for (i : 0 .. N - 1) { reportedMembership(x, i) = 0; report(x, i) = (has(required, i) -> report(x, i) : 0) }
#if defined(RETURNS) && defined(STAND_IN)
  /* A stand-in has no floor to reach. */
  lostDisk = (lostDisk == x && x == N - 1 && !isFirstOfTwo(x) -> NOBODY : lostDisk);
#endif
  latchFloor(x)
}

inline append(x) {
  p = term[x] * SPAN + indexOf(logs[x]) + 1;
  parent[p] = logs[x]; effective[p] = effective[logs[x]]; end(term[x], term[x]) = indexOf(p);
  logs[x] = p; match(x, x) = p
}

inline change(x, newVoters, newMembers) {
  j = newVoters; k = newMembers; changes++;
  append(x);
  effective[p] = p; voters[p] = j; members[p] = k; reckon(x); match(x, b) = (has(k, b) -> match(x, b) : 0)
}

#ifdef RETURNS
/* The learner is swapped or added, and this node is away, or none. */
inline changeBeside(x, twoVoters, learner, node) { set = node; change(x, twoVoters, j | only(learner)); absent[logs[x]] = set; reckon(x) }
/* Leaders that go by a membership with an absent voter may count that one, so the next adds no other voter. */
#define mayAddVoter(leader, x) (countedAgain(leader) != 0 || (absent[inForce[leader]] & ~only(x)) == 0)
#ifdef NO_CATCHING_UP_ON_RETURN
#define mayCountOnReturned(leader) true
#else
#define hasHeard(leader, x) (!has(countedAgain(leader), x) || match(leader, x) > 0)
#define mayCountOnReturned(leader) (hasHeard(leader, 0) && hasHeard(leader, 1) && hasHeard(leader, 2) && hasHeard(leader, 3))
#endif
#else
#define mayAddVoter(leader, x) true
#define mayCountOnReturned(leader) true
#endif
#ifdef NO_ENDING_THE_ABSENCE
#undef mayAddVoter
#define mayAddVoter(leader, x) true
#endif

inline lead(x) {
  assert(end(term[x], term[x]) == 0); /* ELECTED */
  for (i : 1 .. term[x] - 1) { assert(holds(logs[x], committedBy[i])) } /* KEPT */
  for (i : 1 .. termOf(logs[x])) { end(term[x], i) = (i == termOf(logs[x]) -> indexOf(logs[x]) : end(termOf(logs[x]), i)) }
  role[x] = LEADER; votes[x] = 0;
  append(x)
}

inline commit(x, entry) {
  set = 0;
  for (i : 0 .. N - 1) { set = set | (match(x, i) >= entry -> only(i) : 0) }
  if
  :: termOf(entry) == term[x] && entry > commitOf[x] && isQuorum(set, x) ->
       assert(holds(entry, committed) || holds(committed, entry)); /* KEPT */
       for (i : term[x] + 1 .. TERMS) { assert(end(i, i) == 0 || end(i, term[x]) >= indexOf(entry)) } /* KEPT */
       commitOf[x] = entry; committedBy[term[x]] = entry; committed = max(committed, entry)
  :: else
  fi
}

inline hearTerm(x, t) { if :: t > term[x] -> term[x] = t; voted[x] = false; follow(x) :: else fi }

/*
 * Everybody restarts and asks whom it must. A node without a replica opens one only if the latest membership that anybody
 * knows to be committed names it: that is what the directory is told.
 */
inline checkElectable() {
  away = 0; recorded = 0; opened = 0; winners = 0; holders = 0;
  for (a : 0 .. N - 1) {
    holders = holders | (open[a] || logs[a] > 0 -> only(a) : 0);
    restart(a); recorded = max(recorded, known[a])
  }
#ifdef STAND_IN
  /* The directory has recorded the change. */
  recorded = effective[committed];
  for (a : 0 .. N - 1) { newest[a] = recorded }
#ifdef NO_STAND_IN
  away = only(FOUNDERS - 1);
#else
  away = only(N) - 1 - members[recorded];
#endif
#endif
  holders = (holders | members[recorded]) & ~away;
  for (a : 0 .. N - 1) {
    for (k : 1 .. N) {
      findRequired(a);
#ifdef NO_ANSWER_WITHOUT_REPLICA
      newest[a] = recorded; missing = missing & holders;
#endif
      for (b : 0 .. N - 1) { if :: has(missing & ~away, b) -> ask(a, b) :: else fi }
    }
    findRequired(a);
    witnesses[a] = required; reckon(a); opened = opened | (missing == 0 -> only(a) & holders : 0)
  }
  for (a : 0 .. N - 1) {
    set = 0;
    for (b : 0 .. N - 1) { set = set | (has(opened, b) && logs[a] >= max(logs[b], floors[b]) -> only(b) : 0) }
    winners = winners + (has(set & votersOf(a), a) && isQuorum(set, a))
  }
  assert(winners > 0) /* ELECTABLE */
}

#ifdef RETURNS
/* The other voter is dead. This one has its learners record the return, and then it or the returned node must be able to win. */
inline checkReturned(x) {
  b = absent[inForce[x]] / 2;
  if :: absent[known[x]] != 0 -> returnTerm(x, learnerOf(known[x])) = TERMS :: else fi;
  returnTerm(x, learnerOf(inForce[x])) = TERMS;
  newest[b] = known[x]; reckon(b);
#ifndef NO_RETURN_IN_ITS_OWN_LOG
  if :: absent[inForce[b]] != 0 -> returnTerm(x, learnerOf(inForce[b])) = TERMS :: else fi;
#endif
  reckon(x); passReturns(x, b) skip;
  set = only(x) | only(b);
  assert(!has(votersOf(b) | absent[inForce[b]], b) || logs[x] >= logs[b] && isQuorum(set, x) || logs[b] >= logs[x] && isQuorum(set, b)) /* RETURNED */
}
#endif

#ifdef NO_WHOLE_LOG
#define isSettled(x) (commitOf[x] > 0 && commitOf[x] >= inForce[x])
#else
#define isSettled(x) (commitOf[x] == logs[x])
#endif
#define mayAppendChange(x) (role[x] == LEADER && changes < CHANGES && isSettled(x) && b != x)
#define mayChange(x) (mayAppendChange(x) && mayCountOnReturned(x))
#ifdef NO_KEEPING_THE_PAIR
#define isInPair(leader, x) false
#else
#define isInPair(leader, x) has(pairOf(leader), x)
#endif
#define mayRemove(leader, x) (mayChange(leader) && !isInPair(leader, x) && has(membersOf(leader) & LEAVERS, x) && count(votersOf(leader) & ~only(x)) >= 2)
#define isLearner(leader, x) has(membersOf(leader) & ~votersOf(leader), x)
#ifdef NO_CATCHING_UP
#define isCaughtUp(leader, x) true
#else
#define isCaughtUp(leader, x) (match(leader, x) > 0 && indexOf(match(leader, x)) >= indexOf(effective[logs[leader]]))
#endif

#ifdef STAND_IN
#define getsEntries(x) ((x) != N - 1)
#ifdef NO_STAND_IN
#define isToBeElectable true
#else
#define isReturnKnown (returned(0, effective[committed]) || returned(1, effective[committed]) || returned(2, effective[committed]) || returned(3, effective[committed]))
#define isToBeElectable (changes == 1 && has(members[effective[committed]], N - 1) && count(voters[effective[committed]]) == 2 && !isReturnKnown)
#endif
#else
#define getsEntries(x) true
#define isToBeElectable true
#endif

#ifdef NO_TWO_VOTERS
#define MOST_VOTERS_FOR_STORED N
#else
#define MOST_VOTERS_FOR_STORED 2
#endif
#define commitsOnceStored(leader, x) \
  (p > 0 && effective[p] == p && termOf(p) == term[leader] && has(voters[p], x) && count(voters[p]) <= MOST_VOTERS_FOR_STORED)

/* Hides two leaders in a term, so that the search goes on to a lost entry. */
#ifdef ONLY_KEPT
#define isWorthAsking(x) (end(term[x], term[x]) == 0)
#else
#define isWorthAsking(x) true
#endif

inline anyOf(nodes, x) {
  if
  :: has(nodes, 0) -> x = 0
  :: has(nodes, 1) -> x = 1
  :: has(nodes, 2) -> x = 2
  :: has(nodes, 3) -> x = 3
  :: has(nodes, 4) -> x = 4
  fi
}
inline anyNode(x) { anyOf(only(N) - 1, x) }
inline anyPrefix() { do :: p > 0 -> p = parent[p] :: break od; skip }
inline anyCommittedMembership() { p = effective[committed]; do :: p > 0 -> p = effective[parent[p]] :: break od; skip }
/* Leaves in j the latest membership in x's log that includes x. */
inline latestWith(x) { j = effective[logs[x]]; do :: j > 0 && !has(keepers(j), x) -> j = effective[parent[j]] :: else -> break od; skip }

active proctype group() {
  d_step {
    voters[0] = only(FOUNDERS) - 1; members[0] = only(FOUNDERS + LEARNERS) - 1;
    for (a : 0 .. N - 1) { restart(a); open[a] = has(members[0], a); pastFloor[a] = open[a] }
    term[0] = 1; voted[0] = true; lead(0);
    for (a : 1 .. FOUNDERS / 2) { term[a] = 1; voted[a] = true }
#ifdef STOOD_IN
    /* This narrows a search: the stand-in has the last founder's place from the start, though only the leader may know it yet. */
    logs[1] = logs[0]; match(0, 1) = logs[0]; commit(0, logs[0]);
    b = FOUNDERS - 1; changeBeside(0, 3, N - 1, only(b)); open[N - 1] = true; b = 0;
#endif
    a = 0; p = 0
  }
  do
  :: atomic { !isOver ->
#ifdef TWIN
    if :: twin != NOBODY -> changeTurn() :: true fi;
#endif
    anyNode(a);
    if
    :: pastFloor[a] && has(votersOf(a), a) && term[a] < TERMS ->
         select (p : term[a] + 1 .. TERMS); skip;
         d_step { hearTerm(a, p); voted[a] = true; role[a] = CANDIDATE; votes[a] = only(a) }
    :: role[a] == CANDIDATE -> anyNode(b);
         d_step {
           getTicket(a, b);
           if
           :: role[a] == CANDIDATE && has(votersOf(a), b) && open[b] && logs[a] >= max(logs[b], floors[b]) && term[a] >= term[b] + voted[b] && isWorthAsking(a) && hear(a, b) ->
                meet(a, b) passReturns(a, b) passReturns(b, a) hearTerm(b, term[a]); voted[b] = true; votes[a] = votes[a] | only(b);
                if :: isQuorum(votes[a], a) -> lead(a) :: else fi
           :: else
           fi
         }
    :: role[a] == LEADER && writes < WRITES -> d_step { writes++; append(a) }
    :: role[a] == LEADER -> anyNode(b);
         if
         :: b != a && has(membersOf(a), b) && open[b] && term[a] >= term[b] && hear(a, b) -> p = (getsEntries(b) -> logs[a] : 0); anyPrefix();
              d_step {
                meet(a, b) passReturns(a, b) passReturns(b, a) getTicket(a, b);
                if :: getsEpochs(a, b) -> passEpochs(a, b) skip :: else fi;
                hearTerm(b, term[a]); follow(b);
                logs[b] = (holds(logs[b], p) -> logs[b] : p); latchFloor(b);
                match(a, b) = max(match(a, b), (termOf(p) == term[a] -> p : 0)); commit(a, p);
                assert(!commitsOnceStored(a, b) || holds(committed, p)) /* STORED */
              }
         :: mayChange(a) && !has(membersOf(a), b) && mayAddLearner(a) && knowsEpochs(a, b, votersOf(a)) -> d_step { change(a, votersOf(a), membersOf(a) | only(b)) }
         :: mayChange(a) && isLearner(a, b) && isCaughtUp(a, b) && mayAddVoter(a, b) && learnersKnowEpochs(a, votersOf(a)) ->
              d_step { change(a, votersOf(a) | only(b), membersOf(a)) }
#ifdef JOINT
         :: mayChange(a) && isLearner(a, b) && isCaughtUp(a, b) && count(votersOf(a)) == 3 && learnersKnowEpochs(a, votersOf(a)) ->
              anyOf(votersOf(a), p);
              d_step { set = votersOf(a) & ~only(p); change(a, votersOf(a) | only(b), membersOf(a)); pair[logs[a]] = set }
         :: mayChange(a) && pairOf(a) != 0 -> d_step { change(a, votersOf(a), membersOf(a)) }
#endif
         :: mayRemove(a, b) && count(membersOf(a)) > FEWEST_MEMBERS && (isLearner(a, b) || learnersKnowEpochs(a, votersOf(a) & ~only(b))) ->
              d_step { change(a, votersOf(a) & ~only(b), membersOf(a) & ~only(b)) }
#ifdef RETURNS
         /* Two voters stay or are left, beside any learner. The third is away, or has left for good. */
         :: mayAppendChange(a) && (absent[inForce[a]] != 0 || count(votersOf(a)) == 3) && has((voters[inForce[a]] & LEAVERS) | absent[inForce[a]], b) &&
            count(votersOf(a) & ~only(b)) == 2 && (mayCountOnReturned(a) || has(absent[inForce[a]], b)) ->
              anyOf(only(N) - 1 - (votersOf(a) & ~only(b)), p);
              if
              :: !knowsEpochs(a, p, votersOf(a) & ~only(b)) || (p == b && !has(absent[inForce[a]], b))
              :: else ->
                   if
                   :: d_step { changeBeside(a, votersOf(a) & ~only(b), p, only(b)) }
                   :: absent[inForce[a]] != 0 -> d_step { changeBeside(a, votersOf(a) & ~only(b), p, 0) }
                   fi
              fi
         :: mayChange(a) && countedAgain(a) != 0 -> d_step { change(a, votersOf(a), membersOf(a)) }
#endif
         /* A learner takes a member's place in one step. */
         :: mayRemove(a, b) && count(membersOf(a)) <= FEWEST_MEMBERS && count(membersOf(a)) < N -> anyOf(only(N) - 1 - membersOf(a), p);
              d_step { if :: knowsEpochs(a, p, votersOf(a) & ~only(b)) -> change(a, votersOf(a) & ~only(b), membersOf(a) & ~only(b) | only(p)) :: else fi }
         :: true
         fi

    :: !open[a] -> anyCommittedMembership();
         d_step { newest[a] = max(newest[a], p); findRequired(a); p = missing }
         do
         :: p == 0 -> d_step { findRequired(a); if :: isKeptWaiting(a) -> forgetAnswers(a) :: else -> openGate(a) fi }; break
         :: p != 0 -> anyOf(p, b);
              if :: !hear(a, b) -> break :: else fi;
              d_step { ask(a, b); findRequired(a); p = missing }
              if :: p != 0 && pauses < PAUSES -> pauses++; break :: true fi
         od
#ifdef LAST_WORD
    :: stops == 0 && pastFloor[a] -> anyNode(b);
         d_step {
           if
           :: b != a && has(votersOf(a), b) && open[b] ->
                stops++; wordOf = a; wordAt = b; wordTerm = term[a]; wordLog = logs[a]; wordKnown = known[a]; restart(a)
           :: else
           fi
         }
    /* The word stands in for the answers of all but its keeper. */
    :: wordOf == a && !open[a] && answered[a] == 0 ->
         d_step {
           b = wordAt; newest[a] = max(newest[a], wordKnown); highestTerm[a] = wordTerm;
           for (i : 0 .. N - 1) { report(a, i) = (i == a || i == b -> 0 : wordLog) }
           ask(a, b); openGate(a)
         }
#endif
#ifdef RETURNS
    /* A voter asks a learner to record the return. The absent node's own log may name a later learner. */
    :: open[a] && (absent[known[a]] | absent[inForce[a]]) != 0 ->
         if :: p = known[a] :: p = inForce[a] :: absent[inForce[a]] != 0 -> p = inForce[absent[inForce[a]] / 2] fi;
         d_step {
           b = (absent[p] != 0 && has(voters[p], a) -> learnerOf(p) : a);
           if
#ifdef NO_RECORD
           :: b != a -> returnTerm(a, b) = max(returnTerm(a, b), termOf(p)); reckon(a)
#else
           :: b != a && mayRecord(b) && hear(a, b) -> meet(a, b) returnTerm(b, b) = max(returnTerm(b, b), termOf(p)); reckon(b)
#endif
           :: else
           fi
         }
#ifndef NO_RECORD
    :: open[a] -> anyNode(b); d_step { if :: a != b && hear(a, b) && (returnTerm(b, 2) > returnTerm(a, 2) || returnTerm(b, 3) > returnTerm(a, 3)) -> meet(a, b) passReturns(b, a) skip :: else fi }
#endif
#endif
#ifdef NO_ASKING_THE_STAND_IN
    :: !open[a] && answered[a] == 0 -> withoutStandIn = withoutStandIn ^ only(a)
#endif
    :: witnesses[a] != 0 -> anyOf(witnesses[a], b); d_step { if :: hear(a, b) -> ask(a, b); latchFloor(a) :: else fi }
    :: restarts < RESTARTS && open[a] && !isFirstOfTwo(a) -> d_step { restarts++; restart(a) }

    :: news < NEWS -> anyCommittedMembership(); d_step { if :: p > map[a] -> news++; map[a] = p; latchFloor(a) :: else fi }

    :: deletions < DELETIONS && (open[a] || logs[a] > 0) && !isFirstOfTwo(a) -> anyCommittedMembership();
         d_step {
           latestWith(a);
#ifdef NO_DELETION_GUARD
           j = 0;
#endif
           if
           :: p >= map[a] && !has(keepers(p), a) && (p > j || !has(keepers(j), a)) ->
                deletions++; map[a] = p; logs[a] = 0; term[a] = 0; restart(a);
                lostDisk = (lostDisk == a && p == effective[committed] -> NOBODY : lostDisk)
           :: else
           fi
         }

    /* Any log that a node ever had is a prefix of some leader's. */
    :: losses < LOSSES && has(LOSERS, a) && (lostDisk == NOBODY || lostDisk == a) && !isFirstOfTwo(a) ->
         select (b : 1 .. TERMS);
         p = (end(b, b) > 0 -> b * SPAN + end(b, b) : 0); anyPrefix();
         d_step {
           if
           :: termOf(p) <= term[a] && (holds(logs[a], p) || has(members[effective[p]], a) && !holds(committed, p)) ->
                liveOn(a) losses++; lostDisk = a; logs[a] = p; term[a] = termOf(p); map[a] = 0; forgetReturns(a) restart(a)
           :: else
           fi
         }
#if defined(RETURNS) && defined(STAND_IN) && !defined(ONLY_KEPT) && !defined(TWIN)
    :: losses + restarts == 0 && absent[inForce[a]] != 0 && has(voters[inForce[a]], a) -> d_step { checkReturned(a); isOver = true }
#endif
#if !defined(ONLY_KEPT) && !defined(TWIN)
    :: a == 0 && isToBeElectable -> d_step { checkElectable(); isOver = true }
#endif
    :: true
    fi;
#ifdef TWIN
    if :: isFirstsTurn -> changeTurn() :: else fi;
#endif
    a = 0; b = 0; p = 0
  }
  od
}
