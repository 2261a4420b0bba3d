# The console gave an all-clear above a table of failing calls

**Found by** a model tester, in Chromium. It is K100. Its main parts are fixed.

**How it showed.** With payment down and only a refund or a stuck order waiting, the banner read "Nothing needs attention". So it did for 41 s while payment throttled. On the shopper's page, a final order beyond the first ten never changed again.

**Cause.** The banner and the table each judged a provider by their own rules. The banner's needed an unfinished order, and had none for throttling. The shopper's page read older orders again only while they were open, though a final one can be refunded, shipped or erased.

**Fix.** One function, `providerTrouble`, now gives both the banner and the table. The shopper's page reads every order that it shows about every 10 s. The alerts had no such gap, since none of them asks for an unfinished order.

**Tests.** `logic.test.js` had a test that demanded the false all-clear, and now demands the alarm. `truth.test.js` shows throttling and the eleventh order in a browser.

**Cost.** The warning about failed calls stays for up to 90 s after the last one.

**What is left.** A frozen node's own console keeps its all-clear for 7 s. The console does not say that an erasure worked, or why a bulk cancellation left an order out. Enter does nothing in a refund's amount, and ".5" is refused there. A long unbroken metadata value widens the page.
