# With one node down, restarting a second closes the shop

**Found by** the project's own tests, and listed by a model reader of the journal. It is open.

**How it shows.** Node A is down. B restarts on a sound disk, and its start gate waits for A, so their shards answer 503 although B and C hold everything.

**Why no rule at the restart can mend it.** Take two histories. In the first, A is dead, C leads, and B restarts on its own disk. In the second, C leads and is then frozen. A and B elect A and commit an order,
A dies, B restarts on a copy of its disk from before that election, and C wakes. B's disk and all of C's state are the same in both, so B and C must act alike. If they go on, the second history loses the order with only one disk rolled back.

`-DONE_PEER` in [the model](../models/start-gate.pml) lets a gate open on one answer in just that view: the peer leads, has never restarted, and has the asker's very term and log. Spin finds a committed entry lost, with two terms and one restart.

**What is left to try.** The argument does not cover a step *before* the restart. While A is away, B could promise C to hear A no more until A has passed a gate, which needs C's answer. C would then know that nothing was committed without it, and
could answer for both. The price is that an A which was only cut off could not stand in for C until C has heard from it. That changes the gate, epochs and changes of members together. We have neither modelled nor built it.

**Test.** `LostDiskTest.aRestartOnASoundDiskWhileAPeerIsDownStopsNothing` is expected to fail.
