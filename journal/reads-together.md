# Asking the disk for a list's blocks together

## The problem

On a week of orders a page of a list lies in five to seven sealed runs, and a node of 4 GiB caches almost none of them. `ListFetch` read one block, slept and woke for each.
In a C program, seven uncached blocks took 229 to 279 µs of CPU and 704 to 810 µs of waiting that way. With `posix_fadvise` for all of them first, they took 74 to 87 and 162 to 187.

## The options

| Option | Verdict |
|---|---|
| Direct reads with one `io_submit` | A third less CPU again in C, but without the page cache, and only on Linux. Not built |
| `MemorySegment.load` | It advises the kernel, but then touches the pages and waits. Not built |
| Advise every run that has the customer | A page needs a third of a customer's week, so most of those reads would be wasted. Not built |
| **`madvise` on the mapping that each file has already, for as many runs as the page probably needs** | Chosen. It is only a hint, so no answer depends on it |

A sealed list's filter holds only prefixes, so a section's rows divided by the filter's size is the length of a usual list there. The index shows when a list is far longer. The fetch advises runs until those add up to the page, reads them, and repeats that if they were too few. It opens no file for a guess.

The first profile showed readers spinning on a file's lock, which a fetch held while it slept. Fetches now share that lock. I did not measure that apart.

## What was measured

`experiments/production-set-up/side-by-side OLD WORK whole` played release 0.6.0 and the new build side by side on a quiet AMD EPYC guest, beside four other clusters on the same disk. Each had one node on one core, 50 million orders, and `cold_sale` at 1,200 a second for 35 s.
The new build had other changes of that day too, so the readers' column is nearest to this change's own gain. All orders were accepted. `verify` was not run on these two clusters.

| Run | µs an order: old, new | Of which the readers | The lists' p99, ms | The accepts' p99, ms |
|---|---|---|---|---|
| 1, in which the host withheld CPU | 561, 521 (0.93) | 123, 93 (0.76) | 6,259, 8,094 (1.29) | 426, 852 |
| 2 | 459, 404 (0.88) | 91, 70 (0.77) | 266, 68 (0.26) | 57, 60 |
| 3 | 423, 391 (0.92) | 84, 67 (0.80) | 208, 105 (0.50) | 97, 63 |

**The target of 0.85 for the CPU is missed.** That of 0.6 for the lists' p99 was met in two runs of three. These sales came straight after a start, so the totals include much compiling.

## What stands in the way

I expected the readers to fall to a third, as in C. They fell by a fifth to a quarter, since sleeping was not most of their work. In a profile of the new build on a busy guest, with its files evicted twice a second, they had 14.5% of the node's CPU:

| Share of the node | For |
|---|---|
| 5.2% | The advice. Each block is in another file, so each is one call, one request and one exit to the host |
| 4.0% | Copying, checking and unpacking the blocks |
| 1.5% | Waking and parking the threads |
| 3.8% | Indexes, the lock, and single blocks of unsealed files |

Only fewer runs for a page would take much more off, and that changes what is sealed.
