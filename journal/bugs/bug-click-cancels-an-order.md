# A click cancelled an order, and a refund of "all" passed its offer

**Found by** a model tester, in Chromium.

**How it showed.** When an order turned "paused", "Cancel order" slid 45 px onto "Details and history", and took the click that was meant for that. An order from another device could take the first card's place, and be cancelled instead.
In the console, a dialog that offered "all $9.98" made a refund of $39.98, because an earlier refund had failed while it was open.

**Cause.** The pages change by themselves, and each button trusted that it had been aimed at. K69's fix had given only the refund a question. The dialog sent no amount, and so left it to the API.

**Fix.** A cancellation asks first, as a refund does, and names its total. The dialog sends the amount that it shows.
A question alone was not enough, since its answer can slide too, as can "Place order" when a notice appears above it. So `deliberate.js` keeps the pointer off every button that moves money or ends an order, for 0.7 s after it has appeared or moved.
The keyboard needs no shield, since the focus stays on its element. A job's "Stop" has none, since it moves nothing.

**What failed.** The first version also shielded a button as its page loaded, and swallowed the press after a reload. An appearance now counts only after a first press. A modal dialog was the other option, but would not have covered "Place order".

**Tests.** The last two of `shop.test.js`, and in `console.test.js` "a refund of all is for the amount shown" and "a dialog's answer takes no click as it appears". They stop the browser's clock of animations, so they are not timed.

**Cost.** A cancellation takes two clicks, and an answer within 0.7 s must be clicked again.
