# Recovery needs every adapter that has had a shard's calls

## The problem

[Former regions and marks](former-regions.md) left three tests that were expected to fail.

- A provider that replaced another under the same number looked like one that had lost its fences. A restore to before the change found none of the first provider's orders, and charged their keys again.
- A change of regions under release 0.4.0 left no marks, so a restore with the list of its time did the same.
- Such a change kept no former regions either, so refunds of earlier orders failed.

Reading the code showed a fourth. A plain `recover` after a change of provider went on without the old one, also while orders had holds there.

## Options

| Option | Why it was or wasn't taken |
|---|---|
| The operator tells each adapter its predecessor's id | One more option to forget, and it tells nothing to a restore that lists only the predecessor |
| Stop only restores at an unknown id | It leaves the fourth case, and the old provider's orders could never be refunded |
| Require that a change keeps one of the old adapters in the list | The marks would then form a chain. But a region in the list gets customers, which is what a change of provider wants to end |
| **Every recovery stops at an id that it can't reach, and a list can have regions without customers** | Chosen |

## The design

- From cluster version 6, the fence row keeps the id of each region's adapter (`AdapterIds`). It is taken only from an answer that also shows the group's present fence, or from a recovery.
- A recovery stops if no listed region has one of those ids (`RegionCensus`). A region that is written as `former:URL` satisfies it, keeps the shard's fence, and gets no new orders.
  The old adapter is thus present at the change and gets the marks, so a later restore that lists only it stops too.
- If the operator gives an adapter up with `--forget-lost-orders`, the recovery tells its successors by a mark with that id. A restore of data that names no adapter then still stops.
- Data from before version 6 names no adapter, and nothing anywhere can show a change that an earlier release made without marks: the data and the listed providers are the same whether or not
  another provider ever had calls. So its recovery stops until the operator gives `--all-regions-listed`.
- `--search-all-regions` makes every listed region a former one for all orders so far. Doing that at every upgrade would need no operator, but every shard of every cluster with regions would
  then depend on all regions at each cold start, for a change that few have made.

## Wrong guesses

- I wanted a new phase for the operator's word. The report is stored, and release 0.5.0 can't read a new value, so it is a flag beside the old phase, and only the API names it apart.
- A stop at an unknown id first left the shard open, since a lost fence closes nothing. An open shard reports `open`, so `recover` would have said that all was well. The stop now closes it.
- A group learns an id a moment after the region has taken its fence. To cover that moment, recovery at first also stopped at a region without an id that didn't name the shard. Seed 77 lost a region's
  fences before the id was known, and never recovered. A group now counts as naming its adapters only once it has every id, and is treated as older data until then.
- The check of a new address took a successor for an old copy of its predecessor, because it had a later fence and fewer calls. It now compares positions only under the same fence.

## Cost

An order pays nothing. A group makes one request and one commit for each region, once. A former region must answer at each recovery and cold start, and each call about an earlier order
first asks it whether it knows that order.

## Giving up every adapter at once

If both providers were given up at once with `--forget-lost-orders`, neither old adapter got a mark, and a later restore that listed only those two charged the successors' orders again.
Its data and its adapters are then the same as if nothing had changed, so no check at that restore can help. We could ask for `--all-regions-listed` at every restore, but operators would learn to give it always.
So the change itself is refused: a recovery must reach one of the adapters that the shard's data names. Any copy then names an adapter that was present at the next change, and has its marks.
If all adapters' databases are lost together, the operator gives a successor its predecessor's id. That is then one adapter whose database was emptied, which recovery already handles.

## A second reader on the rule that seed 77 removed

Removing the rule was half right. It stopped at `--forget-lost-orders`, which is too much to ask of an adapter that has only lost its fences. But "treated as older data" covered only restores.
A plain `recover` of a shard without ids still went on at an adapter that had replaced the one with its holds, which is the fourth case above. That was so at cluster version 5, and at version 6
for as long as `GET /v1/fences` failed. Such a recovery now asks for `--all-regions-listed` if no listed adapter knows one of the shard's names, and closes the shard meanwhile
(`RegionChangeTest.aRecoveryStopsAtAnAdapterThatHasNeverHeardOfAShardWhichKnowsNoIds`). The case of seed 77 costs the operator that one word.
