# Logging slots as changes, and what a verdict still costs

**The goal was missed.** Engine and rules were to fall from 55 µs an order to 14. They fell by about 3%, and the whole loop by about 4%.
The bytes that slots log fell by about 45%.

## The problem

Each of an order's steps wrote all four services' states again, as a row of its own. That was 6.6 hashed writes on each of three replicas, and
785 of the order's 1,097 logged bytes. In the profile, trivial methods ranked high wherever they first touched an object that had waited for a provider.
We took that for cache misses, without hardware counters to show it.

The floor is what an order newly says. The key and basket take about 145 bytes, and the token, digests, references and times about 130 more.

## The options

| Option | Result | Verdict |
|---|---|---|
| A row for each slot, with every state | 7.5 µs to write, 785 bytes | Replaced |
| An effect that appends to a row | Not built. Checkpoints rely on no effect depending on what it overwrites | No |
| One row for each entry, with records compared field by field in the engine | 9.7 µs to write, with intake's older and longer record | **Failed** |
| One row for each entry. A layout writes its own change, and a usual field takes one bit | 6.6 µs to write, 431 bytes | **Chosen** |

Comparing in the engine needed no change to any layout. But it walked each state twice and then compared some 400 fields an order, which cost more than it saved.

A row is deleted once all slots that began in it have ended. When the log outgrows its allowance, its oldest slot is written anew. In `flash` that happened to 0.2% of slots.

**Large baskets did not suit a log.** With slow captures it held 43 MB, where a test allows 40 MiB. We guessed that a tighter allowance would help, and got 50 MB.
The likely reason is that the oldest slots, which are moved, are the next to end. A basket of over 2 KiB now has a row of its own.

## What each change gained

These are inclusive µs an order in `flash` at 6,250 a second, on three one-core nodes of a busy machine, with the profiler. **Each column is one run**, and other work
also landed between the two builds. Differences of under 1 µs are noise. Both runs passed `verify`.

| Part | Before | After | What changed |
|---|---|---|---|
| Writing slots on the leader | 7.5 | 6.6 | The log |
| Rows in memory, on all replicas | 20.6 | 15.9 | The log |
| Taking verdicts, one at a time | 19.4 | 19.8 | Fewer objects in flight: **no gain shown** |
| Taking verdicts, in a batch | | 17.8 | `VerdictBatch` |
| Reading answers | 3.0 | 2.9 | Answers with only a result are parsed once: **no gain shown** |
| Sending calls | 12.8 | 11.7 | Cheaper times and positions |
| Engine and rules, by the innermost frame | 64.6 | 62.7 | |
| The loop | 193 | 186 | |
| The whole process | 244 | 235 | |

The second run switched the batch on and off every 270 ms, so both figures for verdicts come from one profile, doubled. Its totals have only half of the batch's gain.
That gain is 1.5 times its sampling error. We kept the batch because a prototype with it had gained in four runs of four.

The bytes were counted in the second run. The 785 are release 0.3.0's, whose orders had no payment reference and no check of stock.

## What is left

- **Removing a first touch moved its cost.** With `Task.hasExpired` down from 1.9 µs to under 0.6, the next method on that path took 2.0.
  So fewer small objects did not help, and the cost may lie in cold code as much as in cold data.
- **A slot is not yet one flat record.** A call in flight still has a task, an attempt, a permit, three callbacks and a stream.
- **An order still makes about 16 transactions**, each through the same layers. Verdicts and their events take 18 µs, sending 12, and sealing 12.
  We see no way to 14 µs that keeps those layers.
- The finished row repeats the basket, so an order's whole log is an estimated 740 bytes, where the goal was 300 to 500.
- Garbage was not measured again.
