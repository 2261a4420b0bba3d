# One health report, computed by the nodes

## The problem

A model tester refused every refund at payment's simulator, beside 40 healthy orders a second. For almost eight minutes the console of 0.5.0 read "Nothing needs attention", and `status` said `ok`.
Failing captures and voids were hidden in the same way. So were a node that was paused for 0.6 s of every 0.75 s, authorizations that took 8 s, and an outage with no traffic.
An intermediate certificate with under 100 s to live was reported as having 400 days. It was the fourth release with a false all-clear, and each earlier fix had added one more rule.

The kind had three causes:

1. **Three judges.** The console, `status` and the alert rules each had their own thresholds over raw figures, so a new state needed three changes, and usually got one or two.
2. **The all-clear was the default.** It showed whenever no rule fired, so whatever nobody had thought of read as health.
3. **The figures were sums.** A provider was failing at 1% of all its calls, which a rare operation can never reach. Only pending orders had an age.

## The design

Each node judges itself and the groups that it leads once a second. Any node can gather those parts. It starts from the map, and every node, group and operation in it must be accounted for by
fresh evidence, or else is a finding. A finding carries its own words, severity and place in the manual, so the three displays need no knowledge of any kind, and an older node can show a newer node's kinds.
The alerts have two catch-all rules for the same reason.

Coverage comes from places that all work must pass anyway, and not from a list:

| What | Where it is seen | So a new one needs |
|---|---|---|
| An operation's failures and latency | A wrapper around each region's HTTP client, by path | Nothing. The requests for leases and for an adapter's declaration were added later, and were counted from their first call |
| The operations to probe | Each service's own list of operations | Nothing |
| A call's age | The dispatcher's calls in flight and the heads of its queues | Nothing |
| Other work's age | Every `WorkTable`, which a split already needs to know | A name, which the compiler asks for |
| Dead letters | Their counts by reason | Nothing |

The first and the third are independent nets. The wrapper sees the cause within seconds, but only checks that an answer looks like JSON. The age sees any call that doesn't end, whatever the reason.

## Options that we did not take

None of these was built, so none has numbers.

| Option | Why not |
|---|---|
| Add a rule for each operation to the three judges | That is what the three earlier releases did |
| Judge in one place, but from `/v1/cluster` | That asks every shard and sends every replica's state. The console's own pacing puts a reading of 1,000 nodes and 2,000 shards a minute apart |
| Put findings into the directory's heartbeats | There would be no report just when the directory has lost its majority |
| Count in the gate | A gate serves several regions, doesn't see fences or leases, and is built to forget |
| Store a time in each call's slot | It would add bytes to every order's log. Only a call that has to wait gets a time in its row, so a call that is in flight at a change of leader restarts its age, unless it has already failed |
| Find failed refunds by searching the orders | A search reads every order. Two small tables cost only orders that have a refund |
| Make `status` exit with 3 on any finding | We built this and took it back. Scripts of 0.5.0 pipe `status --json` during outages, so it is `--check` |

Operations are judged twice. A node raises only grave trouble, which catches one node's broken network in a fleet of 1,000. Shares of 1% and slowness are judged on the sum, since by our estimate
some of 1,000 nodes would always be unlucky, while a rare operation may never reach three calls on any one node.

## Wrong guesses

| We thought | What showed otherwise | Now |
|---|---|---|
| Counting failures is enough for calls that hang | With a third of the refunds hanging and the health check passing, the third time-out came just after 15 s | Calls that are open after 5 s count as slow, by a ring of counters and no list of calls |
| A window of the calls that ended in the last 10 s is fair | 8 s after a healthy sale on real processes, only its slowest calls were left in the window, and it read as a slow provider | Latency is counted in the second in which the call began |
| A POST that gets 404 has failed | Beside simulators of 0.5.0, every renewal of a lease was a critical finding | 404 is a failure only for an order's own calls, or for a health check that has passed before |
| Any GET without a query is a health check | An unreadable declaration passed | Only the paths of an order's calls are |
| One failed probe voids the last good one | Each outage began with a second of "unknown" | The last result stands until a second failure |
| Memory means the heap | What had killed an aged node was memory outside the heap | The process's anonymous memory is judged against its machine or container |
| One finding for each operation is clearest | An outage of the warehouse would have filled the page with seven | They merge into one that lists the operations |

A paused node times a request only from when it reads it, and soon loses its leaderships and its traffic. So its pauses are measured by themselves, and not through its latency.

## What it costs

An ordinary order has no further call, commit, message or logged byte. A call that waits in a queue has a few more bytes in its row, and a refund writes and deletes one row.

We sampled one node's loop with JFR for 80 s of a `flash` sale at 400 orders a second, on three nodes that shared three cores with the load and the simulators. Of 4,778 samples:

| Part | Samples | Grows with |
|---|---|---|
| Counting calls | 20, or 0.4% | Orders |
| The judgement of each second | 87, or 1.8% | Shards and calls in flight. The loop was only 8% busy, so this is about 0.15% of a core |
| Gathering, for the metrics and for a reader who asked every second | 60, or 1.3% | Nodes and readers |

In that run nine readings near the start of the sale had `slow_accepts`, which was true: the cold processes fought over the cores, and the run's accept p99 was 512 ms. Two of them also had `provider_slow`, which we did not trace. The rest of the sale read `ok` at every reading.

The providers pay for the health checks, at most one in 5 s for each idle operation from each of up to seven nodes. The simulation checks that 32 nodes send less than twice the requests of four.
The merge is tested with the parts of 1,000 nodes, but no cluster of that size has run it.

## What it still can't see

- Slowness of an operation that has fewer than three calls in 15 s, until one of them is 15 s old.
- A fault of the requests that only a cold start or a recovery makes, before that makes them.
- The certificates of a bucket, of Kafka or of a proxy.
- Whether the customer of a failed refund has been paid by other means. That finding ends after an hour, and the list keeps it for 30 days.
