# One stored order halted every node that was asked for it

**Found by** a model tester (B55).

**How it showed.** For 6 s the adapters dated their answers 31 December 9999. From then on, a read of that customer's list halted the node that got it.

**Cause.** The providers' clock believed any date, and the order stored it. The year 10000 can't be written in RFC 3339, and answers were written outside any guard.

**Fix.** `Call.answerWith` guards the writing of an answer. A read then gets 500, and the node raises the finding `request_failed`. A change gets 503 instead, since the API promises that a 500 has changed nothing.
A reply that can't be made from the archive's orders gets 503, and counts as a failure of the archive.
A date that no order's stamp can hold is ignored. A time that is already stored is written as the nearest that RFC 3339 has, so such orders can be read again.

**Tests.** `UnwritableAnswerTest`, `ArchiveStartTest.anOrderThatNoReplyCanBeMadeFromCostsOnlyItsRequest`, `TimesTest.aTimeBeyondTheYear9999IsWrittenAsItsEnd` and `ProviderClockTest.aDateThatCannotBeReadOrHeldSaysNothing`.

**Cost.** One short-lived lambda for each answer.
