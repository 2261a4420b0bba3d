# One restart of two nodes can start a group cold twice (open)

**Found by** seed 1000386, one of 3,000. The fix in bug-restore-in-turn-goes-unnoticed.md caused it, and stays, since that bug showed a charged order as uncharged.

**How it showed.** An order that was placed 0.2 s after two nodes had restarted read `charge: unknown` until it had been looked up, and `verify` failed P15. Nothing false was shown, and the order was charged once.

**Cause**, by the seed's story and the code. One restarted node was elected and started cold. The other, on an empty disk, opened its gate 0.13 s later, deposed that leader as the fix has it do, and still voted with its doubt.

**Not tried**, for lack of time: a peer's answer could name the term of its last cold start, and a doubt could end at one that is later than the asker's own start.

**Test.** `ColdStartTest.aGateThatOpensAfterTheColdStartCausesNoSecondOne`, expected to fail.
