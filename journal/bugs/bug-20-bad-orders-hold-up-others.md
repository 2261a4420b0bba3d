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

## Kinds of order

Four cases stayed open, because the gate knew nothing of items or cards: a limit on one item that serves some of its calls, first attempts that fill the connections by hanging, 1,000 failures in a row, and
a healthy order that fails twice. Now each call has traits, and `Likeness` finds those that the last 32 calls in some trouble share. A call is like them only if it has all the frequent traits of
a quarter of them. Judging traits one by one would have condemned every order of a load that uses one test card.

| Trouble | Rule |
|---|---|
| Failures (`FailingKind`) | That kind's retries have their own share. Another kind's call goes as an extra probe, until one of those fails too. One answer ends the suspicion |
| 429s (`ThrottledKind`) | They lower a second rate, which only that kind must keep to. Unless they began at an open gate, it takes 32 in a row, with another kind served |
| No room (`Room`) | Calls unlike the oldest in flight get 5% more. Taking room from the suspects would have slowed a provider that is only slow |

Each lane has a second queue for suspects. A wrong guess ends with the first trouble of another kind, or the first answer to the suspected one. The tests of outages and of a fragile provider are unchanged.

**What failed.** At first the older of a lane's two heads always went first, so a sale that opened with 400 throttled orders never tried a newer one, and served none.

**Test.** The four cases of `GateLimitsTest`, and `LikenessTest`.

On one real node, with one card for all orders and one item in trouble, healthy orders took 0.3 s at worst beside that item's limit, 0.9 s after 1,500 failures in a row, and 3.1 s with two
failures of their own. Before, each case was over 25 s. One run each. The case of hanging calls ran only in the simulation.

**Cost.** Twice as many queues, whose rows have new prefixes. An outage whose orders share an item can draw up to four more probes from a node. Retries can take two shares.

**Not covered.** Orders in trouble that share no customer, card or item, as when one country's addresses fail, and more than three kinds at once. Captures, undos and look-ups name no card.
`GateLimitsTest` has the first as expected to fail.

**Why that test can't pass.** It has 75 calls a second that hang for 2 s, which take 150 connections, and there are 100. Nothing that a call has before it is sent sets the sound ones apart, so whichever a gate holds back, a quarter of them are sound. The only way
out is to cut calls short when connections are scarce. That was not built: the manual gives a provider all of `--call-timeout`, and a healthy one with a slow tail would have its calls put in doubt just when it is busiest.

Where one gate serves several regions, the region has since become a trait too. A country or a postal code could be one, which is left to try.
