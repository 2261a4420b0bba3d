# Recovery parked a replayed order at a step that it had never tried

**Found by** seed 8236567 of the simulation, as a breach of P11.

**How it showed.** With a retry budget of 15 minutes, an order read `stuck` at shipping with `warehouse_unavailable` when it was 77 s old. The warehouse was healthy, and had never been asked to book it.

**Cause.** The backup had the order stuck at stock. An operator then replayed it, and its goods were reserved. Recovery found the reservation, moved the order to shipping and counted the replay, but kept the backup's status. The old dead letter no longer fitted, so recovery made up a new one that blamed the step's provider. The seed's second recovery played no part.

**Why it hid.** An order is usually stuck because its budget is spent, so the false reason looked timely. This one was stuck early, on an expired hold. `RestoreTest` expected the second `stuck`, and replayed the order once more.

**Fix.** An order stays stuck only at the step at which the backup has it. One that the providers show past that step goes on, as its operator asked.

**Test.** `RestoreTest.aStuckOrderThatAReplayTookPastItsStepSinceTheCopyGoesOn`.
