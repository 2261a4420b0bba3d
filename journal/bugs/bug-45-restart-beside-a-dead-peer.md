# With one node down, restarting a second closes the shop

**Found by** the project's own tests, and listed by a model reader of the journal. It is K37, and is open until [another node has the dead one's place](../third-member.md), or the dead one is declared gone.

**How it shows.** Node A is down. B restarts on a sound disk, and its start gate waits for A, so their shards answer 503 although B and C hold everything.

**Why no rule at the restart can mend it.** Take two histories. In the first, A is dead, C leads, and B restarts on its own disk. In the second, C leads and is then frozen. A and B elect A and commit an order,
A dies, B restarts on a copy of its disk from before that election, and C wakes. B's disk and all of C's state are the same in both, so B and C must act alike. If they go on, the second history loses the order with only one disk rolled back.

`-DONE_PEER` in [the model](../../tests/models/start-gate.pml) lets a gate open on one answer in just that view: the peer leads, has never restarted, and has the asker's very term and log. Spin finds a committed entry lost, with two terms and one restart.

**What an orderly stop could do.** The argument does not cover a step *before* the restart. B can stop its replica, and leave its last term and position with C alone, which keeps them in memory for B's next life. They bound all that
B ever acknowledged, so they can stand in for A's answer. With `-DLAST_WORD` the model holds in all 68 million states of two terms and two restarts. If B leaves them with both peers, Spin finds a committed entry lost.

**Why it is not built.** It fails with twins. With `-DLAST_WORD`, [that model](../../tests/models/twins.pml) loses a committed entry after 7.5 million states. B starts on its last word, so only C learns of its new epoch. C then restarts
without its epochs, and gets an earlier one from A. A second process of B now passes its gate while the first is still open, and each makes a majority with one peer. Today's rule survives those faults, since both peers hold every epoch that has opened.
Without C's restart the model holds, in 7.0 million states. With [changes of members](../../tests/models/membership.pml) no entry is lost in all 5.9 million states without writes. With one write the search ran out of memory at 34 million, with no violation.

Nor would it be small, or close the bug. It needs a message and its acknowledgement after Raft has stopped. With one peer to vouch for it B would start its groups cold, unless its word carried its standing too. And it does nothing after a crash, which is the test's case.

**Test.** `LostDiskTest.aRestartOnASoundDiskWhileAPeerIsDownStopsNothing` is expected to fail.
