# The shop placed an order that it had called "not placed"

**Found by** a model tester, in Chromium ([the finds](../../experiments/finds/deliberate-acts/REPORT.md)).

**How it showed.** One press was stalled on its way to the shop. After a reload a second press met a full backlog, and the page said "yours was not placed". The first then arrived, and was charged.

**Cause.** A refusal fences off the tries that the shop's client has sent. A press that reaches the shop later looks like a new one, and gets a fresh token.

**Fix.** The checkout, which all tabs share, counts the presses that the shop has not answered. A refusal reads "not placed" only if none is left. Otherwise the page says that it can't tell yet, and keeps the basket and its key.
Passing the fencing token through the shop would allow a refusal there too, but the Java client hides its tokens on purpose.

**Cost.** After a lost press the basket stays locked until an order is accepted.

**Elsewhere.** The shop's refund has one key for each order, so a late press can only make the one refund that the shopper asked for. A refused cancellation stays refused.

**Test.** "an order is not called unplaced while an earlier press may still reach the shop" in `shop.test.js`.
