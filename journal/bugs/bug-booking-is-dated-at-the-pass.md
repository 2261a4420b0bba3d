# The history dated a booking at its pass

**Found by** a model tester (B36).

**How it showed.** With a wait before `confirm`, `booked` had the time of the pass, and a waiting order showed no tracking number.

**Cause.** The booking was recorded only with the confirmation.

**Fix.** It is a fact of its own, which is recorded when that wait opens.

**Tests.** `WaitsTest.anOrderThatWaitsBeforeItsConfirmationShowsItsBookingWithItsTime`.

**Cost.** A pending order can now show `booked` and a tracking number. A cancelled one keeps `booked`. At first it kept the number too, and the outside check found that a restore took that away. It needs cluster version 7.

**What is left.** A booking whose hold has expired by the time intake hears of it is still dated at its confirmation.
