# An old decline kept an order from getting stuck

**Found by** an independent model tester, by reading. It was then reproduced on the services' rules, and has not been shown on real processes.

**How it showed.** Nobody had heard an order's first decline, and its replay's authorization was on its way at a restart of all nodes. That executed after intake's look-up and before payment's. In an outage of the warehouse the order was then
resumed each time that its budget ended, and never read `stuck`.

**Cause.** Intake keeps an order moving if its look-up has shown an ending, and went on taking the decline for one.

**Fix.** A decline is noted as such, and the news of a hold clears it.

**Test.** `IntakeTest.aDeclineThatAHoldHasOvertakenKeepsNoOrderFromSticking`.

**Cost.** One more value in a stored field.
