# Simulate the whole cluster

## The problem

The rules had been tested in seeded interleavings without a runtime, and the stores under seeded faults without rules.
Nothing ran the two together with the API, forwarding and the providers' HTTP. Every bug that a seed then found needed two
things to go wrong at once.

## Choices

- **One judge.** Clients record the load's own history format, and `verify`'s checks read it. Clock steps would have needed an
  hour of `--clock-error`, which blinds most checks. Instead steps are whole hours and a run stays within its first, so the
  true `accepted_at` is a remainder, and the allowance is zero.
- **Some faults in each seed**, from 15% of the kinds to all, so that some runs stay up long enough to go deep.
- **More provider trouble.** The first schedule gave 7 sightings of stuck orders a seed. With a second stream of provider faults
  in most seeds it gave 12, and with poison in every service 20.
- **One replay at the end**, rather than replaying until all is settled. A loop would have hidden the third bug below.
- **No tuning.** A profile was flat, with nothing over 5%.

## Runs

All on 6 to 8 cores of a shared AMD EPYC server. A seed means something else after most changes, so the rows don't add up.

| Seeds | Failed | Why |
|---|---|---|
| 1,000 | 2 | Bug 1; the harness |
| 3,000 | 3 | Bug 1 |
| 15,000 | 11 | Bug 5 in four; P10's allowance in one; the harness in four; two looked like its slow provider and were not traced |
| 2,000, with poison in any service | 76 | Bug 2: none of 2,500 failed once it was fixed |
| 12,000 | 8 | Bug 3 in seven; the harness in one |
| 15,000 | 2 | Bug 4; the harness |
| 6,000 with only poison and 400s; 4,000 with only disks and the network | 0 | |
| **100,000** (from seed 100,000), in 20 minutes | 1 | The harness: it judged while the closing job still ran |
| 15,000 (from 200,000), after that and bug 6 were fixed | 0 | |
| 7,000 (from 300,000), after later changes to the gate, the budget and replication | 0 | |

The 100,000 covered 2.0 million simulated seconds, 3.0 million orders (1,926,594 confirmed, 1,033,455 rejected, 75,912
cancelled, and the one of that failure), 39 million sightings, 2.7 million terms and 1.2 million look-ups. Each of 21 kinds of
fault was played at least 30,000 times. The thinnest paths were a booking undone (984), a refused `unbook` (92 sightings of
its dead letter) and a replay refused for its hold (3,547).

## Bugs

Each of the five outside replication has a scripted test, in `SagaTest` or `IntakeTest`, that failed without its fix.

| | What happened | Fix |
|---|---|---|
| 1 | A forwarded order was told `backlog_full`, and a repeated or earlier copy of the request was then accepted (P18) | A write names one term, which takes it once. Only the latest term's reply counts |
| 2 | When reporting a parked event threw too, it stayed parked with no dead letter, and its order read `pending` for ever (P1, P14) | Parking and reporting are one transaction. If it throws, the event is tried again |
| 3 | If intake had parked `StepParked`, a replay only delivered that news, and the order was stuck again (P13) | The replay goes straight to the step |
| 4 | The replay of a refused void overtook the replay that resumed the order, which then read `hold: none` although it was charged (P15) | A reversal speaks for the call that it reverses |
| 5 | Replicas took their floor from an unreplicated entry, whose disk was then lost. The group never had a leader again | Had just been fixed in the start gate, which now asks again |
| 6 | In the same race as 4, the second replay was parked, and the order read `stuck` while its call was being made | Only a replay that resumes can make an order stuck |

No seed found the sixth. It came from reading the code around the fourth, and 100,000 seeds passed with it in place.

Bug 1's fix has a price. A node with no replica of a shard must learn the term before its first write there, which takes up to
one 20 ms sweep, or two after a change of leader.

Moves, repairs and 1,000 nodes came later, and have [their own page](simulating-moves.md).

## Wrong guesses in the harness

- A request without an answer yet was missing from the history, so its order looked as if nobody had placed it.
- The last node to begin leading was taken for the leader, but a paused node can begin a term that is long over.
- Controls sent to a simulator overtook each other, which left a fault in force.
- Providers were called healthy too soon. A latency's tail can pass a 300 ms time-out, and a slow `reset` lands seconds after its
  rule is lifted. With a budget of 1 s either makes a replayed order stuck again. The closing replay now waits for both, and for
  every outage clock to stop.

One failure was at first taken for the harness's. P10 gives a status 15 s to show a refusal, and about one seed in 10,000 kept the
payment store from working for longer. In seed 700128, at commit f54a354, it lost its majority 16 ms after the refusal, and intake
came back first. Only a step could say that it was held up, so customers of a step whose nodes were down saw no reason at all. Intake
now gives one after 10 s without news. A timer for each order would cost every order a row, and a reason derived from the reader's
clock could go back, so the first read that finds it due writes it. Expired holds, which had such rows, now go the same way.

## Planted bugs

| Bug | Seeds that failed, with the whole mix | With only the faults that expose it |
|---|---|---|
| A new key on retry | 128 of 200 | not measured |
| No inbox mark | 61 of 200 | not measured |
| A reply before the fsync | 4 of 300 | 100 of 150 |
| No start gate | 4 of 300 | 12 of 150 |
| A stale read | not measured | 35 of 150 |

The first stale read skipped only the quorum round, and still waited for its tick's entry. No seed of 200 caught it: a woken
leader hears of its successor before it serves anything. That gap in the schedule led to the pause that also loses packets,
which caught it in 2 of 300. It stays rare, because a woken leader nearly always writes something, which never commits. The
plant in the tests answers at once.

## The time that the tests take

On two cores shared with other work, `SeedsTest` took 46 s and `PlantedBugsTest` 14 s; with more cores, 10 s and 8 s. Turning off
the optimizing compiler brought the first to 24 s, but the whole module to 190 s, so it stays on.

## The sweeps of release 0.1.0

| Sweep | Commit | Failed |
|---|---|---|
| `tests/simulation/run 2000000 100000`: 3.0 million orders, 2.9 million terms | 90629c8 | 2. In 2067131 a node was called drained too soon, which is fixed. In 2019951 the check of P8 was wrong about lent allowance, and now asks for less there |
| `tests/simulation/run 3000000 20000` | f11d620 | 0 |

No seed lost an order, charged twice or showed a wrong status.
