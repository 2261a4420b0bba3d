/*
 * Raft on three nodes, where two processes claim node 0, behind the rule in StartGate.java and Epochs.java.
 *
 * Checked in every state:
 *   KEPT     no leader lacks an entry that was committed in an earlier term
 *   ELECTED  no term has two leaders
 *
 * The second process starts at any time, on a copy of the first one's disk or on an empty one. Any process may take no step
 * for any time, which covers one that is frozen, stopped or cut off from some of its peers. Nodes 1 and 2 restart, and one
 * may lose its epochs with its disk while no process is half way through its gate. Questions and answers of an earlier epoch
 * may still arrive, and one vote or acknowledgement at a time may stay in the network, to arrive at any later time and often.
 *
 * What is abstracted: each step is durable at once. A leader writes one entry, so a log is a set of terms, and the greater
 * number is the better log. Nodes 1 and 2 keep their logs and pass their own gates in one step, since start-gate.pml has
 * the rest. Members don't change.
 *
 * Each -DNO_... takes out one part of the rule. check.sh shows that each part is needed. -DLAST_WORD adds the rule of that name in
 * start-gate.pml, which StartGate.java does not have.
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef EPOCHS
#define EPOCHS 4
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

/* Processes 1 and 2 are those nodes. The first process of node 0 has even epochs and the second odd ones, so none are equal. */
#define FIRST 0
#define SECOND 3
#define NOBODY 4
#define isTwin(x) ((x) == FIRST || (x) == SECOND)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define only(t) (1 << (t))
#define epochAbove(x, e) ((e) + 1 + ((e) + 1 + (x)) % 2)

mtype = { FOLLOWER, CANDIDATE, LEADER, ASK, ANSWER, VOTE_REQUEST, VOTE, APPEND, APPENDED };
mtype role[4];
byte term[4], logs[4], floor[4], answered[4], highestTerm[4], epoch[4];
bool voted[4], open[4];

/* At nodes 1 and 2: the latest epoch of node 0, the process that holds their ticket, and the one whose ticket they hold. */
byte admitted[3], hears[3], heardBy[3];

#ifdef LAST_WORD
/* The peer that has node 0's last word, or 0. */
byte wordAt, wordTerm, wordLog;
#define dropWord() wordAt = 0; wordTerm = 0; wordLog = 0
#endif

typedef Message { mtype kind; byte from; byte to; byte number; byte body }
Message late, sent;

/* History, which no node can read. */
byte leaderLog[TERMS + 1], committed, restarts;
bool hasSecond;
byte a, b;
hidden byte i, reply;

#define copy(m, n) m.kind = n.kind; m.from = n.from; m.to = n.to; m.number = n.number; m.body = n.body
#define clear(m) m.kind = 0; m.from = 0; m.to = 0; m.number = 0; m.body = 0
#define isRaft(m) (m.kind != ASK && m.kind != ANSWER)

/* A new ticket cancels the last, and with it any Raft message that shows that one. */
inline giveTicket(x) {
  if :: hears[sent.to] != x && late.to == sent.to && isTwin(late.from) -> clear(late) :: else fi;
  hears[sent.to] = x
}

inline admit() {
  if :: sent.number > admitted[sent.to] -> admitted[sent.to] = sent.number; giveTicket(NOBODY); heardBy[sent.to] = NOBODY :: else fi
}

/* It forgets the tickets that it gave and held. */
inline closeGate(x, e) {
  epoch[x] = e; role[x] = FOLLOWER; open[x] = false; answered[x] = 0; highestTerm[x] = 0; floor[x] = 0;
  for (i : 1 .. 2) {
    if :: hears[i] == x -> hears[i] = NOBODY :: else fi;
    if :: heardBy[i] == x -> heardBy[i] = NOBODY :: else fi
  }
  if :: late.to == x -> clear(late) :: else fi
}

#if defined(NO_EPOCHS)
#define refusesAsk false
#elif defined(NO_ORDER)
/* The peer remembers whom it admitted last, and refuses only another process whose gate is open. */
#define refusesAsk (sent.number != admitted[sent.to] && open[sent.from])
#else
#define refusesAsk (sent.number < admitted[sent.to])
#endif
#if defined(NO_EPOCHS) || defined(NO_EPOCH_IN_ANSWER)
#define refusesAnswer false
#else
#define refusesAnswer (sent.number < admitted[sent.to])
#endif
#define isCurrent (sent.number == epoch[sent.from])

inline handleAsk() {
  if
  :: refusesAsk
  :: else ->
       admit(); admitted[sent.to] = sent.number;
       i = (isCurrent -> sent.from : NOBODY); giveTicket(i);
       if
       :: isCurrent && !open[sent.from] ->
            answered[sent.from] = answered[sent.from] | sent.to;
            highestTerm[sent.from] = max(highestTerm[sent.from], term[sent.to]);
            floor[sent.from] = max(floor[sent.from], logs[sent.to])
       :: else
       fi;
#ifdef LAST_WORD
       if
       :: wordAt == sent.to && isCurrent && !open[sent.from] ->
            answered[sent.from] = 3;
            highestTerm[sent.from] = max(highestTerm[sent.from], wordTerm);
            floor[sent.from] = max(floor[sent.from], wordLog);
            dropWord()
       :: else -> if :: wordAt == sent.to -> dropWord() :: else fi
       fi
#endif
  fi
}

inline handleAnswer() {
  if
  :: refusesAnswer
  :: else -> admit(); heardBy[sent.to] = (isCurrent -> sent.from : NOBODY)
  fi
}

inline lead(x) {
#ifndef ONLY_KEPT
  assert(leaderLog[term[x]] == 0); /* ELECTED */
#endif
  assert((committed & (only(term[x]) - 1) & ~logs[x]) == 0); /* KEPT */
  role[x] = LEADER; logs[x] = logs[x] | only(term[x]); leaderLog[term[x]] = logs[x]
}

inline commit(x) {
  for (i : term[x] + 1 .. TERMS) { assert(leaderLog[i] == 0 || (logs[x] & ~leaderLog[i]) == 0) } /* KEPT */
  committed = committed | logs[x]
}

inline handleRaft(x) {
  if :: sent.number > term[x] -> term[x] = sent.number; voted[x] = false; role[x] = FOLLOWER :: else fi;
  if
  :: sent.number == term[x] && sent.kind == VOTE_REQUEST && !voted[x] && sent.body >= max(logs[x], floor[x]) ->
       voted[x] = true; reply = VOTE
  :: sent.number == term[x] && sent.kind == VOTE && role[x] == CANDIDATE -> lead(x)
  :: sent.number == term[x] && sent.kind == APPEND ->
       role[x] = FOLLOWER; logs[x] = sent.body; floor[x] = (logs[x] >= floor[x] -> 0 : floor[x]); reply = APPENDED
  :: sent.number == term[x] && sent.kind == APPENDED && role[x] == LEADER -> commit(x)
  :: else
  fi
}

/* What a peer sends to node 0 is heard only by the process whose ticket it shows, whichever process it is a reply to. */
#define addressee(from, to) (isTwin(to) -> heardBy[from] : (to))
#define holdsTicket(from, to) (!isTwin(from) || hears[to] == (from))

/* Handles `sent`, and leaves the reply there if there is one. */
inline handle() {
  reply = 0;
  if
  :: sent.kind == ASK -> handleAsk()
  :: sent.kind == ANSWER -> handleAnswer()
  :: isRaft(sent) && open[sent.to] -> handleRaft(sent.to)
  :: else
  fi;
  if
  :: reply != 0 && addressee(sent.to, sent.from) != NOBODY && holdsTicket(sent.to, sent.from) ->
       i = addressee(sent.to, sent.from); sent.from = sent.to; sent.to = i; sent.kind = reply; sent.body = 0
  :: else -> clear(sent)
  fi
}

/* A late request is the same as one that is sent later, and the two peers' own traffic is in start-gate.pml. */
#define mayBeLate ((sent.kind == VOTE || sent.kind == APPENDED) && (isTwin(sent.from) || isTwin(sent.to)) && late.kind == 0)

inline transmit() {
  do
  :: sent.kind != 0 -> d_step { handle() }
  :: mayBeLate -> copy(late, sent); break
  :: break
  od;
  clear(sent);
  if :: late.number < term[late.to] -> clear(late) :: else fi
}

inline send(messageKind, messageNumber, messageBody) {
  sent.kind = messageKind; sent.from = a; sent.to = b; sent.number = messageNumber; sent.body = messageBody; transmit()
}

inline anyPeer() {
  if
  :: a != 1 -> b = 1
  :: a != 2 -> b = 2
  :: !isTwin(a) && heardBy[a] != NOBODY -> b = heardBy[a]
  fi
}

inline restartPeer() {
  restarts++; role[a] = FOLLOWER; voted[a] = true; hears[a] = NOBODY; heardBy[a] = NOBODY;
  if :: late.to == a -> clear(late) :: else fi;
#ifdef LAST_WORD
  if :: wordAt == a -> dropWord() :: else fi;
#endif
#ifdef NO_DISK
  admitted[a] = 0;
#endif
#ifndef NO_PASSING_ON
  admitted[a] = max(admitted[a], admitted[3 - a])
#endif
}

/* The peers are alike, so let the first to restart be node 1. */
#define mayRestart (hasSecond && restarts < RESTARTS && (a == 1 || (a == 2 && restarts > 0)))
#define isBetweenAnswers(x) (!open[x] && answered[x] != 0)

active proctype group() {
  d_step {
    for (a : 0 .. 3) { role[a] = FOLLOWER; open[a] = a != SECOND; voted[a] = true }
    epoch[FIRST] = 2;
    for (a : 1 .. 2) { admitted[a] = 2; hears[a] = FIRST; heardBy[a] = FIRST }
    a = 0
  }
  do
  :: atomic {
    if :: a = FIRST :: a = 1 :: a = 2 :: hasSecond -> a = SECOND fi;
    if
    :: open[a] && floor[a] <= logs[a] && term[a] < TERMS -> term[a]++; voted[a] = true; role[a] = CANDIDATE
    :: role[a] != FOLLOWER -> anyPeer();
         if
         :: holdsTicket(a, b) -> send((role[a] == LEADER -> APPEND : VOTE_REQUEST), term[a], logs[a])
         :: else
         fi
    :: a == 1 && late.kind != 0 -> copy(sent, late); transmit()

    :: a == FIRST && !hasSecond -> hasSecond = true;
         epoch[SECOND] = epochAbove(SECOND, epoch[FIRST]);
         if :: term[SECOND] = term[FIRST]; logs[SECOND] = logs[FIRST] :: true fi
    :: isTwin(a) && hasSecond -> anyPeer();
         if :: sent.kind = ASK :: sent.kind = ANSWER fi;
         /* It may be a late one, of the process's last epoch. */
         if :: sent.number = epoch[a] :: epoch[a] > 3 -> sent.number = epoch[a] - 2 fi;
         d_step { sent.from = a; sent.to = b; handle() }
    :: isTwin(a) && !open[a] && answered[a] == 3 ->
         open[a] = true; term[a] = max(term[a], highestTerm[a]); voted[a] = true; answered[a] = 0; highestTerm[a] = 0;
         floor[a] = (logs[a] >= floor[a] -> 0 : floor[a])
#ifndef NO_EPOCHS
    /* A peer tells it that it is superseded. */
    :: isTwin(a) -> anyPeer();
         d_step {
           if
           :: admitted[b] > epoch[a] && epochAbove(a, admitted[b]) <= EPOCHS -> closeGate(a, epochAbove(a, admitted[b]))
           :: else
           fi
         }
#endif
#ifdef LAST_WORD
    /* An orderly stop, and a start on the same disk. */
    :: isTwin(a) && open[a] && floor[a] == 0 && epoch[a] + 2 <= EPOCHS -> anyPeer();
         d_step {
           if
           :: holdsTicket(a, b) -> wordAt = b; wordTerm = term[a]; wordLog = logs[a]; closeGate(a, epoch[a] + 2)
           :: else
           fi
         }
#endif

    :: mayRestart -> d_step { restartPeer() }
    :: mayRestart && !isBetweenAnswers(FIRST) && !isBetweenAnswers(SECOND) ->
         d_step { admitted[a] = 0; restartPeer() }
    :: true
    fi;
    a = 0; b = 0
  }
  od
}
