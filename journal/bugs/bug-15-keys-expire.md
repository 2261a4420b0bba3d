# Bug 15: with an archive, an idempotency key is forgotten

**Found by** a model that read the manual for broken promises, and shown on real processes by an independent model tester who checked a record of
clients' requests. It has three parts. Two are fixed, and the first can't be.

## A key that is repeated after its window makes a second order: no fix is possible

Three promises meet here: a key makes one order for ever, the records against duplicates are bounded, and orders are accepted while the archive is down.
Suppose that the archive is down and the nodes keep at most B bits about old keys. A client chooses its keys freely, so after more than B orders two
different sets of used keys leave the same B bits. Take a key that is in one set and not in the other. The nodes must answer it alike in both cases. If they
accept it, it is a second order in one case. If they don't, a new order is refused in the other. One of the three must give way.

| Tried on paper | Why not |
|---|---|
| Archive each key's digest, and ask the archive for every new order | The archive's outage stops the sale, and every accept waits for a bucket |
| The same, with a Bloom filter of all keys on the nodes | At 10 bits a key it grows by 324 MB a day at 3,000 orders a second, and 1% of new orders are still refused in an outage |
| Ask the archive only while it is up | The second charge then depends on an outage, which a client can see even less than a window |
| Accept every order, and ask the archive before its authorization | The key still names two orders, though only one is charged. No order settles while the archive is down, and each costs a read of a bucket |
| Ask only for customers who have expired keys | That is bounded, but after a week it is every returning customer |
| Refuse keys that are too old | A key carries no time, and today's clients choose any text |

A second model read the argument for holes. It added the two rows before the last, and found none.

The default, with no archive, gives up the bound and keeps every key. With an archive the window is stated. The last row was built later, [for keys that do carry a time](../dated-keys.md).

## The window shrank from eight days to one when a disk filled: fixed

**Cause.** A filling disk sends orders to the archive after 10 s, and the key's window began then. A leader whose clock was days ahead did the same.

**Fix.** A key's row now holds the store's elapsed time at its acceptance. When its order leaves, the key is filed with the time at which the order would
have been due. The check that reads each epoch before it is dropped carries such a key into the next one, until that time has passed. A key of an earlier
release has no time, and counts as accepted when it is filed.

My first plan was one epoch for each future window. Every new order would then have looked in nine epochs where it looks in two. My second was to work the time
out from the order's stamp, which needs no new field, but is a time of day.

**Test.** `ClientKeysTest.anOrderThatLeavesEarlyKeepsItsKeyForAsLongAsAnyOther`.

**Cost.** About 6 bytes a key, by the encoding. A disk that is too small for eight days of keys now fills with them and refuses orders, where it used to forget keys.

## A key could expire while its order was back on the nodes: fixed

This was only reasoned. `ClientKeysTest.anOrderThatComesBackTakesItsKeyBack` reproduces it: late news fetches the order back, it gets a dead letter and stays, and
two windows later its key makes a new order.

**Cause.** The archive's copy had nothing of the key, so the returning order could not find it.

**Fix.** The copy keeps 3 bytes of the key's digest. The returning order looks for its stamp among the keys that begin so, and takes the key back. An order that an
earlier release archived has no such hint, and searches up to 65,536 keys of its bucket. A key that had expired before the order came back stays expired.
