# The outbox relay filled a slow link with repeats

**Found by** a model that read the code, as a lead. It was reproduced only in the simulation.

**How it showed.** Between services on different nodes, a link that carried 200 KB a second stalled for 12 s. Half a minute later 257 of 1,000 events had arrived.

**Cause.** After half a second without progress the relay sent its whole window again, behind the copies that the link still held. Receipts for repeats were no progress, so it never stopped.

**Fix.** After a silence its window starts at one batch and grows by what is acknowledged, and any receipt with a mark ends the silence. A first attempt reopened the whole
window at the first receipt, and still filled a link on which one batch took half a second.

**Test.** `SagaTest.aSlowLinkThatStallsIsNotFilledWithRepeats`.

**Cost.** A few more round trips after a silence, unless the subscriber has a new leader.
