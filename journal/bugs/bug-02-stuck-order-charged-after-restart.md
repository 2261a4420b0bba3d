# A restart charged an order that was stuck in its renewal

**Found by** an independent model tester of the saga, on real processes. Seed 32141 had shown the second half before, untraced.

**How it showed.** An order was booked in doubt and got stuck. Its replay voided the hold, payment refused the new authorization, and it got stuck
again with `hold: none`. After a plain `down` and `up` it was authorized, confirmed and charged, with no operator.

**Cause.** After a cold start intake compares a stuck order with the ledgers, and retraces any replay that a restore may have forgotten. `parkedClean`
said that the step which parked had had no effect. In a renewal that step is payment, but the flag was read as the warehouse's, so the old booking
passed for the trace of a forgotten replay.

**Fix.** A renewal is a value of its own, `Renewal`, which keeps payment's first unused key. `ForgottenWork` holds the whole comparison, and in a renewal it believes
only a hold under that key or a later one, or a capture. Looking for the same mistake, a plain restart taken for a restore, gave two more:

- If intake had parked the steps' news, the order's step was behind the providers with no replay at all. A restart replayed it. Now only a capture counts there.
- A decline under a key that payment had given up in doubt made a stuck order `rejected`. It now counts only under a later key.

Seed 32141 had shifted before I could trace it, so its cause is inferred from the code: an operator's replay resumed a renewal that had been asked for before the restore, so payment adopted a forgotten hold that had expired.
An operator's replay now dates the renewal anew. A retraced one doesn't, and has its own scope, so that it can never make a hold.

**Tests.** `RenewalTest` crosses five origins and four stages, waiting and given up, with a restart and with a restore after five endings. Half of the seeds now restart all nodes at rest,
and fail if a dead letter changes. Seeds with short holds replay into a payment fault and take their copy there.

**Cost.** Slots have format 2 and stores format 5. Older ones are read.

**Wrong guess.** I first meant to retrace a renewal only if its forgotten hold was still live, which needs no new scope. An order that had been rejected since the copy would then have stayed stuck.
