# The healthy path, measured tick by tick

**The budget was missed again, by less.** Engine and rules fell from 53 µs an order to 33 in one run and 39 in another, where the budget is 14. Those figures include the work on calls and requests that landed beside this.
The changes here add up to about 14 µs in the bench. An order is still 15 transactions, since removing their layers gained nothing that we could measure.

## The problem

[The last attempt](slot-log.md) could not tell which of its changes helped. Two runs of one build differed by a tenth, and most changes are worth a hundredth.

So we first built a measure. `experiments/healthy-path/` runs one node's share of `flash` through the real engine, rules and rows: 21 orders a tick, with their reads and verdicts.
Several builds take turns on one core, tick by tick, and so meet the same noise. Two copies of one build differ by 1% to 2%, or by about 0.3 µs in one part.

It sleeps and sweeps the nearer caches between ticks. With that, verdicts cost 17 µs and sealing 11.5, where a profile of real nodes had 15.6 and 10.3. Without it they cost 12.9 and 8.5.
All figures are µs an order, on a busy virtual Intel Xeon at 2.5 GHz with no hardware counters.

## The floor

An object that has waited for a provider, or even for a commit, takes about 0.15 µs to fetch. An order has 3.7 verdicts, which must each touch about four cache lines. Its rows and reads touch about 20 more.
That makes 5 µs before any code runs. The code is cold too: after the changes, the same work costs 22 µs without the sleep and the sweep, and 38 with them.

## What each change gained

Each line is a pair of builds in one run. The sum of all parts began at 60.

| Change | Where it shows | Before | After |
|---|---|---|---|
| No batch numbers or marks for events within a group, tasks' numbers reserved in blocks, cells in an array, slots in an index of their own, and a kept clock. These were timed only together | All | 60.5 | 56.5 |
| Slots' format 4, with shared states for healthy steps | Sealing | 10.6 | 7.7 |
| | Accepts and verdicts | 28.9 | 27.8 |
| A finished row is written and read without its message (`PlainRows`) | Reads and sealing | 16.5 | 14.5 |
| A verdict builds no error text, and doesn't fetch the basket to see that it is there | Verdicts | 15.4 | 14.3 |
| The basket is read once, and the state keeps the currency and the stamp | | Not timed alone | |
| A follower fetches an entry's places in its tables side by side | Followers | 2.45 | 2.25 |
| A batch of verdicts also fetches requests and histories | Verdicts | 13.9 | 13.4 |
| A header whose clock alone has moved is not built again, and smaller trims | All | 39.8 | 39.0 |
| Lists read rows without their messages | Reads | 9.2 | 8.7 |
| An id is parsed in one pass | Reads | 8.7 | 8.3 |
| An order's texts are fetched side by side before its JSON is written | JSON | 8.2 | 7.4 |
| A step's phase is a sealed type | Verdicts and sealing | 17.8 | **18.2** |

**Marks.** An event that all its subscribers take in the entry that makes it commits with their work or not at all, so nothing can repeat it. Numbering it changed four headers in every entry.
Events that have to wait, or that go to another group, still have batches and marks. A store's clock is now saved every 250 ms while it writes, where it used to go along with those headers.

**Format 4.** Format 3 gave each field a bit. That made few bytes, but it took a branch for each of some seventy fields in each change, and wrote the payment token three times. Now one number says
which groups of fields follow, and they are compared by identity, which fetches nothing. Stock's and shipping's healthy states are objects that all orders share, and are logged as one byte.

**The sealed phase** was kept for the reader, despite its cost. A step's state had nine fields, which rules filled with nulls. The histories of 200 seeds were the same before and after.
Intake's state stays one class, for [the reasons given before](order-state.md).

An order logs 657 bytes where it logged 706. Young pauses at 6,250 orders/s were 10 to 14 ms in two runs, once the nodes were warm.

## What failed

We expected the gain in the structure. It was in encoding and in work that nobody needed.

| Try | Result |
|---|---|
| Each service takes all of a tick's events in a row, to keep its code warm (`service-by-service.patch`) | 32.7 to 32.8 for accepts, verdicts and sealing |
| No copy of the state for a transaction, as if a rule that throws were undone from the last record | Nothing, as an upper bound. The copy only took the cache miss that the rule would have had |
| No lambda between the inbox and the rule, and each event's type as a constant | 38.9 to 38.8 |
| The shard's counts as a small record and not a message (`running-totals.patch`) | About 0.3 µs, for 100 lines. Not counting at all saves 1.5, so the cost is the write and not the builder |
| No empty row for an open order | 1.2 µs and 27 bytes, as an upper bound. Not built: lists, searches, erasure and recovery all rely on each order having a row |
| Fetching ahead for spills, or a row's later lines beside its first | 0.3 µs at most |
| No sorted index for small tables, and linking the index of prefixes only when a list needs it | Nothing |
| Reading a basket's short fields in one step | Nothing. Its time is the first touch of the bytes |

Garbage is not the cost either. With the JVM's prefetching of new memory switched off, the whole rose by only 6%, and longer prefetching or small zeroed buffers made it worse.

| JVM option | All parts, against 42.9 |
|---|---|
| The JVM's own limits on inlining | 40.4 |
| The serial collector, which has cheaper barriers | 40.6 |
| No loop unrolling | 42.9 |
| No AVX-512 | 44.0 |
| No speculation at all (`PerMethodTrapLimit=0`). A limit of 1 cost nothing in another run | 53.2 |

## The profile beside the budget

One profiled run each of `bench/cost`, with `flash` at 6,250 orders/s on three pinned cores, 75 minutes apart. The second passed `verify`, and the first was not verified. Both held the limits.
The second has all other work up to 668cb90d, and lacks the last two changes above.

| Part, by the innermost frame | a33903a9 | 668cb90d | Budget |
|---|---|---|---|
| Transactions, slots and messages | 14.0 | 7.0 | |
| The steps' rules | 7.2 | 2.9 | |
| Intake's rules, with reads and lists | 15.9 | 11.0 | |
| Calls and the gate | 7.8 | 5.3 | |
| Routing of requests, and the rest | 7.9 | 6.6 | |
| **Engine and rules** | **52.8** | **32.8** | **14** |
| Rows in memory | 12.0 | 10.3 | 5 |

A third run, with every change here, had 39.1 for engine and rules and 12.0 for rows. It held the limits and passed `verify`. All its other parts were about a fifth dearer than the second run's too,
so we put that down to the machine. Engine and rules were 35% of the loop in the first run, and 27% in both later ones.

With all that they call, between the first two runs, verdicts fell from 15.6 to 8.8, sealing from 10.3 to 4.9, placing from 6.3 to 5.1, and reads and lists from 10.4 to 6.9.

## What is left

No method in these parts takes over 1.1 µs. A healthy path written by hand as one function might save 5 of the verdicts' 9 µs. That is an estimate, and every rule would then exist twice.
Two fifths of the rest is paid for each tick and not for each order, so it shrinks as a node gets busier and its ticks longer.
