# The gate

After 90 s without payment at 25,000 orders/s, 2.25 million orders wait, and the provider returns with a capacity that
nobody states. Each node must decide alone when to call.

Every figure here comes from the discrete-event model beside the gate's tests (`Model`, `ModelProvider`; pick a seed with
`-Dgate.seed=N`), swept over more settings than the tests keep. None comes from a running cluster. The model's provider
collapses for 20 s after three seconds in a row of 1.5 times its capacity.

## Back-off alone

12 nodes, 25,000 orders/s, refused for 90 s, then a capacity of 75,000 calls/s. Back-off is 1 s doubling to 60 s, jittered.

| | Calls in the outage | Worst 3 s of the first 10 s back | Collapses in 120 s | Capacity used, 10 to 120 s | Backlog |
|---|---|---|---|---|---|
| Back-off alone | 13,647,539 | 3.34 times the capacity | 6 | 14% | 4.8 million at 120 s |
| The gate | 10,480 | 1.19 times | 0 | 100% | gone at 167 s |

## Noticing an outage

A budget of 1% of 90 s is 0.9 s of orders, and each order makes two calls, so the 10 s timeout is useless. The rule is: 16
calls in a row are older than the lower quartile of the latency, and no later call is answered. Refusals count as silence,
because they come back sooner than answers, and a count of consecutive failures would mistake some failing orders for all.

| How the quartile is learned | Calls in the outage: 3 nodes, 25,000/s, refusing |
|---|---|
| From every answer | 2.17%. Once an outage starts only slow answers are left, so the estimate ran ahead of the silence |
| From the first answer in each 10 ms | 1.19%. In a batch, the first answer is the oldest |
| The same, with a gentler step after a false alarm | 1.19%. A wrong guess at the cause |
| **From the first permit in each 10 ms** | 0.41% |

The worst of five seeds, refusing or hanging. Times are for the last node's `authorize`.

| Nodes | Orders/s | Calls, % of orders | Down after | Up after |
|---|---|---|---|---|
| 3 | 25,000 | 0.43 | 3.3 s | 2.1 s |
| 12 | 25,000 | 0.47 | 3.3 s | 2.6 s |
| 3 | 3,000 | 0.54 | 3.3 s | 1.8 s |
| 12 | 3,000 | 0.96 | 3.5 s | 2.5 s |
| 3 | 300 | **1.83** | 3.9 s | 2.1 s |
| 12 | 300 | **5.43** | 5.8 s | 2.6 s |

The last two miss 1%. Twelve nodes that each probe every 2 s already make 2% of 300 orders/s. The gate keeps the quick
return and pays under a probe a second for each node, which the provider's operations share. "Up after" was 3.5 s until any
answered probe hurried the others: `void`, with too few calls to count as down, had been taking the good news and keeping
it. The test's check at 2 s was widened to any operation during that search, and put back after it.

## Finding the capacity

24 returns: 3 and 12 nodes; 300, 3,000 and 25,000 orders/s; capacities of 0.3, 1, 2.5 and 6 times that; a token bucket of a
quarter second. "Used" is the worst run from 10 to 30 s after the return. "Share" is the slowest node's part of an even
share in that time. A is what the provider accepted from the node in the last second.

| Law | Collapses | Used | Offered, mean | Share, mean | Share, worst |
|---|---|---|---|---|---|
| AIMD: times 0.7 on a 429, plus 50/s each second | **2** | 15% | 1.14 | 0.77 | 0.33 |
| 1.1 A | 0 | 100% | 1.11 | 0.46 | 0.06 |
| A(1 + h), h = 0.26 - 0.022 ln A, at most 0.21 | 0 | 100% | 1.12 | 0.60 | 0.08 |
| The same, times the error in the loss | 0 | 100% | 1.12 | 0.66 | 0.04 |
| The same, times its square | 0 | 100% | 1.12 | 0.63 | 0.03 |
| h = 0.38 - 0.034 ln A, at most 0.28 | 0 | 100% | 1.16 | 0.63 | 0.04 |
| h = 0.5 A^-0.22 | 0 | 100% | 1.14 | 0.65 | 0.19 |
| 1 + A(1 + h), h = 0.26 - 0.022 ln A, at most 0.21 | 0 | 99% | 1.13 | 0.62 | 0.21 |
| 1 + A(1 + h), h = 0.32 - 0.028 ln A, at most 0.23 | 0 | 100% | 1.15 | 0.68 | 0.27 |
| 0.6 + A(1 + h), that h at most 0.26 | **1** | 30% | 1.34 | 0.58 | 0.02 |
| 0.6 + A(1 + h), that h at most 0.2 | 0 | 100% | 1.15 | 0.56 | 0.13 |
| **The same, restarting from 25/s rather than 50/s, with the probe fix above** | 0 | 100% | 1.15 | 0.66 | 0.12 |

- AIMD is the fairest, but its step has a unit, and no step suits both 8 and 50,000 calls a second. Only this one was tried.
- The two laws with more gain used only 81% and 85% of a provider that counts by the calendar second. The chosen one uses
  96% there, and 100% of a one-second bucket, with no collapse in either's 24 runs.
- Adding 1 is fairer than adding 0.6, but collapsed a provider with 3 calls a second for each of 1, 3 or 12 nodes.
- Fairness first looked worse (mean 0.41), and no law of this family moved it. Much of that was the model, which ran a millisecond's
  events in a fixed order, so that one node always won the last token. It shows that shares are sensitive to a bias in
  who gets the 429s.

## Partial trouble

With 1%, 30% or 50% of orders failing, or 30% or 50% of calls at random, no circuit went down, and no first attempt waited
over 206 ms, but for the second limit below. A provider that became five times slower held first attempts for up to 1.6 s
while that was learned. One that flaps every 2 s held them for up to 4.6 s, and every 5 s for up to 8 s.

A permit and its finish take about 60 ns together, without the clock, in a plain loop on a busy machine.

## A large fleet

With 1,000 nodes and a provider that takes 2,000 calls a second, each node restarted at 25 a second, and then judged its share by the
one to three calls of the last second. In the model, after 30 s of refusals, with that capacity:

| Law | Collapses in 30 s | Offered in the worst 3 s | Offered later |
|---|---|---|---|
| As above | 2 | 2.59 times the capacity | 1.5 |
| The fleet restarts at 300 a second, and no node at under 1 | 2 | 2.18 | 1.5 |
| That, and under 8 a second: plus 0.3 for each call, times 0.6 for each 429 | 0 | 1.36 | 1.3 |
| The same with 0.15 | 0 | 1.23 | 1.15, but 300 nodes took 12 s to find 100 a second each |
| **Under 6 a second, 0.2, and the usual climb after 8 s without a 429** (500 nodes) | 0 | 1.30 | 1.25 |

Without the last clause, a node that was throttled at night would be slow for the morning's sale. With 5 s it offered 1.3 to 1.4.

The new law was first given to every cluster. Three nodes then used 83% of the spare capacity in the median of 200 drains, against 95%:
a node that once fell under 6 a second stayed there. Twelve used 97%, and 48 or 200 at least 98%. It now applies above twelve nodes.

## Two faults that one seed hid

Both were found by playing a test of the whole simulated cluster on more seeds than its own.

**A false alarm at the start of an outage.** The last calls before an outage can be slow by chance, so that the gate closes a little early, and one of their answers opens it again. The gate took that for a provider that had become slow,
and raised its patience from 290 to 480 ms just as the real outage began. Now only a second false alarm, within three latencies of the first, does that. We had first suspected the new requests for leases and abilities.

| Calls in an outage's first second, at 300 orders a second, in 80 runs | Median | The four highest |
|---|---|---|
| Before | 167 | 222, 225, 229, 251 |
| **Now** | 165 | 187, 189, 190, 191 |

About 70 calls follow in the other 89 s, so nine of those runs passed the budget of 270, and none does now.

**Throttled look-ups.** If a provider never says `not_executed`, each 429 costs a look-up and a pause before the call is sent again. Four throttled look-ups counted as four strikes before any throttled call could have been served.
The gate then held that the provider singled those orders out, ignored its 429s, and offered up to 1.9 times its capacity. A look-up's 429 is no longer a strike. The provider collapsed in one run of 24 before, and in none of 100 since.

## Limits

- Shares even out over tens of seconds. The slowest node gets 0.64 or more of an even share where that is 600 calls a
  second, and as little as 0.12 where it is 8.
- 30,000 calls in flight are too few for 3 nodes at 25,000 orders/s when 30% of calls hang: healthy orders then wait 10 s or
  more. Twelve nodes are unaffected.
- With 1 call a second for each node, or under 5 among twelve nodes or fewer, the gates can themselves collapse a provider.
- A silence of under 10 s does not restart the rate. In the model 1,000 nodes then offered 4.8 and 2.5 times such a capacity in the first two seconds.
- An open gate lets a burst out until the first 429 is back. For a moment that is many times a small capacity.
- One of 48 bursts collapsed its provider: 12 nodes whose every call needed a look-up, against a one-second bucket of
  1,000. A further cut after a tenth of a second of heavy loss did not prevent it, and was dropped.
- Of four seeds, one fails a test: a node sat out one of a flapping provider's 2 s up.

[outage-runs.md](outage-runs.md) explains that one, and has what changed when the gate met the real pipeline.
