# An order whose void was dismissed read `hold: none`

Found by seed 9200523 of commit 3ffdaaa7.

**How it showed.** The hold stood, and the cancelled order denied it.

**Cause.** A rejection crossed the cancellation, so payment heard twice that the order had ended. Between the two, its void was refused and dismissed. Payment then had no state of the order, and took that for no hold.

**Fix.** Intake ignores the release of a hold whose void was dismissed.

**Test.** `NotesTest.aHoldWhoseVoidWasDismissedIsNotCalledReleased`.

**Cost.** None.
