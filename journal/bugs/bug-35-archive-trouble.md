# Bug 35: trouble at the archive cost more than the archive

**Found by** independent model testers of the operator's tools, of the machine around a node, and of a record of clients' requests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| While the archive's folder hung, no node started | The main thread closed the folder to other users before anything else | A writer's thread does that, and a failure counts as the archive's | `ArchiveStartTest` |
| With the archive away, `up` killed a cluster that was taking orders | It asked each shard for a list, which needs the archive | It asks `/v1/cluster` which shards don't answer | `ArchiveIT.whileItIsAwayTheClusterStartsAndANewOrderIsListed` |
| With the archive away, a new customer's list got 503 | A page was all or nothing, and only the archive knows where a list ends | A page ends, with a cursor, where it stops being certain | The same, and `ArchiveTest.whileItIsDownAListShows…` |
| A long list from a healthy bucket always got 503, and held up other customers | One deadline covered a hundred reads in turn, and an abandoned look-up read on | After 2 s a look-up ends with the orders that it has | `ArchiveTest.aLongListFromASlowArchiveComesInShorterPages` |
| A `noexec` or once full /tmp disabled the archive | Zstandard unpacked itself there, and a class that fails once is never tried again | Its library ships in `lib/native` | `ArchiveIT.archivingNeedsNoTemporaryFolder` |
| A lost file went unnoticed | Nothing read a file but a customer | Each leader reads one file a second, and reads a failed one again until it is mended | `ArchiveTest.aLostOrDamagedFileIsNoticed…` |

SIGTERM also dropped a read that waited on an archived order, which is part of bug 26. Such waits sat on plain timers. They are now kept in a set that a leaving
node ends (`ArchiveTest.aNodeThatLeavesAnswersAWaitOnAnArchivedOrder`).

## Wrong guesses

- The report suggested answering with the nodes' orders and a cursor. That skips orders: one that is stuck stays on the nodes while newer ones are archived, and a cursor
  after it would pass them by. A page without the archive therefore holds only orders that are newer than all that the shard has archived. An open order that is older than
  that still gets a 503 for its list, though not for its read.
- I first meant to fetch a list's blocks side by side. That only moves the latency at which a list can never succeed, and gives one customer more threads.
- A list that found the memory budget full was still refused, though its first page was in hand. A new tester met that at 400 lists a second while the archive hung
  (`ArchiveTest.whileLookUpsFillTheBudgetAListStillShowsNewOrders`).
- One failed check does not sustain the alarm, which needs failures for ten minutes. Hence the rereading.

## What is left

A lost file's orders read 503 until a backup's copy is put back. The check makes the loss known, and can't undo it.

## Cost

One read of up to 4 MiB a second from each node that leads a shard. A list from a slow archive can take more pages, and its last page can be empty.

## A test that depended on luck

`GrowthTest.withAnArchiveKeysFollowTheirOrdersAWindowLater` failed after this change, with 44 orders not yet archived. It counts rows at set times, while one in ten
of the simulated archive's writes stalls for up to 3 s, and the background check changed which ones. Before the change it failed in the same way on 2 of 30 seeds.
It now runs with no stalls, and with its assertions and times as they were. A second reader objected that the stalls were then lost, so a second test
keeps them, and waits for the orders to leave before it counts.
