# Following the manual, and keeping old data

## What tripped

The README was followed from a fresh clone, and the runbook from the release archive on a cluster with TLS and an archive. The config file,
cluster.json and the three PEM files were each rewritten in 11 to 29 ways, as editors and terminals save them. None was misread.

| Found | Now |
|---|---|
| A certificate with spaces after its lines "held no valid certificates" | It is read |
| Since shards lend each other allowance, the backlog alarm read 118% for a shard, and would page for one busy customer | It takes the cluster's sum |
| The guide's two simulators grew to 1.3 GB each, on a machine that also runs `load` and `verify` | It gives them a smaller young generation, and they take 0.35 GB |
| The guide had no commands for a new key, or for a restart without systemd | It has both |
| `status`, `nodes` and `dead-letters` offered four options that they ignored | Only `load` and `verify` have them |
| Two throw-away clusters that started at once could pick the same free ports | Each holds one port of its block for as long as it runs |

On [separate machines](#the-guide-on-separate-machines) nothing more tripped. The load and both simulators shared one core there, so its
latencies say little: accepts took 166 to 389 ms at p99, and in the first sale, with all three cold, settling took 7 s longer than the providers did.

All 22 queries that the dashboard then had gave data in Prometheus 2.42, which scraped the runbook's cluster over TLS. The alarms for an outage,
the backlog, stuck orders, poison and a filling disk fired.

## Old data

`StoredFormatsTest` keeps rows, but not the log, RocksDB's files, the map or the archive.

| Option | Verdict |
|---|---|
| Build the old commit in the test | It needs the git history, and the old dependencies for ever |
| Keep one node's folder | It can't start without its peers, and open orders can't settle without the providers' ledgers |
| **Keep a whole stopped cluster** | 180 KB compressed, and 45 s a run on two cores |

Holds and keys at the simulators expire by the date, so the script gives them 30 years. The test also passed with the clock 400 days ahead.

A running cluster of commit 6a30db5 was also upgraded to 12202d2 a node at a time, at 150 orders/s with a payment outage after each node.
All 13,500 orders were accepted and `verify` passed. Meanwhile the old nodes logged that they got a request of a kind that they didn't know.

## The guide on separate machines

The deployment guide's commands were run at commit 12202d2 on four one-core Debian 12 machines, with host names for addresses. The settings and
certificates were made on a fifth. All four sales ran at 200 orders/s, and `verify` passed after each.

| Step | Result |
|---|---|
| Steps 1 to 5, without systemd | The nodes were ready 36 s after the install began. All 6,000 orders settled |
| `kill -9` of a node | It was ready again after 29 s, of which 20 are its warm-up. All 4,000 orders settled, and 36 requests were sent again |
| A round of restarts, with a new key, a renewed certificate and the same release in a new folder | 29 to 34 s a node. All 19,000 orders settled, and no request failed |
| A second round, which dropped the old key | The same. The old key then got 401 |
| A fourth node, on `OTHER` | It had its share within 46 s |

Those machines had no systemd. The unit ran under systemd 252 in an emulated Debian 12 machine, for a cluster of one node with TLS. It came
back after `kill -9` and after a reboot with its order, stopped cleanly, and stayed stopped after a mistake in the options.

## A new reader, before release 0.6.0

A model tester who had not seen the code followed the README and the guides word for word, on three cores, and read the source only afterwards.

| What was run | Result |
|---|---|
| `./larkspur demo` in a fresh clone | It passed with 3,600 orders, in 79 s with the build |
| The README's order, and the guides to a first checkout, a review, a return, a provider, a sale and a restore, in turn on one cluster | The answers were those on the pages, but for the rows below. `check-provider` passed its 31 rules in 11 s |
| The release archive, and the deployment guide without systemd, on four network and mount namespaces with a core for each node. `cp` stood in for `scp` | The build took 5 min 16 s beside other work. The nodes were ready in about 20 s, 6,000 orders settled, and `verify` passed |
| On that cluster: the backup, a webhook whose receiver checked each signature, a staff token, a claim, an amendment, a shortage and an erasure | As the pages say, but for the rows below |
| A restore of that cluster from its backup, and a rehearsal with `--detached` | `verify` passed after the restore, and the erased addresses stayed erased |
| A local cluster of 0.5.0, upgraded a node at a time | The raise to version 6 was refused at first, as below. With the missing step it was accepted, and `verify` passed |

These were not run: systemd, adding or removing a machine, a bucket, Kafka, Stripe, Kubernetes and the console.

| Stumble | Now |
|---|---|
| The providers' contract said that a node "believes a 202" only if it has `not_executed`. An author who wants to be believed would then promise that a running call is not running | It says what the field means, and to leave it out of a 202 for a call that the provider is working on |
| The local upgrade restarted only the nodes, so the simulators of 0.5.0 lacked the abilities of version 6 | The page restarts the simulators too |
| `verify` ended the sale with `FAIL: P1, P14`, because 53 orders that were placed by hand still stood at a wait. P1 said that each "waits for nothing, as if an event was lost" | `verify` passes an order whose wait still has time |
| The demo ends with `no evidence` and `not judged`, and sends the reader to a page that explained neither. That page also named eight faults without saying what they do | It has a table of each |
| "In a checkout you also need Maven", on the page "A first checkout" | The manual says "the source tree" |
| The sale's `status` showed a limit of 5,000,000, after step 1 had set 9,000,000. Its 75 replicas did not fit 24 shards | Corrected, and explained |
| The `curl` that checks a staff token failed on the cluster's own CA | It has `--cacert` |
| The runbook's `Only nodes` and the checkout's "replay it with a new card" linked to the wrong sections | Corrected |
| The contract used *note*, *row*, *stands* and *position* before it explained them. The guarantees and the page on replication packed several rules into one sentence | Rewritten. No promise was meant to change |

An order's body, the pass of a wait and a node's options file were each rewritten as people and editors save them, in 48, 45 and 25 ways. None was misread.
The 20, 14 and 3 that were refused each got a message with the field, the option or the place in the JSON. An empty body passes a wait without amending the order, since the body is optional.

### One failure of the lane `manual`

On three shared cores, the lane once ended the sale with `FAIL: P19`: a capture "executed without a live booking". It was the README's order, which is placed just before `down`, so its calls were in the simulators' previous run. P16 held, so the order had its booking.
The test then deleted its folder, so the ledgers' own times could not be read.

| Tried | Result |
|---|---|
| Ten rounds of `up`, an order, `down`, `up`, a load and `verify`, four of them with no pause before `down` | All passed. The booking came 19 to 47 ms before the capture |
| A stall of 100 ms, put between the two readings with which payment's `SteadyClock` starts, in the first run only | The same line of P19, although the ledgers had the booking 25 ms before the capture |
| 63 starts of a simulator, seven at a time on three cores | The largest such stall was 1.7 ms, which is too short |
| 300 cold JVMs that only start the real `SteadyClock`, twelve at a time on three cores that other work shared, with no stall put in | It began 0.9 ms off in the median, 19 ms or more off in 30 of them, and 92 ms off at worst. The class `Micros` was loaded between its two readings |
| 300 more in turn with those, of a `SteadyClock` that repeats its first readings until they are within 50 µs | It began 53 µs off at worst |

So a stall at a simulator's start shifted its steady clock, and `Timeline` corrects calls from an earlier run by what it measured in the present one. Such stalls happen by themselves, and are long enough.
That this one did can't be proven without the ledgers, but the other explanations do not fit:

| Explanation | Why not |
|---|---|
| The measured offset was wrong | A busy core widens a measurement's bounds and does not move them, and P19 allows for their width. That load knew both clocks to 0.74 ms at worst |
| The capture really came first | The saga asks for a capture only on the warehouse's verdict `booked`. The simulator reads its clock before it gives that verdict |
| `down` lost the booking, which was made again later | A simulator answers only after it has written the line |

`SteadyClock` now takes the closest of up to 100 readings (`SteadyClockTest`), and `tests/manual/test` keeps its folder when it fails. No judge changed.

The same false alarm remains if a wall clock is set between the starts of two simulators, in either run, and nothing measured the earlier run. A wider allowance for all calls from before the first measurement would hide real faults in them, so it is [an open bug](open-bugs.md#the-tools-for-testing).
