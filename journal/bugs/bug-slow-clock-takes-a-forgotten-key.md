# A leader whose clock is days behind takes a forgotten UUIDv7

**Found by** a model tester of disks and clocks, on real processes, with keys that lasted 10 s.

**How it showed.** The nodes' clocks fell behind by more than a key's life, which is eight days by default. A forgotten UUIDv7 got 202 and a second order in place of 422. The last guard cancelled it, unless the first order had been cancelled. No key was paid twice.

**Cause.** `DatedKeys.mayBeForgotten` demands that the key be old by the leader's clock. That is deliberate: without it, stamps from a clock that was once far ahead would make every new key look forgotten.

**Not fixed.** Keeping the time of day of the last drop would expose the slow clock. But a clock that was fast at that drop, and has been put right, leaves the same rows. Every new UUIDv7 would then be refused until the next drop, and with no new keys there might be none. That was reasoned, and not built.

**Test.** `ClientKeysTest.aForgottenDatedKeyIsRefusedThoughTheClockFallsBehind` is expected to fail.

**In 0.6.0** what was left here is [fixed by another design](../searching-for-a-dropped-key.md).
