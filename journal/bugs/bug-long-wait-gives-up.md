# A long wait gave up at its second failed try

**Found by** an independent model tester of the clients, who listed it as a lead: 5,220 of 30,000 waits threw after a pause of one node and, 13 s later, a kill.

**Cause.** The client gives up 10 s after a call's first failure. A resent wait that a healthy node held for longer had used that time up.

**Fix.** Time that a node was asked to wait doesn't count. The limit of six tries stays.

**Test.** `OrderClientTest.aLongWaitOutlastsTwoFailuresThatAreFarApart`.

**Cost.** None.
