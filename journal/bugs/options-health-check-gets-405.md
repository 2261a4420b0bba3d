# HAProxy's default health check marked every node down

**Found by** a model tester (K94).

**How it showed.** `option httpchk /healthz` asks with `OPTIONS`, and three healthy nodes of three answered 405.

**Cause.** The probes had only `GET` and `HEAD`.

**Fix.** The three probes answer `OPTIONS` as they answer `GET`. A plain 204 would have kept a sick node in service.

**Test.** `RoutesTest.theProbesAnswerOptionsAsTheyAnswerGet`.

**Cost.** None.
