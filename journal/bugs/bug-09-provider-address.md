# Bug 9: a mistyped address passed as a move, and paths could be swapped

**Found by** independent model testers of the connectors and of a record of requests.

**How it showed.** One node restarted with another provider's URL: of 18 orders 4 had two holds and 3 shipped unpaid. With `/eu` and `/us` swapped, 12 of 12 had two holds.

**Cause.** A region's name was its host and port, and any new name was taken for the same records.

**Fix.** The path is part of the name. Nodes sample an answered call for each region once a minute, and pass it round the founders, who store it. A founder with a new
address looks that call up there before it starts. If it knows of none, it makes one at the old address: an undo for a made-up order. Two founders connect only if they
share an address for each region, present or former, which catches a mistake at founding and on a new disk. The file has a checksum, and a damaged one counts as absent.

**Designs that I dropped.** Asking the provider to name its ledger would break every adapter. A mark that is always planted would put a foreign order into every
ledger. A check in each shard's store has nothing to go by in a shard whose only call is in doubt, and would leave a node running that can do nothing. Refusing every move that
has no known call would have refused the commonest one: putting a proxy in before the first order.

**Test.** `RegionMovesTest`, and `StartingIT.anAddressThatLeadsToOtherRecordsIsRefused`. They use new classes, so only the two scripts were run before and after.

**Cost.** A node can't move to an address that doesn't answer. Founders must begin with the same addresses. The file `regions` has a new format.

**What a tester of the fix found.** Founders of release 0.2.0 that each had an address of their own refused each other after the upgrade, so such regions are now marked as inherited. And a node
that had joined could start from its remembered list and call the old records, so founders now hold it to their addresses too. `RegionMovesTest` has both.

**Nodes that joined** stayed open for a while. With the list of their last start they connected to each other and called the old records. Three changes close that:

- A node that starts without a founder's answer calls nothing until a founder, or a node that has heard one, answers it over a connection whose lists agree (`ListConfirmation`).
  It can't do better: the old records still answer, and nothing on its disk says that the founders have changed.
- A joined node is given the former addresses too, so two of them are held to the same rule as founders.
- A founder that finds no other founder running asks the joined nodes in its map, and is refused if one of them calls other records.

The cost is that orders wait if all nodes restart and no founder does. The tests are `ListConfirmationTest`, `RegionMovesTest.twoNodesThatJoinedDoNotConnectIfTheyCallOtherRecords` and
`StartingIT.foundersDoNotChangeToOtherRecordsWhileANodeThatJoinedCallsTheOldOnes`.

**A mistyped address** could not be corrected once an order had tried it, since a region counted as called when a call was queued. It now counts when a request is first written
(`StartingIT.aMistypedAddressThatNoCallReachedCanBeCorrected`). One that reached some other server still can't be, as that server may have executed the call.

**Not covered.** A joined node that is left running through a change of records, against the manual, and that the starting founder can't reach. An address that stays the same and comes to lead elsewhere, and a copy of the records that is under a few minutes old.
