# Keeping the archive's only copy through moves, sweeps and losses

Testers lost archived orders in five ways (K108 to K110). Only the options in bold were built. The others were turned down on paper.

## When may a node rely on a file that it has written?

| Option | Why not, or why |
|---|---|
| Each shard's log names the home, and a move ends once all have switched | A cut-off shard still releases orders into the old place. The operator is only told to wait |
| A mark in the old place stops its writers | The majority may be unable to reach the old place while the cut-off nodes can, and a dead place must not block a move |
| A lease on the settings | It needs clocks, and `settings` would have to wait it out |
| **Ask the directory after the write, and before the release or deletion** | All that counts was then written before step 2, so step 3 copies it. It needs no new format, but it needs the directory |

I had taken that question for free. The directory answered commands only at its next review, so each batch waited for one, and `GrowthTest` ended with 15 orders still on the nodes.
A refresh is now answered as soon as the leader is confirmed.

## Which version of a file may a sweep delete?

Deletions are safe if they follow one order, in which nobody deletes the last. Release 0.4.0 deleted a version for one with more erased, but also deleted one that read back wrong, and the two rules made a circle.

| Option | Why not, or why |
|---|---|
| One sweeper for each file | An old and a new leader are two anyway, and siblings would have to exchange their erasures |
| Never delete a damaged version | It may hold an address, so each bad write would need an operator |
| Keep the old order, and delete a damaged version for a fresh copy | Still a circle: one sweeper misreads X and deletes it for Y, while another deletes Y for X |
| **Delete only for a version that you wrote after reading the others** | The order is that of creation. A sweeper's own write is also known to be synced |

A store that refuses deletions would then get a copy at each try, so a node remembers the deletions that it owes.
A mount could still change between the last check of the label and the deletion, so [the deletion now keeps to one open folder](bugs/bug-mount-changes-before-a-deletion.md).

## What does a copy that is behind serve?

| Option | Why not, or why |
|---|---|
| Fall back to older index files | Nothing says which of them belong together, and a copy may have an index without its orders |
| Bring the unnamed files' orders back to the nodes | One lost index can name half a million orders |
| Rebuild whenever an index is missing | An operator who is halfway through copying files back would get short lists in place of 503 |
| Rebuild from the files of orders, once for each announcement | It was built and then undone, as told below |
| Rebuild, but refuse each order that may be outdated | That is every order up to the loss, so the rebuilt index would serve nothing |
| Keep a row for each order that was ever recalled, and serve the others from a rebuilt index | It is the way forward for single orders, but needs a new table that grows for ever, and can't cover recalls by 0.4.0. Lists would still fail. There was no time to try it |
| **Keep a lost index in its place, and archive in front of it** | A reader that reaches the lost index fails, so no outdated copy is shown. A read of one order stops at the first index that has it, so later orders are served. It needs no new format |

The nodes can't know which orders the lost files held, nor which copies are outdated. The rebuild showed such copies all the same, and asked the providers before one changed. I had taken that for safe.
But a changed copy began a second history of the order, and when the lost files came back, the higher version won. A tester [had 4,998 refunded on a total of 3,998](bugs/bug-outdated-archive-copy-is-changed.md).
So the orders in a copy that is behind got 503 again, as in 0.4.0, until the shards [recorded what each batch held](archive-provenance.md).

## On real stores

Three nodes archived 320 orders, split one shard into four, and erased 30 of 40 customers with `erase-within=1m`. The files of 20 later orders were then taken out of the bucket. The last two rows were measured with the rebuild that has since been undone.

| | SeaweedFS | MinIO 2024-12-18 |
|---|---|---|
| Reads during the sweeps, all 200 | 3,450 | 3,358 |
| Erased addresses left after a minute | 0 | 0 |
| Orders that read 200, before and after the announcement | 0, 320 | 0, 320 |
| The 20 lost orders, and once their files were back | 503, 200 | 503, 200 |
