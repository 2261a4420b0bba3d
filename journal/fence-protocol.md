# Fences on the wire: the simulators, the nodes' client and the commands

Release 0.3.0 could not tell a restore from a power cut. With every folder put back from a copy, 200 repeated keys were charged twice. The
cure is that providers keep a fence and a position for each caller ([the protocol](../docs/providers.md#fences)). This entry is about both ends of that protocol, and what an operator sees of it.

## Where a simulator stores a position

The rule is that a call's fence is checked and its position stored in one step, before it acts. A simulated call acts up to seconds after it arrives.

| Option | For | Against |
|---|---|---|
| Write a row at arrival, as a real adapter does | The plain reading of the rule | A second write for each call, with its own copy of the order, key, amount and digest. Look-ups need it by order too, which is a third |
| Note it in memory at arrival, and write it in the batch that has its effect and its ledger line | One index entry that points at the line | Lists and look-ups must merge the calls in memory with those on disk |
| No index, and scan the ledger from a checkpoint | Nothing for each call | Each of 24 callers scans everybody's lines, on the loop |

I chose the second, and built only that. A SIGKILL between arrival and effect loses the position together with the call, which is the same as the call never arriving.
The position counts toward `highest` from the arrival, so a fence can't slip in under a call that is still running. A call stays in memory until its line is
*written*. If it left when it was decided, a list could find it in neither place.

### What it costs

`Throughput` at 15,000 calls a second with the latencies of `flash`, the simulator on two cores, and its CPU over 29 s. The machine was shared, at a load average of 27 to 50.

| Simulator | µs a call, in each run |
|---|---|
| 0.3.0, calls without the headers | 60.0, 63.6, 63.7, 61.6, 62.6 |
| With fences, a caller's row written with every call | 74.5, 79.4 |
| With fences, that row written only when `highest` has risen | 81.5, 78.6, 75.9 |

So fences cost about a quarter more. I guessed that the caller's row was the cause, since it is JSON. It was not: the change gained nothing that these runs can show. By thread, in the last pair of runs:

| Thread | 0.3.0 | With fences |
|---|---|---|
| The loop that decides, which is the busiest | 19.5 | 21.2 |
| The ledger's writer | 13.1 | 19.0 |
| RocksDB's flushes | 10.9 | 15.9 |
| HTTP and parsing | 14.1 | 14.8 |

The cost is in the bytes: an index key of about 130, and about 110 more in each line. It falls on threads that had room, so I left it. Numbering the callers would shorten both. A full sale's rate was not measured.

## Calls without a position

Adapters are upgraded before nodes, so they must serve such calls at first. They must stop at some time, or a late request of the old release could execute behind a recovery.
Stopping for each caller can't work, since such a call names none. So the first fence of any caller ends them. They get 400 and not 412: a 412 without a fence
means that the adapter has lost data, and a proxy that strips headers should not raise that alarm.

## What a node believes

A 412 closes a shard, and a 200 lets calls go. A proxy can give either. So a 412 counts only with a `fence` field, and a 200 only if it repeats the fence that was sent.
Anything else is a failed request, and is tried again.

`Position` changes with every commit. In HPACK's table it would evict the fields that do repeat, so it is sent as a literal. The two headers are encoded once for each run of calls from one origin.

A field of the wrong JSON type used to count as absent if it was a list or an object, and as text if it was `false`. Making such an answer unreadable would leave booked goods in doubt for the sake of a label.
So a `tracking_number` is left out and named in the log, and a field that decides something fails the answer by name.

## A new address

The check of a new address made up an order at the old one if it knew of no answered call. That call would now need a fence. The old address's fences serve instead, since each has 64 random bits.
I kept the sampled call as the first choice. It works when the old address is dead, and it tells the records from a copy that is minutes old, which a fence that lasts for months does not.

A region used to count as called at its first POST. A request for a fence is a POST, and goes out before any order, so a mistyped port that reached another server could never have been corrected. It now counts at its first call, which waits for a fence.

## The commands

- **`/readyz` stays 200 beside a closed shard**, and names it. With 503 a load balancer would drop every node after a restore, and `recover` could reach none. Only a leader knows that its shard is closed, so the answer would also move with each election.
- **`recover` always asks every shard**, also if `status` shows none closed. An idle shard doesn't know that an adapter has lost its fence. If none is closed and a provider is silent, it says so after 5 s and exits with 0.
- **It gives up after 60 s without progress.** The nodes go on, so that loses nothing, and a script doesn't hang on a provider that is down.
- **A shard keeps the findings of its last recovery.** The first version showed those as progress while a second recovery was still checking, which I saw only on real processes. The sums now take only shards that this run opened.
- **`restore` locks every folder before it marks any**, since one mark closes every shard. Its refusal of a running node was first a stack trace, as `StorageFailure` is an `Error`.

`RecoveryIT` has both cases on real processes. After a restore, with and without `restore`, 200 repeated keys get their own orders back and nothing is authorized twice. After a power cut with both providers down,
100 stuck orders read as they did, and are replayed with no look-up at all.

By hand, a cluster of 0.3.0 was killed, copied, upgraded and given 2,000 more orders of `flash`. With the copy put back, `recover` found 7,379 calls and all 2,000 orders. `verify` then failed one promise, P1, because those orders come back without their baskets.
A second copy that was started beside a cluster under load closed, asked for `--take-over`, and with it closed the first.

## The model

[fence.pml](../tests/models/fence.pml) has one shard and one client key. `tests/models/check.sh fence` took 3 minutes on one core.

| Bounds | States | Result |
|---|---|---|
| Any one fault, a failover and two recoveries | 1,012,911 | Holds |
| Any two faults but a second cluster | 9,261,394 | Holds |
| Any two faults, no failover and one recovery | 6,773,537 | Holds |
| Each of 23 rules taken out | | Fails |
| Each of five promises that the design doesn't make | | Fails |

A fault is a power cut, a rollback with or without `restore`, a second cluster, or an adapter that loses its rows. The design that lost, [recovery by claims](../experiments/recovery-by-claims/README.md), needed no change to adapters,
but put made-up orders into every ledger and let an old cluster's calls through.
