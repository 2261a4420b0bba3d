# A restore lost long shipments that ended alike

K62, found by a model tester in release 0.4.0.

**How it showed.** Three parcels had a long carrier and numbers that ended in `RU`. All got 202, and one came back from a restore.

**Cause.** A long shipment is spelt in the keys of several notes. The last pieces were equal, so their keys were, and the warehouse stored only the first.

**Fix.** Each key begins with its shipment's place in the order's list, as in `p2-shipment2of2-55`. The key's digest would have taken 17 characters from each piece, and so changed how texts are cut. The place takes four, which fit, and release 0.4.0 reads such a key as before.

A shipment that 0.4.0 noted takes a piece that it lacks from an earlier shipment, if just one of those has the right length. The ledger has no more than that: if two different endings fit, the shipment stays lost. One whose notes were cut off half-way, and which therefore got 503, could get its neighbour's ending. New notes never borrow.

**Test.** `RecoveredChangesTest.longShipmentsThatEndAlikeAllComeBack`, with the keys of both releases.

**Cost.** None.
