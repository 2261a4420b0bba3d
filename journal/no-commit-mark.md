# The commit mark is gone

## Why it was there

A leader can write an entry that reaches no peer, and the group can then go on without it. A backup of that moment still has the entry, and a restore keeps the longest log. In 0.3.0 that
[revived a cancellation](bugs/bug-restore-revives-a-dropped-write.md) of an order that had since been charged. So each leader synced a mark of its commit index before it applied an entry, and a start dropped the node's
own writes beyond that mark. A commit took three syncs in a row. Two cases stayed open, and two more bugs were found in the mark itself.

## Why it is no longer needed

The group that dropped the write went on in a later term. If it then did anything that the write contradicts, it made a call, and that call's position is above any position of the old term. So the provider refuses the
restored group's [fence](fences.md), and recovery decides the order from the providers' records, whatever status the revived write gave it. If the group made no call, nobody outside can tell which of the two histories was
kept. `tests/models/fence.pml` has revived calls, wishes and answers, and fails if a position leaves out the term. This also covers the two cases that the mark could not.

`RecoveryTest.aWriteThatOnlyOneDiskOfTheCopyHasDoesNotChangeAnEnding` holds without the mark. The cases of `CommitMarkTest` in which an answered write must be kept are now in `LastWriteTest`.

## What it saves

Three nodes of `up` and the simulators shared four cores of a busy machine, and took single orders 50 ms apart. The two builds differed only in the mark. A preloaded library counted each `fdatasync` of all five processes, and in the second
pair of runs delayed it. Each cell has two rounds of 200 orders.

| | With the mark | Without |
|---|---|---|
| Syncs an order | 20.6 to 20.8 | 15.5 to 15.6 |
| Median accept | 5.7 and 5.4 ms | 5.4 and 5.1 ms |
| The same with 2 ms added to each sync | 12.2 and 12.0 ms | 9.6 and 9.3 ms |

An order takes five entries, and each saves one sync on its leader. On this machine's fast disk the gain in time is within the noise: earlier runs, beside a compiler on the same cores, gave medians of 5.6 to 7.9 ms with the mark and 5.7 to 7.1 ms without.
