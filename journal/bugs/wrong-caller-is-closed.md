# A full server closed a caller that held a kilobyte

**Found by** a model tester, on 0.7.0.

**How it showed.** During a crowd on `/metrics`, a node closed a connection that held 1,025 bytes, and one ordinary read got no answer.

**Cause.** Past 128 MiB, `HttpServer.hold` closes the caller that holds most beyond what it has lately taken. A crowd that reads its answers has taken more than it holds, so any other caller looked worse.

**Fix.** Only a caller that holds at least half of the average can be chosen. The others hold under half of the memory together.

**Test.** `HttpServerTest.aCallerThatHoldsLittleOutlastsOneThatTakesMuchAndHoldsMore`.

**Cost.** None.
