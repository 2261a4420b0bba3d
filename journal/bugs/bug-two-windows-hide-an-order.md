# With the shopper's page open twice, a new order showed up to 20 s late

**Found by** an independent model tester of the clients and pages, in Chromium on real processes: 18.6 s, against 0.15 s with one window.

**Cause.** Over HTTP/1.1 all of a browser's windows share six connections to a node. Two pages with three open orders held all six in waits of 20 s, and each list queued behind them.

**Fix.** A page that did not come over HTTP/2 or HTTP/3 waits for 2 s at a time. Locks between windows would need a secure context, which is just what such a page may lack.

**Test.** "over HTTP/1.1 two windows' waits don't keep a new order out of sight", in `tests/pages/truth.test.js`.

**Cost.** Such a page reads each order that it follows every 2 s, and not every 20 s. A list can still queue for about 2 s for every two windows.
