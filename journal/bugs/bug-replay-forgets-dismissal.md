# A replay forgot an earlier dismissal

**Found by** an independent model tester of operators' tools.

**How it showed.** A rejected order's void was dismissed, and its refused release was replayed later. It then counted as `finishing` for good, and eight such orders shut a shop with a limit of eight.

**Cause.** `dismissed` was set by any dismissal and cleared by any replay, but it stands for payment's call alone.

**Fix.** Only payment's letter sets or clears it. **Test.** `IntakeTest.aDismissedVoidStaysDismissedWhenAnotherLetterIsReplayed`. **Cost.** None.
