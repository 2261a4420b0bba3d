# A waiting read was answered after its key was removed

**Found by** a model tester (K82).

**How it showed.** Reads with `wait=60s` showed a shipment that was added 20 s after their keys had been replaced.

**Cause.** Credentials were checked only on arrival.

**Fix.** A read that may wait is checked again just before its answer. That also refuses a token which has expired meanwhile.

**Test.** `ReadingTest.aKeyThatIsRemovedWhileItsReadWaitsIsShownNothing`.

**Cost.** A second check for each waiting read, which for a token is one HMAC.
