# Bugs 20, 21 and 32: the gate took a few orders' trouble for the provider's

**Found by** independent model testers of the saga and of the connectors. Another found that the first fix failed when a sale opens with the throttled orders.

| How it showed | Cause | Fix |
|---|---|---|
| When a sale's one item failed, other orders stuck without a call. Healthy voids waited behind hanging ones | Sixteen failures in a row were an outage | The gate asks the health check, and forgives the run while it passes |
| One order's 429s blocked its shard, and 24 the cluster | It kept the head of its queue, and each 429 cut the rate | It stands aside. If throttled calls are never served while later ones are, their 429s are the orders' own failures |
| A healthy order's retry waited 26 s | All retries shared one queue and one share | A first retry has a lane of its own, as replays have |
| A healthy provider of 2.5 s was down at 700 orders/s | Calls waited for a connection with their time-out running | No permit is given beyond what the connections carry |
| One hanging look-up stopped a bulk replay | The job's cursor waited at it | A second cursor goes round the later letters. Failed look-ups rest, and take another lane |
| One 503 sent calls to a dead address | Both addresses were avoided alike | One that answers ranks above one that doesn't |
| One region's trouble shut the others' gate (read, not run) | A node had one gate for a provider | It has one for each region |

**Why two kinds of evidence.** Failures alone can't tell an outage from a sale of 99% bad orders, so the provider must be asked. A health check can be wrong, so it is
believed for 1,000 new orders. It says nothing of 429s, since a provider that is full passes it. There the evidence is that a full provider turns calls down at random.

**What failed.**

- A 429 comes back long before a verdict, so at the start of a real overload old answers look like others being served. Only calls that left after the last strike count.
- The rate fell faster than the evidence came: 24 throttled orders delayed the rest by 8 s. Until a throttled call has been served, the usual traffic now goes on. That left 0.9 s.
- That floor needed some order to have been served, so a sale that opened with 30 throttled orders stalled for 85 s. Now the floor holds for the first 10 s anyway, and every other first attempt is the newest.
- The model's provider collapsed once, because the model retried a throttled call at once and so reached eight 429s in 40 ms. It now waits as the dispatcher does.
- My first test of the hot item, with 5% of healthy orders and no latency, passed on the old code. It has 1% now.

**Test.** `BadOrdersTest`, whose cases fail on the old code but for the one that guards against a wrong health check; `RegionGatesTest`; `ConnectionPoolTest`. The tests of outages and of a fragile
provider have the same assertions. Of the model's seeds 2 to 9, three had a failing case before and one after.

**Cost.** A failing order makes two calls at once. Replays go last. Over HTTP/1.1 the slow provider settled 323 to 352 orders a second, where its connections could carry about 410.

**Still open**, each with a test in `GateLimitsTest`: a limit on one item that serves some of its calls, first attempts that fill the connections by hanging, 1,000 failures in a row, and
a healthy order that fails twice. The gate knows nothing of items or cards. Grouping orders by those might mend the first three.
