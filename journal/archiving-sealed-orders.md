# Archiving sealed orders, and erasing them there

## The problem

With a week stored, a model tester found these costs in the archive of 0.5.0.

| Work | Cost |
|---|---|
| A sweep for old orders | It read every order on the loop, and waited for the disk there, whatever the load. It began anew at each restart and each new leader, and took 22 minutes even if nothing was due |
| A sweep for erased data | It read every file of the archive twice a day, at 8 MB a second, once the shard had ever had an erasure. By arithmetic that misses `erase-within` after about 50 days of normal load, and for good |

## Whole sealed files, or the archive's own

The plan was to put [sealed files](sealed-files.md) into the archive as they are, and to drop them from the nodes with one entry.

| | Sealed files as they are | **The archive's own files, fed from the sealed ones** |
|---|---|---|
| An order that leaves | Costs nothing on the loop | Is read, deleted, and has its key moved |
| A list of a year's orders | One file for each day, each with its own index and filter in the store, unless those are merged too | One merged index, as before |
| A row that was changed after it was sealed | The file has the old version, and the new one leaves days later. Readers must merge by version | As before |
| Earlier archives | Both formats for good, and with them two of each path for lost files, second copies, moves, erasures and the search after a restore | Unchanged |

We kept the archive's format, and removed the costs that grew. So the sweep and its five walkers are still there, and an order still costs CPU as it leaves. That cost does not grow with history, and falls outside sales.

## The sweep for old orders

- It reads within the span of times that are due, so it opens no younger sealed file. If a wrong clock has dated any order in the future, it reads everything, since such an order is due by its key's age.
- Its reads, those of the release and those of the keys' expiry are fetched off the loop, as a shopper's are.
- The last release of each batch stores where the sweep goes on, and the last batch when it ended. A sweep that archives nothing writes nothing, so an idle shard stays idle.
- It waits half a second between steps while the loop has no headroom, unless a disk is filling or the next sweep is due. The first version lacked that last condition, and fell behind for good in a soak run on starved cores.
- It runs at least daily, where it ran every 56 hours. The nodes then hold at most eight days, and not 9.3.

## The bytes of a whole life

`bench/aged/Grow.java` now plays the week's end too: the orders' deletes, the notes of departures and the keys. It drives the real engine at an eighth of a shard's size, and writes the rows that intake would.
I had estimated that leaving adds 600 to 700 bytes to the 866 of the first day. It added about 1,000, and about 2,400 once one order in fifty was refunded within five days.

The refunds were the surprise. A changed order is sealed again with the day of its change, so every file of every later day held a few rows of the day that was leaving. Each sweep then rewrote the whole week.

| Option | Verdict |
|---|---|
| Put sealed files into the archive as they are, and drop them by name | It needs exact cuts, so a replica without room could not go on. Both formats would need their own second copies, moves, erasures and searches for good, so the five walkers would become ten. It would save only the deletes, about 60 bytes |
| One effect that deletes a range of keys up to a time | It needs no exact cuts, and saves the same 60 bytes. But every layer of storage would have to read a time from each row, and a restore has no rules to do that with |
| Leave half-empty files as they are, until their last row goes | An erasure of an archived order would have to find its hidden row, and the deletes would be rewritten every hour meanwhile |
| **Keep the deletes, and arrange for them to empty whole files** | Chosen. No format changes, and a replica whose files differ only rewrites more |

1. **Late rows get a run of their own** at each gathering. Only those small runs are rewritten as their rows leave.
2. **A sweep ends where a run ends,** and begins when that run is due. If a run is longer than the sweeps' period, it is taken in parts as before, so no order stays longer than it did.
3. **Keys [expire where they are](keeping-keys.md#keys-now-expire-where-they-are),** and are not moved.
4. **Deletes of sealed rows wait for the next cut.** They used to make the replica merge all its own files many times in a sweep, about fifty by arithmetic.
5. **A quiet shard compresses its checkpoints.** In a sale it still does not, so a sale costs no more CPU.
6. **Emptied files go together,** with one new list of runs and not one for each.

Each row below is one run, and gives the bytes written in a day for each order of a day. Days differ, since about one in seven has two gatherings. `experiments/key-moves` has the switches for the first row.

| Engine and rules | No late changes | One order in fifty changes |
|---|---|---|
| Before: keys are moved, and sweeps go by the clock | 1,783 and 2,070 on days 10 and 11 | 3,280 and 3,204 on days 9 and 10 |
| Changes 1 to 4, which I did not measure apart | | 1,184 on day 9 |
| And 5 | | 995 on day 9, and a mean of 1,170 on days 10 to 14 |
| And 6, with the keys' sweeps bounded in the benchmark as they are in intake | **A mean of 981** on days 10 to 15, from 933 to 1,107 | **A mean of 1,098** on the same days, from 1,046 to 1,192 |

| Where a usual day's bytes go | Checkpoints | Merges | Sealing and gathering | Pruning | Lists of runs |
|---|---|---|---|---|---|
| No late changes | 289 | 265 | 331 | 22 | 33 |
| One in fifty changes | 292 | 271 | 334 | 95 | 52 |

So the goal of 1,000 is met narrowly for orders that never change, and missed by a tenth with refunds. The lists are as long at any scale, so a full-sized shard should write an eighth of that column.
The log and the archive's own files are not counted. Nor are erasures, each of which rewrites about two files of 10 MB for each day on the nodes, or orders that all get a shipment a day later, which are written twice.

## The sweep for erased data

An index names no outdated copy, and no file that a crash has left or that somebody has put back. That is why the sweep read everything.

| Option | Verdict |
|---|---|
| Read only the files that the index names, and leave the rest to the weekly check | A file that is put back would keep erased data for a week, against a promise of a day |
| Remember in memory which files were clean | Each restart reads the whole archive again |
| Mark a file clean, and clear the mark when a sweep finds a new erasure in its range | A file that is away during that sweep keeps its mark, and comes back with the data. `aFileThatWasAwayThroughoutAnErasuresSweep…` is that case |
| **Store each file's range of customers, and the round in which it was last found clean. Store each erasure's round too** | Chosen. Nothing has to be cleared, so a sweep that misses a file harms no later one |

A sweep still lists every file. It reads one only if the listing shows another version than its summary, or if a customer in its range was erased since. Names are checksums, so a summary stays true through moves, restores and splits.
A file gets its summary when it is shelved. Those of earlier releases get theirs at their first reading.

A recovery that finds the note of a later order has the sweep erase all of that customer's earlier ones. Seed 9717031 showed such an order change long after it had left the nodes, with no note and no event, since its own erasure had got a 503 and was lost.
The sweep for old orders now erases it first, in the ordinary way. That cause is confirmed: the seed fails at the parent of a943596e, and passes there with only this change, which then erases the very order that the failure names.

## What was measured

One node on one core held a shard of 76 million orders. With a day due and a cold cache, it archived 6,834 orders a second over 30 s, at 102 µs of CPU each, of which 47 were the loop's. After a restart it went on within 4.1 s.
The loop was still charged 630 bytes of disk reads an order. That may be the kernel reading ahead, which nobody waits for, but I did not find out. Erasing one customer there took 1.0 s until the 202.
The erasure's reads of the archive could not be told from the scrubber's, so only `ErasureTest.aSweepReadsOnlyTheFiles…` shows that it skips files.

## What is left

- An order is still written four times in its first day, which is 820 of its bytes. Fewer levels would make lists read more files.
- Erasing a customer reads and rewrites about one file of the archive for each day of its history. By arithmetic, at 8 MB a second a node keeps up with about 800 erasures a day with a year archived, and with a fifth of that with five years.
- A list that needs the archive is completed by the node that took the request. Its cache of indexes must therefore cover every shard. The shard's leader could look them up instead. [Other lists cost no call](lists-and-the-archive.md).
- An export of archived minutes walks the archive's whole index.
- The listings, the weekly check and the list of slices grow with the archive. The first two rest so as to keep to a small share of a core, and so take longer instead.
