# Calls that were made under another list of regions

A customer's region follows from the length and order of a list, and nothing recorded where an order's calls had gone. So a change of that list hid
earlier calls from refunds, and from a recovery of data from before the change. The bugs are [a restore across a change](bugs/bug-restore-across-a-change-of-regions.md)
and [refunds after one](bugs/bug-refund-after-a-new-region.md).

## Options

| Way | Why it was or wasn't taken |
|---|---|
| Refuse every restore across a change | Safe, but a week of backups becomes useless with each change, and refunds still fail |
| Store the region in each order | It adds bytes to every order and call, the archive's orders lack it, and a number means nothing once the list is reordered |
| Store each list with its last stamp | A restore forgets the later lists, which are the ones that matter |
| Ask every region in every recovery | One region's outage would keep all shards closed |
| **Ask the regions that hold the shard's fences, once something shows a change** | Taken |

## The design

- A recovery asks the regions that the shard calls. It asks the rest of the list too if the group's stored regions differ from the node's, a fence is
  missing or stands under another region's number, or it finds a mark from after its data.
- The regions that it has found become the group's *former* regions. The group keeps a fence there as at its own, so cold starts, splits and later restores need no new rule.
  Recovery looks each order up at all of them.
- Before a call about an order from before that recovery, the node asks the former regions whether they know the order, and calls the first that does. Later orders pay one comparison.
- No region can show that another exists. So that recovery leaves marks, as fences that nobody calls under: one for each listed region, and then their count.
  A later recovery that finds a count without all its members stops. With the count inside each member's name, a recovery that died halfway would have blocked every later restore.
- A restored shard that finds none of its fences under one of its names, after a change, stops too. A rehearsal's simulators have none, so `--detached` is exempt.
  My first rule took "no fence anywhere" for a rehearsal. That is also what a shard sees whose only region was left out by mistake.

At first a group stored the list only when a term began at cluster version 5. A model tester found that a new or newly raised cluster then had none. From three regions to four, a shard
that kept the same two stayed open, and after a restore 12 of 120 orders read `charge: failed` and were charged again by their replay. The list is now stored at any version, since 0.4.0 ignores it.
A cluster that goes back to 0.4.0 and changes its regions there needs one more `recover` when it upgrades again.

The Spin models have one region for each provider, and were not extended. The rules at each region are unchanged.

## What is left

- Changes that left no mark, and providers that replace another, were open here. [Adapters' ids](adapter-ids.md) have closed them.
- Each recovery moves the stamp up, so orders from before it pay the look-ups for as long as the group has former regions.
