# Orders that are accepted while one service is rolled back are lost by the remedy

**Found by** a model tester, on real processes (K118). **It is not fixed, and no fix was built.**

**How it shows.** With `--service-nodes`, payment's folders alone are put back. Orders get 202 until payment has a leader that shows this. `status` then demands a restore of every node, after which they read 404.

**Cause.** Intake can't tell a service that is down from one that is about to start on old folders, and it must accept orders while one is down. `recover` refuses a shard whose groups have forgotten events.

**The way to try.** If intake is not the old one, let `recover` restart the streams and plan every open order anew. That needs a scan for open orders whose events the old service has forgotten, and an ending for those whose
payment token only it had. [An earlier attempt](bug-37-orders-that-never-finish.md) came before fences.

**Test.** `RecoveryTest.anOrderThatIsAcceptedWhileOneServiceIsRolledBackOutlastsTheRemedy` is expected to fail.
