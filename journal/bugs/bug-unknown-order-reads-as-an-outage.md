# The orders page and the commands took `order_unknown` for an outage

**Found by** a model tester of [that answer's change](../gaps-in-a-history.md), by reading, and then shown on real nodes. No release had it.

**How it showed.** A shopper's page kept the card of a lost order, and never said that the order could no longer be found, as it does after a 404. `dead-letters cancel` asked for such an order for 16 s before it gave up.

**Cause.** Both went by the status 503. The Java client, `load` and `verify` had been taught the new code, and these two had not.

**Fix.** The page treats the code as it treats `not_found`. A command takes it as final, and ended after 3 s in the same run.

**Tests.** `ApiTest.anUnknownOrderIsAskedForOnceAndLeavesNoDoubt`, and "so is one that old folders may have lost" in `tests/pages/truth.test.js`. Both failed without the fix.
On real processes, `experiments/finds/unknown-orders/unknown_ids_through_an_upgrade.py` (at commit 185d7e7a).

The console had the same mistake: its dialogs said "It may have started". They now say that the action didn't work, as after a 404.
"an action on an order that the cluster does not know has not started" in `console.test.js` failed before. The browser is real there, and the answer is planted.
