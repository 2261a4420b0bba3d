# Large shards are never rebuilt

**Found by** two independent model testers of the core, on real processes: one with large stores, and one behind a slow link.

**How it showed.** Two nodes that fetched stores of 375 MB from one source gave up in turn every 8 s, and started again from nothing. Behind a link of 4 MB/s one transfer of 55 MB carried 592 MB and never ended.

**Causes.**

- One thread both verified a whole store and read the chunks, and a reader gave up after 5 s without its chunk. A reader whose own disk was slow lost its export after 10 s in the same way.
- A repeated request got the whole chunk again, although the first copy was still in the connection. The slower the link, the larger the chunks grew.
- Giving up threw away all that had been fetched.

**Fix.** Verifying has a thread of its own. Each side tells the other that it is at work, so only silence counts. A transfer that is given up keeps its files for five minutes and goes on from its last chunk.
A repeated request gets a few bytes that say "already sent". They travel behind the chunk, so a reader that sees them first knows that the chunk is lost, and asks again by a new number. A chunk grows only as far as the link has carried one in 0.75 s.

**Other fixed times over work that grows with the data.** A start after damage read every store before the node answered anybody, while `up` waits three minutes. It now checks at most 1 GiB, and reads the damaged rows in the background.
Checkpoints [waited for merges](bug-41-long-merge-stops-the-node.md). Moves and drains have no deadline. A start reads the log, which is bounded, and each file's index, which is about 5% of the rows.

**Wrong guess.** A first test stalled the disk again and again, and failed with the fix too: the store grew faster than that disk could copy it.

**Tests.** `LargeSnapshotTest`, of which every case failed before, and `DamagedCopiesTest.aStartDoesNotWaitUntilDamagedRowsHaveBeenReadThrough`.

**Cost.** New fields in the snapshot's messages.

**Very slow links (K43).** A link of under 100 KB/s still could not carry a chunk in the reader's 5 s. Now a reader that asks for the same place again gets 8 KiB, and a quarter more with each chunk that arrives (`ChunkCeiling`).
Shrinking chunks by their time alone was rejected: a disk that takes seconds for any write would get the smallest chunks too, and its repair would take sixty times as long.
`LargeSnapshotTest.aVerySlowLinkCarriesASnapshotInChunksOfTheUsualSize`, at 8 KiB/s, was an expected failure.
On real processes, `slow_repair.py` rebuilt a store of 0.9 MB over 40 KB/s in 45 s, after one silence. Release 0.4.0 had fetched almost nothing after 200 s. Each ran once.
