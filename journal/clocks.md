# Measuring clocks instead of guessing them

`verify` failed P15 and P20 in 5 of 15 sales, each on one quiet machine with no fault. In the four where we watched the wall clock, it had
been stepping. `load` read the wall clock once and then counted on, while the simulators read it for each call, so every step moved the ledgers
against the history. On a fleet, a guessed `--clock-error` of 100 ms had [failed a healthy sale](sale-runs.md#a-verdict-that-the-clocks-broke) too.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not, or why |
|---|---|
| A larger `--clock-error` | It excuses every read that is wrong by less, and somebody still has to guess it |
| `load` reads the wall clock too | A step back then reorders the history itself, and several machines are no better off |
| Measure the offset to the simulators' wall clocks | A step and its return between two measurements go unseen. Nobody measures between a load and `verify`, and after a step back one ledger time means two instants |
| Ledgers on a steady clock, or on one that slews toward the wall clock | Our first design. But nodes compare `expires_at` with their wall clocks, and the outside check compares ledger times with its own to 2 ms |
| Ledgers keep wall-clock times and note each line's step, and runs measure the steady clock | Nothing changes for other readers. What is left to measure is a constant and a slow drift |

## Choices

- All evidence goes on the clock of payment's first region. The backlog and a replay of everything are judged across parts, so a clock for each region was not enough.
- A measurement is kept as two bounds and not as a midpoint. Earlier bounds narrow later ones, loosening by 100 parts in a million, so a pause costs little.
- A simulator holds answers for up to 5 ms to share packets, which is as much as the lead that must be caught. The clock's answer therefore skips its queues and flushes at once.
- Nodes' clocks turned out to matter too. Two checks took `accepted_at` as the order of a list, although it follows a node's wall clock backward.
  They now believe it only where it lies between the request and its first answer, and otherwise go by which request was sent after the other's answer.

## Runs

All were `flash` on three nodes, on a 32-core machine that other work kept at a load of 40 to 80. libfaketime moved the processes' wall clocks.

| Run | Release 0.1.0 | Now |
|---|---|---|
| 15,000 orders, with six steps of 80 to 350 ms | Fails P15, P19 and P20 | Passes. Offsets were known to 0.27 ms in the median, and 1.40 ms at worst |
| The same history, with a read planted 5 ms before each capture | | 12,080 of 12,080 caught |
| 4,000 orders in two parts, with two regions of each provider, and clocks up to 250 ms apart | Both parts fail P15 and P19 | Passes, at 0.43 ms and 1.45 ms |
| Its second part, with the same plant | | 1,330 of 1,594 caught. Other regions are related to the first by way of the load, so their errors add up |
| The same layout at three times the rate, which overloaded it | Passes, with a p99 of 16 s and more | Passes |

At 1,000 orders/s for 25 s, three times side by side, `load` took 37.8, 38.7 and 40.7 s of CPU before, and 39.7, 38.5 and 42.4 s after. The simulators took
26.1, 21.1 and 23.2 s before, and 26.8, 21.8 and 23.3 s after. The measuring is five requests a second to each region at any rate. A call costs two more readings
of the monotonic clock, and no bytes until the wall clock has stepped.

## What is left

If a simulator's wall clock has been set back by more than a restart takes, and it then restarts, its ledger has two instants for some times.
A drift faster than we allow for makes the bounds wrong by at most one round trip. A `charge` of `unknown` is accepted whenever it is later resolved,
since a history doesn't show whether a shard restarted.

## The middle of three clocks

Five rare seeds listed a customer's orders out of order. In each, one node's clock had been an hour off, and the cluster had two histories whose ids then interleaved wrongly. Orders are now dated by the middle one of the node's, payment's and the warehouse's clocks, so no one wrong clock counts.
Two providers with the same wrong date outvote a node.

That made the seeds less searching, since a stepped clock seldom reached an id any more. Providers with no dates at all would not do, because holds must end by payment's clock. So in three of four seeds with clock steps the warehouse at first gave no date, and a node that had not heard both providers kept to its own clock.

Seed 9706851 showed what that left: with payment's date alone, a step of an hour reached the ids, a restore brought back an order that had never committed, and it was listed above a newer one. The manual's limit did not cover that, since a provider had told the time.
Two clocks have no majority, but the node has a third, its steady clock. If the one provider agrees with the time from before the step and not with the time after it, the node keeps the former.
What remains has no majority to find: a node that starts with a wrong clock and hears one provider, two wrong clocks, or no provider's date.

The seeds must still put wrong times into ids, so in those three of four the warehouse now dates each answer by the clock of the node that asked. A step then counts from the warehouse's next answer, which is within a second while it is up.
