# On a nearly full disk a damaged replica is never rebuilt

**Found by** an independent model tester of the fixes to storage. The fix of bug 7 caused it, and is kept, since the old bug lost orders. It is open, for lack of time, and has no test yet.

**How it showed.** A disk of 256 MiB had stores of 76 MiB and 70 MiB free, and one bit was flipped. The snapshot was put off every 30 s for want of room, while `/readyz` and the log said that no peer had offered sound rows.

**Cause.** Damaged rows are kept until a peer's copy is whole, so both must fit.

**Ideas.** Name the missing room in those messages. Drop the damaged rows once two peers have verified theirs.
