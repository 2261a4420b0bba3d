# B56: a leader halted if it was deposed under backpressure

**Found by** a model tester.

**How it showed.** A node exited with code 70 and "A store was used after its leader was deposed", in three restarts of three beside a shard whose claims had grown too large.

**Cause.** A request that pauses comes back by a timer, and then asks `Backpressure` for room. If the term had ended with too much uncommitted, that queued the request on the dead store. Four other callers asked `isCurrent()` first, and this one did not.

**Fix.** `Backpressure.whenRoom` itself drops work once the term has ended, so no caller can forget it.

**Test.** `BackpressureTest.workIsDroppedAfterATermThatEndedWithTooMuchUncommitted`.

**Cost.** One more read of a field for each request.
