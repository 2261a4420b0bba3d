# The healthy path of a provider call

## The problem

An order makes four calls. In a profile of `flash` at 6,250 orders/s, at a33903a9, they took 30 of the loop's 152 µs an order, not counting the rules.

| Part | µs an order |
|---|---|
| Writing requests, reading verdicts, and the wrappers around the client | 12.5 |
| The HTTP/2 client | 8.2 |
| Dispatcher and attempt | 6.3 |
| Gate | 2.7 |

No method had more than 1 µs of its own, and readings of the clock were spread over a dozen of them. A call in flight held 11 objects in these layers.

The floor is low. The four requests are about 1,100 bytes to copy. An answer must fetch at least its call, its order and that order's state from memory, so twelve misses an order. That is 2 to 3 µs, and the write to the socket about 2 more.

## How we measured

Whole runs differ by more than any of these changes. So `experiments/provider-calls/run` drives the real gate, clients and sockets with a node's share of the sale, and several builds take turns on one core, tick by tick. Two like builds differed by 0.5%.
The same build took from 14 to 27 µs as the machine's other load changed, so only differences within one run mean anything.

## What each change gained

| Change | µs an order | Also |
|---|---|---|
| Gate: calls that leave together share the outage detector's watch, and the room lists calls only once it is filling | 0.7 | One object a call, not two. The watch now begins when the call leaves, which removed the special case for slow commits |
| Our own HPACK encoder, which indexes the path, the position and the names of varying fields | None | 1,122 bytes sent for four calls, not 1,510 |
| A client's call is its own stream, deadline link and answer. Keys, ids and times are written as bytes, and the clock is read once for a batch. These were timed together | 2.7 | 2,250 bytes less garbage |
| A verdict's usual words are recognized by their bytes, and the provider's `Date` is read from one answer in 5 ms | 0.7 of 14 | 500 bytes less garbage |
| Dispatcher: a healthy store looks at no queue, an entry's calls leave in one task, and a healthy task shares one empty `CallTrouble` | 0.5, in the engine's benchmark | `WaitingCalls` now has the queues |
| A batch of calls fetches its orders' keys and baskets side by side | 1.1, between whole nodes | |
| An answer fetches its watch only if no later call has been answered | 0.4 | |

In one run the benchmark's path went from 27.2 to 22.8 µs, and from 8,317 bytes of garbage to 4,852. A call in flight holds six objects: task, attempt, permit, two callbacks and the stream.
That is far from the floor. What is left is as flat as before, and much of it is the first touch of an object or of code.

HPACK's table drops its oldest entries first, so the encoder needs no copy of it: two running totals say whether an entry is still there. Netty's encoder could not index the position cheaply, since each new entry emptied our cache in front of it.

## What failed, or was not built

- **One record for the whole call.** We expected layers to be the cost. With the three wrappers around the client taken out altogether, the path gained 0.75 µs, and merging them would gain less. Task and attempt are allocated side by side, and being two is what makes a late answer to a recalled attempt harmless. So they stay apart.
- **Fetching the answered streams side by side** before their frames are read gained 0.2 and 0.4 µs in the benchmark, and 0.7 ± 0.7 between whole nodes. It needs a second pass over the frames. It is `prefetch-answers.patch`.
- **Fewer packets.** By the code, calls to one region already share a write in each flush, and the windows are so wide that control frames are rare. Holding calls for a second tick would add up to a period to each step.

## What the review proposed to delete

We switched each off, and ran its tests.

| Mechanism | Without it |
|---|---|
| The gate's traits and kinds | Four of `GateLimitsTest` fail, and one of `BadOrdersOnShortDiskTest` |
| `LimiterWatch` | `ProxyRefusalTest.moreThanHalfOfALimitersRateIsUsedIfItAnswers503` fails |
| `LaterSteps` and `Scouting` | `FullDiskTest.theBacklogFinishesOnAShortDiskIfTheWarehouseIsDownForManyRetryBudgets` fails |
| `VerdictHandover` and `InheritedVerdicts` | `HandOverTest.aLeaderThatStaysAlivePassesOnItsAnswers` fails |

All stay. An adapter could not replace the first two by saying whose fault a refusal is: a call that hangs says nothing, and a proxy's 503 never reaches the adapter.
