# One replay could make two holds across a restore

**Found by** `OneHoldAReplayTest`, once idle groups slept. A bulk replay then took its order just before the test's copy was made, and no longer just after it.

**Cause.** Recovery allowed an order one hold, and one more for each replay, in sum. An order that got stuck at payment had not used its first, and a replay may end without making one.
The next replay could then use the spare. If its own hold was made in the lost history and had expired by the recovery, the card was authorized again. The two holds never stood at once.

**Fix.** A replay has the last hold voided before it authorizes. So recovery takes a hold that is neither voided nor the stored one for the replay's own, and makes no other.
Our first fix also asked for a call that the store lacked. That missed an authorization which the copy had in flight.

**The price.** A hold that was given up in doubt, and is still owed its void, looks the same. If it has expired by the recovery, the order gets stuck and needs one more replay.
A confirmed order keeps no expiry to compare, so it still goes by the calls that the store lacks.
