# After a restore, a preview cancelled orders that it had not counted

**Found by** an independent model tester of the operator's tools.

**Cause.** A preview holds each shard's last letter number, and a restored shard handed the same numbers out again.

**Fix.** `LetterNumbers`: the first letter after a cold start jumps at random, and the shard remembers the gap. A number that lies in a gap, or past the last, is from a history that was undone, and the job takes nothing in that shard.
Putting the incarnation into the preview would have spoilt previews at a plain restart, and two restores of one backup share an incarnation. Numbers from the time of day would have let a preview take older letters that the restore brought back.

**Test.** `OperatorActionsTest`. **Cost.** Previews are a few characters longer for each shard after a cold start.
