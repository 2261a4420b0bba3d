# The console refused amounts that it had filled in

**Found by** a model tester, by reading (B77).

**How it showed.** `parseMoney` gave null for what the console writes in he-IL and ar-EG, so a refund's prefilled amount was refused.

**Cause.** Those locales write marks of direction, and Arabic has its own digits and separators.

**Fix.** The text and the currency's sign first lose those marks, and get Latin digits and separators. The rules for an ambiguous separator then apply as before.

**Test.** "an amount is read as the reader's locale writes it" in `tests/pages/staff.test.js`. It calls the function, and was not repeated in a browser.

**Cost.** None.
