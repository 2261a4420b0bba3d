# A restore forgot cancellations, and used versions again

**Found by** the project's own seeds (3747), and shown on real processes by an independent model tester.

**How it showed.** An order that was stuck in the copy was cancelled. After the restore it was stuck again, and the usual bulk replay shipped and charged it. Versions went back to the copy's.

**Cause.** A cancellation with nothing to undo called no provider, and the providers are the only memory that a restore leaves. A void alone doesn't tell a cancellation from a renewal.

**Fix.** A cancellation always sends an `unbook` and a `void`. The void's key counts from 1,000,001, so a look-up can tell it with no change to the providers' API. Nothing waits for a mark, because the usual
cancellation happens while one provider is down. An unfinished order's first version after a cold start is the time of day in milliseconds.

**Wrong guesses.**

- A floor for versions from the store's incarnation. The same copy can be restored twice, and gives the same incarnation twice.
- That the warehouse's mark would be found anyway. After a cold start, payment that found no hold let the later steps skip their look-up. `RestoreTest` shipped four cancelled orders that way. Stock now always looks.

**Tests.** `RestoreTest`: every cancelled ending must now read `cancelled`; `oneProviderIsEnoughToRememberACancellation`; `aVersionIsNeverUsedAgainThoughTheSameCopyIsRestoredTwice`.

**Cost.** Up to two more calls for each cancellation. After a restart of all nodes, an order that waited at payment takes three look-ups instead of one. Versions can have 13 digits.

## What can't come back

Take two histories with the same copy, the same ledgers and the same requests after the restore. The restored cluster must act alike in both.

- An order that was accepted after the copy, and a cancellation, may both have reached no provider. That history can't be told from the one in which they never happened.
- If the order did reach a provider, the ledger has it under an id that no node knows, and a look-up needs the id. A repeated key could only find it if ids followed from keys. They follow from the time, and lists, the archive and
  the feed are ordered by them. Even then a look-up returns no basket, and every new order after a cold start would need a look-up before its 202, which an outage of payment would turn into a refusal.

Seed 201958 then showed one version for two states: a clock that was an hour ahead at one cold start left the version above the time at the next. The time is now payment's, and a version that is already above it leaps to that time plus whole days. My first try was a random leap, which 4 of 2,400 seeds showed to fall after a restore.

## Finished orders

The seeds then found versions that still fell. An order was finished in the copy, got a dead letter for a refused mark in the lost time, and so a new version that showed nothing new. After the restore nothing looks at a finished order.
Once an order's money is settled, only a new entry in its history raises its version, and the replay of a late letter adds none (`IntakeTest.aFinishedOrderKeepsItsVersionThroughADeadLetterThatShowsNothing`).
