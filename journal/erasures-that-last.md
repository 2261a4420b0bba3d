# Erasures that last

[An erasure](erasure.md) was known only to its shard, and only until its sweep.

## Through a restore

| Option | Result |
|---|---|
| Write erasures to the backup's store | A restore of copied folders has no store. Not built |
| One note for each customer | A note belongs to an order. Recovery would have to withhold and walk all of a customer's orders, archived ones too. Not built |
| A wish on each order, as for a cancellation | An outage would keep the data. An order has room for one wish, and is not finished while it has one, so a repeat would get 409. Not built |
| **Erase at once, have each order noted, and hold back only the 202** | Recovery treats the note as it does a shipment's, also for an archived order |

Both providers are asked, and the first answer counts, so an erasure works in a payment outage. An erased order costs two calls. With both providers down the data goes, and the answer is 503.

The first version answered 202 with both providers down, and still passed the test of a restore. A scan does not see the rows of its own transaction, so the step found no note to wait for. The wait is now a step of its own.

A worse mistake passed all the new tests and 60 seeds: recovery erased every order that had been undone. `Ledger.hasNote` also looks for the marks of release 0.3.0, and took any plain undo for the mark of a decision that had none.
`ArchiveTest.ordersThatWereArchivedAfterTheBackupComeBackWhole` and one seed in the next 100 caught it. P31 sees that only for a customer who is erased later.

After a recovery, an archived order with a note is withheld until it has come back, which took some seconds for 40 orders. A repeated erasure does not wait for those.

## When the adapters have deleted their calls

An adapter may delete old rows, and then answers 410 for its list. `recover --forget-lost-orders` went on without that list, and so without the notes.

| Option | Result |
|---|---|
| Also record each erasure in the backup's store | A cluster without a backup has no store, a moved backup leaves the record behind, and the 202 would wait for a third system. It adds a witness only where both adapters have lost their databases, and then no promise about a restore holds. Not built |
| Mark each erasure with a fence, as settings are | It needs no new contract, but the list of fences has no pages, and every start reads it. Not built |
| A list of all erasures, like that of returned refunds | Every shard would read every erasure that the adapter has ever had, and bring each archived order back to see whether it is erased. Not built |
| Erase everything that such a recovery can't vouch for | It destroys the addresses of 40 million customers to protect a few. Not built |
| **Adapters keep those notes for good, and list them by themselves** | The same list, callers and positions as in any recovery, with `reason=erased`. Cluster version 6 requires the ability `erasures` |

Recovery asks the adapter for its abilities first. Had it taken a 404 or 410 to mean "no such list", a proxy's answer could have undone an erasure. A declared list that fails makes recovery wait.

Two further corners showed once an order could come with its note and no other call:

- An order that was open in the backup, and later rejected and erased, stayed open and kept its address. Only a finished order can be erased, so the ruling now cancels it. A booking stands for good, so a confirmed order is still confirmed.
- An order from after the backup with no standing call was dropped from the recovery, and the archive's search then brought back its copy from before the erasure. The shard now remembers the erasure in that case too, and erases what the search finds.

The manual's steps for switching a former region off also left a gap. That region takes the notes of its own orders until its last day, so its database must now be kept for as long as any backup from before that day.

## Through files that are put back

| Option | Result |
|---|---|
| Sweep when a move is announced | This was there. A single file needs no announcement, and a sweep knew only what a surviving replacement showed |
| List the files, and sweep if an original is back | The shard would need a record of each replaced file and of its latest replacement, through splits and restores. Not built |
| **Remember each erased customer, and sweep by the clock** | It also mends a sweep that has missed a file for any other reason |

The shard keeps one row for each erased customer, with the id that the erased orders keep anyway. A sweeper holds them all in memory. A shard that has ever had an erasure reads its archive twice a day by default.
One that has erasures all day did so four times already.
