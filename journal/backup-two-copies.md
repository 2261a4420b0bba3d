# Each file of the backup twice

**The problem.** A restore needs every part of a base and every segment since. The nodes read 4 MB of a base each minute, so damage to a large one took hours to find. No rate of checking is enough, since a file can go bad a moment before the nodes are lost.
The known issue named only bases. Going through the other kinds of file showed that a lost segment was worse: it cut off all later segments, and only one was sampled each minute.

Only the option in bold was built.

| Option | Why not, or why |
|---|---|
| Keep two bases | An older base needs more segments, each of which is still a single file |
| Each segment repeats the entries of the one before | No more requests, but the last segment has one copy, and that is the one for which a 202 has just waited |
| Parity over the parts of a base | It would save nearly half the bytes of bases, and do nothing for segments |
| **`NAME` and `NAME.copy`, with the same bytes** | It is one rule in `BackupFiles`, for every kind of file, and `cp` can mend either |

Release 0.5.0 ignores the second name when it lists, and deletes it with the first, so this applies at cluster version 5 too.

## What two copies alone would have missed

- **A leader dies between its two writes.** No 202 rests on that segment yet, but the next leader's chain does. So whoever goes on from a segment, or names another node's base, first completes the pair.
- **The last segment's first copy is lost.** The search for a chain's end lists names, and would have ended one early without a word. It now counts either name.
- **Chains of 0.5.0.** A segment says which chain has been doubled, and since which base. A leader of 0.5.0 passes both fields on unchanged, so the first no longer names its own chain, and the next newer leader writes a base at once. Looking for a missing copy would not have done: a leader that died before its base was finished would have left no sign.

## Cost

An order costs no call and no commit more. The backup's bytes and writes double, and the minute's check reads both copies. The two writes of a segment follow one another, which `backup-wait` adds to each 202.

## Tests

`BackupFileLossTest` runs through a split and a power cut, and then deletes, damages and empties each file in turn. Each restore must reach the same segments. It also restores from the first copies alone and from the second alone.

## Three smaller holes

**A clock that stays wrong** misled `restore --before`. Segments are now dated by the middle of the node's and the providers' clocks. That leaves a node which starts while both providers are down. Its peers' clocks would not help, since the nodes of a site usually share their source of time.
Such segments are marked, with a lower bound that follows from the chain before. A chain's age is exact, so one checked segment dates all the others, and a leader writes one as soon as a provider answers. Only a chain that ended unchecked is in doubt, and a restore to a time that it may span is refused. Leaving such a chain out was the other choice, and would silently have lost orders from before that time.

**A stop that left orders out** only logged a warning. Waiting longer would have the supervisor kill the node, so it exits with 75. The first version missed the leader that stops last: it had lost its majority long before, and had forgotten the term. A node now remembers each term that ended ahead of the store, and checks at its stop that an heir has shipped the rest.

**One node tried a new place.** From cluster version 6 all running nodes do. Refusing the change while a node is silent would block the repair of a backup during an outage, so such a node is passed over. Every node tries the place whenever it starts or the setting changes, and repeats that until it works.
