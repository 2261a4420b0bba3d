# The shopper's page could put a new order below an older one

**Found by** an independent model tester of the pages, by reading. It was then shown in Chromium, with a doctored list.

**Cause.** The page sorted by `accepted_at`, which goes back when a leader's clock is behind. An older card's "You have not been charged" could then stand above a new, charged order.

**Fix.** It sorts by id, as the API's list does.

**Test.** `truth.test.js`, "the newest order comes first, though its node's clock was behind".

**Cost.** None.
