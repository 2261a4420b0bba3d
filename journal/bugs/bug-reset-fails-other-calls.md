# A provider that dropped the connection over some calls got healthy orders stuck

**Found by** an independent model tester of the clients and connectors, as a lead.

**How it showed.** The provider reset the connection on each call for one item. With a budget of 6 s, 175 healthy orders became stuck.

**Cause.** Over HTTP/2 all calls shared one connection, so each reset failed every call in flight, and their retries met the next.

**Fix.** `StreamCap`: each such loss halves the calls that may share a connection, down to one, and the number doubles after each 2 s without a loss. The gate's kinds of order can't help
here, since most of the calls that fail are healthy ones.

**Test.** `ConnectionPoolTest.keepsCallsApartForAServerThatDropsTheConnectionOverSomeOfThem`.

**Cost.** Healthy calls still fail until the number has fallen. While the resets last a node uses a connection for each call, up to its limit, and has no more calls in flight than over HTTP/1.1.
