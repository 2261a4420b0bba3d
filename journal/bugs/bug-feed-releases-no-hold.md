# The feed released holds that never were, and lacked a tracking number

**Found by** a model tester (B40).

**How it showed.** A cancelled pre-order got `payment.released`. A tracking number that came with the dispatch was in no event.

**Cause.** The release was guessed from `hold: none`, and two checkers demanded it. The dispatch had no event.

**Fix.** Payment says whether its void found anything, the history records only a real release, and the event follows the history. A declined renewal now gets it too. `order.dispatched` tells of a dispatch that brings the number.

**Tests.** `OutcomesTest`, `Topic` in the simulation, and D14 of the outside check.

**Cost.** The new event needs cluster version 7. Other dispatches have none, so most orders' events cost what they did.
