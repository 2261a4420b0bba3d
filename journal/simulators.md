# How a simulator stores and serves its calls

A sale sends each provider about 50,000 calls a second, 60 million in all, with up to 75,000 in flight. Each needs a
ledger line that survives SIGKILL before it is answered, and a look at a key that is almost always new.

## Design

This is the first design. Its store and collector were [later replaced](simulators-at-a-sales-rate.md).

- **One loop decides.** A call's effect, its key and its line change in one task, so closing a key can't race with the call
  that it closes. The same classes run without threads on a `MemoryStore`.
- **A line is written once, when the call is decided.** So `answered_at` is when the answer was due, not when it left. A
  second record for each answer would double the writes. The price: a simulator that is itself overloaded makes the
  pipeline look slower than it is.
- **RocksDB holds everything that grows**: lines by number, already as JSON; keys; and each order's line numbers. That
  index is appended to with a merge, so a new order costs no read. Look-ups and a fault's `match` read the lines themselves.
- **Batches are written behind the loop**, to the log without fsync. Only the answer waits for them.

## Measurements

`Throughput`, in the module's tests, offers 50,000 calls a second over 12 HTTP/2 connections: an `authorize` (p50 2 s, p99
5 s), then its `capture` (0.7 s, 3 s). The simulator had a 2 GiB heap and was told of 4 processors, but was not pinned. The
machine, a virtual AMD EPYC with 32 cores, was shared with builds and other load tests. Rows differ in more than one thing
and ran once each, so they show a direction and no more.

| Version | Load average | Answered a second |
|---|---|---|
| HTTP and logic on one loop, skip-list memtables, full rate from a cold start | 8 to 15 | 22,000 to 37,000 after the first 10 s |
| HTTP on its own thread, hashed memtables, `keyMayExist` before a read | 13 to 23 | 27,000 to 48,000 after the first 20 s, and 503s |
| Parsing moved to the HTTP thread, one timer for each millisecond, a 30 s ramp | 15 | 42,000 to 45,000 |
| The same with ZGC | 15 | Fell to 10,000: its young-generation worker was the busiest thread |
| The same with G1, huge pages and no second run beside it | 13 | 47,000 to 53,000, with 78,000 to 98,000 in flight |
| Parsing on a thread of its own, G1 pause goal 100 ms instead of 15: seconds 30 to 70 | 19 to 26 | 49,000 to 50,000, no 503, 79,000 to 96,000 in flight, 3.7 cores |
| The rest of that run, to 390 s | 29 to 54 | 27,000 to 56,000; 2.3 million calls got 503 `overloaded` |

That last run took 16.6 million calls. RocksDB never stalled a write. Afterwards the live heap was 11 MB and the data
3.5 GB, or about 220 bytes a call. The ledger streamed at 390,000 lines a second, one order's lines took 9 ms meanwhile
(67 ms the first time), and a start after SIGKILL took 3.4 s with the same counts.

Not measured: a quiet machine, the full 60 million, and the warehouse after the first version.

## Wrong guesses

- That one loop would do, at under 20 µs a call. It took about 30, spread thinly over HTTP/2, RocksDB, hash maps and the
  timer heap. With seconds of latency a call's objects have probably left the CPU's cache each time that it is picked up.
- That moving HTTP away would be enough. The logic then filled its own core, and had to shed parsing and timers too.
- Overload feeds itself: more calls in flight mean more to copy in each collection. Hence the quick 503 once 50,000 calls
  wait for the loop or 300,000 are held.
