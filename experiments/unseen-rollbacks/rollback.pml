/*
 * Three designs against a rollback that comes with no cold start. One group calls one adapter, and one client key must be charged at most once.
 * The fault is -DMEMORY, which resumes the group from a snapshot, or -DADAPTER, which restores the adapter's database.
 * The design is -DASKING_FIRST, -DTWO_POSITIONS or -DCHAIN. In each of them the adapter also executes a key only once while it has that key's row.
 */
#define ENTRIES 3
#define BIT(n) (1 << (n))

/* The phases of the key's order. */
#define UNKNOWN 0
#define COMMITTED 1
#define IN_DOUBT 2
#define CHARGED 3

/* The kinds of call. The first is for some other order. */
#define OTHER 1
#define CHARGE 2
#define LOOKUP 3

/* An entry has an index, which two histories can share, and a hash, which they can't. An order's key is the hash of its entry. */
typedef Group { byte index, hash, history = 1, sentIndex, sentHash, answeredIndex, phase, key; bool asked, closed }
typedef Adapter { byte index, hash, executed, blocked }
typedef Call { byte kind, key, index, hash, sentIndex, sentHash, answeredIndex }

/* The second of each is the copy. The third is blank, and wipes a copy that has been used, which saves states. */
Group g[3];
Adapter a[3];
Call m[2];
byte entries, charges;
bool copied, rolledBack;

#define G g[0]
#define A a[0]
#define M m[k]

#if defined(TWO_POSITIONS)
#define ACCEPTS(c) (A.index <= c.sentIndex && A.index >= c.answeredIndex)
#elif defined(CHAIN)
#define ACCEPTS(c) ((A.hash == c.sentHash || A.hash == c.hash) && A.index >= c.answeredIndex)
#else
#define ACCEPTS(c) true
#endif
#define AGREE ((G.history & BIT(A.hash)) && A.index >= G.answeredIndex)
#ifdef ASKING_FIRST
#define MAY_SEND (!G.closed && G.asked)
#else
#define MAY_SEND (!G.closed)
#endif

inline copy(to, from) {
#ifdef MEMORY
  g[to].index = g[from].index; g[to].hash = g[from].hash; g[to].history = g[from].history; g[to].phase = g[from].phase; g[to].key = g[from].key;
  g[to].sentIndex = g[from].sentIndex; g[to].sentHash = g[from].sentHash; g[to].answeredIndex = g[from].answeredIndex; g[to].asked = g[from].asked
#else
  a[to].index = a[from].index; a[to].hash = a[from].hash; a[to].executed = a[from].executed; a[to].blocked = a[from].blocked
#endif
}

inline write() { entries++; G.index++; G.hash = entries; G.history = G.history | BIT(entries) }
inline compare() { if :: AGREE :: else -> assert(rolledBack); G.closed = true fi }
inline drop(k) { M.kind = 0; M.key = 0; M.index = 0; M.hash = 0; M.sentIndex = 0; M.sentHash = 0; M.answeredIndex = 0 }

inline send(k, what) {
  M.kind = what; M.key = G.key; M.index = G.index; M.hash = G.hash;
  M.sentIndex = G.sentIndex; M.sentHash = G.sentHash; M.answeredIndex = G.answeredIndex;
  G.sentIndex = G.index; G.sentHash = G.hash; G.asked = false
}

inline serve(k, answered) {
  if
  :: ACCEPTS(M) ->
    if :: M.index >= A.index -> A.index = M.index; A.hash = M.hash :: else fi;
    if
    :: M.kind == CHARGE && !((A.executed | A.blocked) & BIT(M.key)) -> A.executed = A.executed | BIT(M.key); charges++; assert(charges == 1)
    :: M.kind == LOOKUP -> A.blocked = A.blocked | BIT(M.key)
    :: else
    fi;
    if :: answered && M.index > G.answeredIndex -> G.answeredIndex = M.index :: else fi;
    if :: answered && M.kind != OTHER && G.phase == IN_DOUBT && M.key == G.key -> G.phase = (A.executed & BIT(M.key) -> CHARGED : UNKNOWN) :: else fi
  :: else -> if :: answered -> compare(); G.sentHash = A.hash :: else fi
  fi;
  drop(k)
}

inline connection(k) {
  if
  :: d_step { !M.kind && MAY_SEND -> send(k, OTHER) }
  :: d_step { !M.kind && MAY_SEND && G.phase == COMMITTED -> G.phase = IN_DOUBT; send(k, CHARGE) }
  :: d_step { !M.kind && MAY_SEND && G.phase == IN_DOUBT -> send(k, LOOKUP) }
  :: d_step { M.kind -> drop(k) }
  :: d_step { M.kind -> serve(k, false) }
  :: d_step { M.kind -> serve(k, true) }
  fi
}

active proctype world() {
  do
  :: d_step { entries < ENTRIES -> write() }
  :: d_step { entries < ENTRIES && G.phase == UNKNOWN -> write(); G.phase = COMMITTED; G.key = G.hash }
#ifdef ASKING_FIRST
  :: d_step { !G.asked -> compare(); G.asked = true }
#endif
  :: connection(0)
  :: connection(1)
#if defined(MEMORY) || defined(ADAPTER)
  :: d_step { !copied -> copied = true; copy(1, 0) }
  :: d_step { copied && !rolledBack -> rolledBack = true; copy(0, 1); copy(1, 2) }
#endif
  od
}
