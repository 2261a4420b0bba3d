# The shop did not say whether a shopper's request had taken effect

**Found by** a model tester, in Chromium (B45).

**How it showed.** A cancellation that was sent as two nodes died was never mentioned again, and the order was charged. An answered challenge was offered again, and a second answer showed an internal URL. "It is safe to ask again" stayed on paid orders. In an outage a press changed nothing on the page, and a deadline stayed after it had passed.

**Cause.** The shop sent each request once, and handed any failure's text to the frame. The frame forgot it at a change of node, and otherwise kept it whatever became of the order.

**Fix.** The shop keeps each wish in the tab's storage, and sends it until it is granted or refused, so no doubt or internal error reaches the shopper. It says so itself while a wish is late, since the frame may have no order to show then. It tells each newly loaded frame of all wishes.
The frame ties a wish to the stage that the order was in, hides that button meanwhile, and drops the remark when the order moves on. A cancellation that lost the race reads "too late". A pending pass and an overdue wait have words of their own.

**Tests.** `wishes.test.js`, and "a wait whose time is long past" in `logic.test.js`.

**Cost.** The page's message has two more optional fields. A shop that answers as before still works.

**What is left.** Closing the tab ends the tries, as the notice says. The demo shop has no database.
