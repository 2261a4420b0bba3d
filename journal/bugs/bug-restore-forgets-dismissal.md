# A restore forgot a dismissal, and a replay then charged the card

**Found by** an independent model tester who attacked the fix of [the unpaid order](bug-06-shipped-unpaid.md). That fix made it possible.

**How it showed.** A capture had failed. The operator collected the money by other means and dismissed the letter. After a restore the letter was back, and its replay authorized and captured.

**Cause.** A dismissal left no trace at a provider. That was harmless for as long as no replay could charge. I had seen this case while reading my own change, and wrongly put it aside as remote: the runbook's own advice leads to it.

**Fix.** A dismissed capture sends a `void` of an unused key, whose own key counts from 2,000,001. A capture or a confirmed order's authorization that finds this mark in its look-up is parked, with a letter that says to dismiss it again.

**Test.** `RenewalTest.aReplayAfterARestoreDoesNotChargeAnOrderThatWasDismissedSinceTheCopy`. **Cost.** One call for each dismissed capture.

**What is left.** A dismissal whose mark had not reached payment is still forgotten. If the copy is from before the confirmation, a replay makes one more hold, which is never captured and runs out.
