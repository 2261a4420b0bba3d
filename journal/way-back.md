# The way back after a raise

**The problem (B3).** A restore to before a raise takes the nodes' data back to the earlier cluster version, but the providers keep the later version's calls. Release 0.5.0 accepted such data, took a booking for a confirmation and a hold for the total, and charged wrongly. Neither 0.5.0 nor 0.6.0 can be changed, and copies of the data folders lead to the same state as the backup does. So the refusal has to come from the adapters, through something that those releases already read.

An earlier release can do harm in two ways, and each has its rule. `tests/models/way-back.pml` has both, and fails without any of their six parts.

## It must not recover

Every recovery begins by listing the fences of its shard's family. Before the version is raised, each family gets one more fence at every adapter, whose text is `cluster-version-N`. The contract lets a fence be any ASCII text, so adapters need no change. Releases 0.5.0 and 0.6.0 fail to parse the list, and wait before they have changed anything. Later releases read N, and stop if they don't speak it.

| Option | Why not |
|---|---|
| Restore the latest version with any data, so that there is no way back | The way back is a promise |
| A mark in the backup | Copies of the folders don't pass through it |
| An incomplete list of regions, which both releases honour only for data that is older than the mark | They advise `--forget-lost-orders` for it, and that option would then overcharge |
| A mark among the settings' marks | Release 0.5.0 doesn't read those, and 0.6.0 would take no API key after any start |
| Marking after the raise, by each shard | Calls of the new version could leave before the mark |
| Lifting the mark once the later orders have finished | The older backup and the copies are still there. The model shows the wrong charge (`MARKS_ARE_LIFTED`) |
| A new lineage for the cluster that has gone back, so that the mark stays behind | It would let the earlier release recover again. But a second restore would have to search both lineages, and the backup's folders are named by it. Not built |

A mark is for good, so the node first asks every node for its release, and marks nothing for a raise that the directory would refuse. It takes the lineage from the shards' callers, because a cluster that 0.5.0 has restored has it nowhere else.

**The limit.** A cluster that 0.6.0 has raised to version 6 gets no mark until its raise to 7, so 0.5.0 could recover it wrongly meanwhile. One reader compared the two releases' code, and argued that this can't be closed while 0.6.0 may recover:

1. A cluster that only those two releases have run has met no code that can still be changed.
2. Once this release runs, its nodes can't act in the wrong recovery, which is made by 0.5.0 from a copy of its own data. Only the adapters take part.
3. An adapter can't tell who asks. Both releases send the same bytes to list fences, to install one and to list calls, and neither names itself.
4. So the answer would have to stop one and not the other. Whatever 0.5.0 fails to parse in a list of fences, 0.6.0 fails to parse too, since it reads the same fields in the same way and two more.
5. Of what both parse, they differ in one thing: 0.5.0 takes the mark of a replaced adapter for an incomplete list of regions. That stop advises `--forget-lost-orders`, which overrides it and then overcharges. It would also make 0.6.0 look for an adapter that never was.

What remains is to stop both, which the raise to 7 does. Doing that sooner would take `recover` from 0.6.0 while going back to that release is still promised.

**That argument has a gap.** Another model checked it against both releases' code, and ran nothing. Steps 2 and 4 hold: no list of fences is read by 0.6.0 and refused by 0.5.0. Step 3 holds for each request alone, but not for their order. Just before 0.6.0 raises a timeline, it lists `LINEAGE/settings/` at every region (`Fencing.raise`), and 0.5.0 never asks for that list. Step 1 holds only while the adapters are old too, and they can be upgraded without the nodes.

Step 4 also holds only for lists of fences, and a recovery reads look-ups too. [Both leads were then tried](#a-raise-that-left-no-mark).

## It must not carry the recovered orders on

After the new release has recovered the data, a rolling restart onto 0.5.0 asks no adapter anything. That release then captured the parked orders and never dispatched them.

A recovery that finds a mark above the cluster's version now *reserves* each group: it leaves a `closed_reason` in the fence's row, which every release heeds and shows, and a field that tells later releases to overlook exactly that text. The shard lifts this by itself once the orders from before the recovery have finished.

Keeping the cluster at the later version, and lowering it afterwards, would make an earlier release refuse to start, which is kinder than a closed shard. But new orders would keep using the later formats meanwhile, so the wait would never end.

## A raise that left no mark

`experiments/unmarked-raise/run.py` runs the real releases. It raises a cluster with 0.6.0, restores it to before that, and judges three orders: one waits, one is plain and one is amended. Each row is one run. The first five had a proxy for the adapter's rule.

| The adapter's rule | Who recovers | Result |
|---|---|---|
| None | 0.5.0 | All three are charged wrongly |
| A fence of a higher timeline needs a recent reading of the settings' marks | 0.5.0, and 0.6.0 | The first waits, and the second recovers rightly |
| The same | 0.5.0, after the nodes have once started on 0.6.0 | **All three are charged wrongly.** A start reads those marks too |
| Look-ups are padded | 0.5.0 | The three stay undecided, and end rightly once the nodes run this release |
| The same | 0.6.0 | It recovers rightly |
| The same, in the simulators | 0.5.0, and 0.6.0 | As above |
| The same | 0.6.0, and the nodes then go back to 0.5.0 | **Two are charged their right amounts, and never dispatched** |
| The same | This release, and the nodes then go back to 0.5.0 | The shard stays closed, and all three end rightly under this release |

The first rule guesses the caller from the order of unrelated requests, and so fails. The padding guesses nothing: both releases get the same answer, and only 0.6.0 can read it.
Both refuse a look-up whose verdicts hold over 64 KiB, and 0.6.0 reads `short` into the field in which both keep `decline_code`. So 256 entries of an unknown operation, each with a long code and a `short` of null, count as 71 KB for 0.5.0 and as 5 KB for 0.6.0.
That rests on an accident of two parsers, but neither can change any more. To keep the padding from people and other programs, it is added only while the order's caller has no lease under its present fence. Release 0.5.0 never takes one, and later ones do as the shard opens.

| Other options, weighed by reading | Why not |
|---|---|
| Answer 409 until the lease is renewed | It is cleaner, but 0.6.0 renews only after its recovery. Each of its recoveries would open with undecided orders, and exit with 1 |
| Refuse captures from a term without a lease | Payment can't tell a plain order of version 6 from one of version 5, whose way back to 0.5.0 is promised |
| Add one verdict whose result only 0.6.0 knows | Those results all make a hold or a reservation, which 0.6.0 would believe |

A recovery by this release needs no mark either. A booking that awaits its dispatch shows version 6, and the shard is reserved as above.

**What is left** needs code that is not ours or can't change. An adapter that is not built on the library has no padding. And once 0.6.0 has recovered an order, 0.5.0 sends only its capture, which is the same as that of any order of version 5.

## What it costs

- A raise makes one more request for each founding shard and region, and fails if an adapter takes none.
- A cluster that has gone back needs the later release for every further recovery.
- After each recovery at the earlier version, a shard reads its unsealed orders once.
