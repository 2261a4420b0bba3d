/*
 * Raft on three nodes that restart, sometimes with an empty or old disk, behind the rule in StartGate.java.
 *
 * Checked in every state:
 *   KEPT       no leader lacks, and no commit contradicts, an entry that was committed in an earlier term
 *   ELECTED    no term has two leaders, nor the same leader twice
 *   ELECTABLE  once every gate is open, some node can win an election
 *
 * What is abstracted: a node syncs before it sends, so each step is durable at once. The exception is a leader's own entries,
 * which leave before they are synced, and which a crash may take from it. An append carries a prefix of the
 * leader's log. A message arrives at once or never, except that one at a time may stay in the network, to arrive at any
 * later time and any number of times. Pre-votes only hold elections back, and snapshots only replace committed prefixes,
 * so both are left out. At most one disk is lost at a time: until its node has reached its floor.
 *
 * Each -DNO_... takes out one part of the rule. check.sh shows that each part is needed. -DONE_PEER adds the least that a restart
 * beside a dead peer would need: one answer is enough if that peer leads, has never restarted, and has this node's very term and log.
 * -DLAST_WORD adds a rule that StartGate.java does not have. A node that is past its floor and stops in good order leaves its term and
 * position with one peer, which keeps them in memory for the next life that asks. They stand in for the other peer's answer.
 * With -DLAST_WORD_TO_BOTH it leaves them with both.
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define N 3
#define LEN 2
#define NOBODY N

/* A log is its entries' terms, as the digits of a number in base 8 with the first entry lowest. */
#define at(log, i) (((log) >> (3 * ((i) - 1))) & 7)
#define size(log) ((log) > 7 -> 2 : ((log) > 0 -> 1 : 0))
#define prefix(log, n) ((log) & ((1 << (3 * (n))) - 1))
#define position(log) ((log) > 7 -> at(log, 2) * 4 + 2 : ((log) > 0 -> (log) * 4 + 1 : 0))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define isFreeToVote(x, candidate) (votedFor[x] == NOBODY || votedFor[x] == (candidate))
#define other(i, k) (((i) + (k)) % N)

mtype = { FOLLOWER, CANDIDATE, LEADER, VOTE_REQUEST, VOTE, APPEND, APPENDED };

byte term[N], votedFor[N], logs[N];
mtype role[N];
/* How many of a leader's last entries are not on its disk, and at 2 * i + k - 1 how far its peer k has acknowledged those. */
byte unsynced[N], acked[2 * N];
#define min(a, b) ((a) < (b) -> (a) : (b))
#define dropUnsynced(x) unsynced[x] = 0; acked[2 * (x)] = 0; acked[2 * (x) + 1] = 0
#ifdef NO_OWN_SYNC
#define synced(x) size(logs[x])
#else
#define synced(x) (size(logs[x]) - unsynced[x])
#endif

/* The gate. Peer k of node i is other(i, k), and heard[2 * i + k - 1] is the position that it reported. */
bool open[N], pastFloor[N];
byte answered[N], highestTerm[N], heard[2 * N];
#define floor(i) max(heard[2 * (i)], heard[2 * (i) + 1])
#ifdef NO_FLOOR
#define mayVoteFor(i, candidatePosition) true
#else
#define mayVoteFor(i, candidatePosition) (pastFloor[i] || (candidatePosition) >= floor(i))
#endif

typedef Message { mtype kind; byte from; byte to; byte inTerm; byte body }
Message late;
/* A message between its sending and its fate. */
Message sent;
hidden byte reply, j, n, upTo;

/* History, which no node can read. */
byte committed, committedIn[LEN + 1], leaderLog[TERMS + 1], restarts, lostDisk;
bool hadLeader[TERMS + 1];
#ifdef ONE_PEER
bool restarted[N];
#define agrees(x) (role[x] == LEADER && !restarted[x] && term[x] == term[_pid] && logs[x] == logs[_pid])
#endif

#ifdef LAST_WORD
/* What node i has left with its peer k, at 2 * i + k - 1. */
bool hasWord[2 * N];
byte wordTerm[2 * N], wordPosition[2 * N];
#define word(peer) (2 * _pid + (peer) - 1)

#define dropWord(w) hasWord[w] = false; wordTerm[w] = 0; wordPosition[w] = 0

inline leaveWord(peer) { hasWord[word(peer)] = true; wordTerm[word(peer)] = term[_pid]; wordPosition[word(peer)] = position(logs[_pid]) }

inline takeWord(peer) {
  highestTerm[_pid] = max(highestTerm[_pid], wordTerm[word(peer)]);
  heard[word(3 - peer)] = wordPosition[word(peer)];
  ask(peer); answered[_pid] = 3
}
#endif

inline clearLate() { late.kind = 0; late.from = 0; late.to = 0; late.inTerm = 0; late.body = 0 }

#define copy(a, b) a.kind = b.kind; a.from = b.from; a.to = b.to; a.inTerm = b.inTerm; a.body = b.body

inline latchFloor(x) {
  if
  :: open[x] && !pastFloor[x] && mayVoteFor(x, position(logs[x])) ->
       pastFloor[x] = true; heard[2 * x] = 0; heard[2 * x + 1] = 0;
       lostDisk = (lostDisk == x -> NOBODY : lostDisk)
  :: else
  fi
}

inline becomeLeader(x) {
  role[x] = LEADER;
#ifndef ONLY_KEPT
  assert(!hadLeader[term[x]]); /* ELECTED */
#endif
  hadLeader[term[x]] = true;
  leaderLog[term[x]] = logs[x];
  for (n : 1 .. LEN) {
    assert(n > size(committed) || committedIn[n] >= term[x] || at(logs[x], n) == at(committed, n)) /* KEPT */
  }
}

inline commit(x, length) {
  for (n : 1 .. length) {
    if
    :: n <= size(committed) -> assert(at(logs[x], n) == at(committed, n)) /* KEPT */
    :: else -> committed = prefix(logs[x], n); committedIn[n] = term[x]
    fi
  }
}

/* The leader's own copy counts from now on. */
inline sync(x) { upTo = max(acked[2 * (x)], acked[2 * (x) + 1]); commit(x, upTo); dropUnsynced(x) }

/* Handles `sent`, and leaves the reply there if there is one. */
inline handle() {
  j = sent.to; reply = 0;
  if
  :: open[j] && (sent.kind != VOTE_REQUEST || mayVoteFor(j, sent.body)) ->
    if
    :: sent.inTerm > term[j] -> term[j] = sent.inTerm; votedFor[j] = NOBODY; role[j] = FOLLOWER; dropUnsynced(j)
    :: else
    fi;
    if
    :: sent.inTerm == term[j] && sent.kind == VOTE_REQUEST && sent.body >= position(logs[j]) && isFreeToVote(j, sent.from) ->
         votedFor[j] = sent.from; sent.body = 0; reply = VOTE
    :: sent.inTerm == term[j] && sent.kind == VOTE && role[j] == CANDIDATE -> becomeLeader(j)
    :: sent.inTerm == term[j] && sent.kind == APPEND ->
         role[j] = FOLLOWER;
         logs[j] = (prefix(logs[j], size(sent.body)) == sent.body -> logs[j] : sent.body);
         latchFloor(j);
         sent.body = size(sent.body); reply = APPENDED
    :: sent.inTerm == term[j] && sent.kind == APPENDED && role[j] == LEADER && at(logs[j], sent.body) == term[j] ->
         if
         :: sent.body <= synced(j) -> commit(j, sent.body)
         :: else ->
              acked[2 * j + (sent.from == other(j, 1) -> 0 : 1)] = sent.body;
              upTo = min(acked[2 * j], acked[2 * j + 1]); commit(j, upTo)
         fi
    :: else
    fi
  :: else
  fi;
  sent.kind = reply; sent.to = sent.from; sent.from = j
}

inline deliver() { d_step { handle() } }

inline transmit() {
  do
  :: sent.kind != 0 -> deliver()
  :: sent.kind != 0 -> copy(late, sent); break
  :: break
  od;
  sent.kind = 0; sent.from = 0; sent.to = 0; sent.inTerm = 0; sent.body = 0;
  /* Its receiver would ignore it, until a restart that drops it anyway. */
  if :: late.inTerm < term[late.to] -> clearLate() :: else fi
}

inline send(messageKind, peer, messageBody) {
  sent.kind = messageKind; sent.from = _pid; sent.to = other(_pid, peer); sent.inTerm = term[_pid]; sent.body = messageBody;
  transmit()
}

inline restart() {
  restarts++; dropUnsynced(_pid);
#ifdef LAST_WORD
  dropWord(2 * other(_pid, 1) + 1); dropWord(2 * other(_pid, 2));
#endif
#ifdef ONE_PEER
  restarted[_pid] = true;
#endif
  role[_pid] = FOLLOWER; answered[_pid] = 0; highestTerm[_pid] = 0; heard[2 * _pid] = 0; heard[2 * _pid + 1] = 0;
#ifndef NO_GATE
  open[_pid] = false; pastFloor[_pid] = false;
  /* It has forgotten the tickets that it gave. */
  if :: late.to == _pid -> clearLate() :: else fi
#endif
}

inline ask(peer) {
  answered[_pid] = answered[_pid] | peer;
  /* The peer forgets this node's acknowledgements, and its answer waits for its sync. */
  d_step { j = other(_pid, peer); acked[2 * j + 2 - peer] = 0; sync(j) };
#ifdef LAST_WORD
  dropWord(word(peer));
#endif
  highestTerm[_pid] = max(highestTerm[_pid], term[other(_pid, peer)]);
  heard[2 * _pid + peer - 1] = position(logs[other(_pid, peer)]);
#ifndef NO_TICKETS
  if :: late.from == _pid && late.to == other(_pid, peer) -> clearLate() :: else fi
#endif
}

#define heardTooMuch(x, peer) (open[x] && heard[2 * (x) + (peer) - 1] > position(logs[other(x, peer)]))
#define wouldVote(x, c) (position(logs[c]) >= position(logs[x]) && mayVoteFor(x, position(logs[c])))
#define canWin(c) (pastFloor[c] && (wouldVote(other(c, 1), c) || wouldVote(other(c, 2), c)))
#ifdef NO_ASKING_AGAIN
#define canAskAgain(x) false
#else
#define canAskAgain(x) (heardTooMuch(x, 1) || heardTooMuch(x, 2))
#endif
#define stuck (open[0] && open[1] && open[2] && !canWin(0) && !canWin(1) && !canWin(2) \
               && !canAskAgain(0) && !canAskAgain(1) && !canAskAgain(2))

/* The nodes are alike, so let the first to restart be node 0. */
#define mayRestart (restarts < RESTARTS && (restarts > 0 || _pid == 0))
#define eitherPeer if :: k = 1 :: k = 2 fi

active [N] proctype node() {
  byte k, content;
  atomic {
    _pid == 0 || open[0];
    if
    :: _pid == 0 ->
      lostDisk = NOBODY;
      for (k : 0 .. N - 1) { open[k] = true; pastFloor[k] = true; role[k] = FOLLOWER; votedFor[k] = k };
      k = 0
    :: else
    fi
  }
  do
  :: atomic { pastFloor[_pid] && role[_pid] != LEADER && term[_pid] < TERMS ->
       term[_pid]++; votedFor[_pid] = _pid; role[_pid] = CANDIDATE }
  :: atomic { role[_pid] == CANDIDATE -> eitherPeer; content = position(logs[_pid]);
       send(VOTE_REQUEST, k, content); k = 0; content = 0 }
  :: atomic { role[_pid] == LEADER && size(logs[_pid]) < LEN ->
       logs[_pid] = logs[_pid] | (term[_pid] << (3 * size(logs[_pid]))); leaderLog[term[_pid]] = logs[_pid]; unsynced[_pid]++ }
  :: atomic { unsynced[_pid] > 0 -> sync(_pid) }
  :: atomic { role[_pid] == LEADER && logs[_pid] > 0 -> eitherPeer;
       if :: content = prefix(logs[_pid], 1) :: content = logs[_pid] fi;
       send(APPEND, k, content); k = 0; content = 0 }
  :: atomic { late.kind != 0 && late.to == _pid -> copy(sent, late); deliver(); transmit() }

  /* A crash with a sound disk. */
  :: atomic { mayRestart -> logs[_pid] = prefix(logs[_pid], size(logs[_pid]) - unsynced[_pid]); restart() }
#ifdef LAST_WORD
  /* An orderly stop. The loss of its disk may follow, as a further restart. */
#ifdef LAST_WORD_TO_BOTH
  :: atomic { mayRestart && pastFloor[_pid] -> leaveWord(1); leaveWord(2); restart() }
#else
  :: atomic { mayRestart && pastFloor[_pid] -> eitherPeer; leaveWord(k); k = 0; restart() }
#endif
  :: atomic { !open[_pid] && answered[_pid] == 0 && hasWord[word(1)] -> takeWord(1) }
  :: atomic { !open[_pid] && answered[_pid] == 0 && hasWord[word(2)] -> takeWord(2) }
#endif
  /* Any log that a node ever had is a prefix of some leader's. Term 0 gives the empty disk. */
  :: atomic { mayRestart && (lostDisk == NOBODY || lostDisk == _pid) ->
       do :: term[_pid] > 0 -> term[_pid]-- :: break od;
       select (k : 0 .. LEN);
       logs[_pid] = prefix(leaderLog[term[_pid]], k); votedFor[_pid] = NOBODY; lostDisk = _pid; k = 0;
       restart() }

  :: atomic { !open[_pid] && !(answered[_pid] & 1) -> ask(1) }
  :: atomic { !open[_pid] && !(answered[_pid] & 2) -> ask(2) }
  :: atomic { !open[_pid] && answered[_pid] == 3 ->
#ifndef NO_SPENT_VOTE
       term[_pid] = max(term[_pid], highestTerm[_pid]); votedFor[_pid] = _pid;
       /* To depose a leader, or by a leap. cold-start.pml has the conditions, and here any later term will do. */
       do :: term[_pid] < TERMS -> term[_pid]++ :: break od;
#endif
       open[_pid] = true; answered[_pid] = 0; highestTerm[_pid] = 0; latchFloor(_pid) }
#ifdef ONE_PEER
  :: atomic { !open[_pid] && agrees(other(_pid, 1)) -> ask(1); answered[_pid] = 3 }
  :: atomic { !open[_pid] && agrees(other(_pid, 2)) -> ask(2); answered[_pid] = 3 }
#endif
#ifndef NO_ASKING_AGAIN
  :: atomic { heardTooMuch(_pid, 1) -> heard[2 * _pid] = position(logs[other(_pid, 1)]); latchFloor(_pid) }
  :: atomic { heardTooMuch(_pid, 2) -> heard[2 * _pid + 1] = position(logs[other(_pid, 2)]); latchFloor(_pid) }
#endif
  :: atomic { stuck -> assert(!stuck) } /* ELECTABLE */
  od
}
