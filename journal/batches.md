# Batches of provider calls

## The problem

An order makes five calls, and writing them and reading their answers took about 13 of the loop's 100 µs at a high rate. [A profile](path-of-a-call.md) suggested that a batch might save 5.

## The options

| Option | What became of it |
|---|---|
| One answer for the whole batch | Not built. Authorizations take 400 ms in the median and 2 s at the p99, so nearly every order would wait for a slow one |
| JSON lines, with each call's headers and body as fields | Not built. The node would scan each answer twice, and the simulators take a call's fingerprint from its body's own bytes |
| Batches in the engine, above the gate and the watches | Not built. Each rule about doubt, limiters and health would have needed a second form |
| **Lines of text, below everything that judges a call** | **Chosen.** `BatchingClient` keeps all that `HttpClient` promises for each call of a batch, which `CallBatcher` [now writes](a-cold-core.md#changes-to-the-code), and `Batches` hands each line to the adapter's handler of single calls |

Calls share a batch only if their caller, position and time-out are the same, so a batch is one service's calls after one commit. The time-out runs from the first call's coming. Fewer than four go singly, so a small shop sends no batch at all.

A batch that is turned down says nothing of its calls. A proxy's 400 or 413 would otherwise have parked hundreds of sound orders, so only 401, 429 and 503 are passed on. Any trouble ends batching for 10 s.
The search for a limiter and the choice among a provider's addresses judge whole requests, and so go on seeing single calls whenever they matter. The simulated cluster has no sockets, and sends no batches.

## What it gained

[Lone nodes ran side by side](../experiments/side-by-side/README.md) on one core of a busy machine. These are µs an order on the loop, in the last spans of 10 s before any profiler ran.

| Orders a second, and so calls in a batch | Single | Batches |
|---|---|---|
| 870, about 9 | 177.1, 174.3, 167.4, 171.8 | 176.2, 175.5, 167.2, 172.7 |
| 1,290, about 13 | 175.8, 159.0, 157.1, 140.7 | 172.1, 157.7, 155.4, 140.5 |

**So batches gained about 1% at best, and not the 5 µs that we expected.** They do not pay for the dispatch. A profile of the second run showed why.
Encoding and decoding heads fell by about 6 µs. Writing and reading lines took about 3.6, since HPACK had already reduced a repeated head to a few bytes.
The rest of a call's cost is its JSON and the first touches of its order, which a batch leaves as they are.

Another 1.6 µs went to a surprise. All lines of a batch have the `Date` on which it began, so dates no longer came in order, and the provider's clock parsed one for each answer that it watched. It now remembers recent dates. That was not timed again.

They stay because they cost nothing, replace an object of 112 bytes for each call in flight with one for each batch, and spare an adapter nine requests in ten. The library still gives each call its own transactions, so its database gains nothing yet.
