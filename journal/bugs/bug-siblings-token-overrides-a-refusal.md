# One shard's token overrode another's refusal

**Found by** a model tester, on real processes behind nginx.

**How it showed.** A storefront had missed a split from one shard to four, and so kept one token for all. Sixty of its tries were held up, and their resends got `backlog_full`. Fourteen of the held tries then made orders.

**Cause.** A child leapt ahead of its parent's tokens, but all children of one parent leapt to the same number. A restore likewise gave a parent and its child the same first token.

**Fix.** Each shard counts in its own block of 2^24 tokens, and a token from another block is worth no more than 0. Separate blocks alone would not do, since a sibling's token is still above what a row from before the split needs.

**Tests.** `RefusalsTest.noTokenOfAnotherShardOverridesARefusal`. In `experiments/finds/late-tries/siblings_token.py` (at commit 185d7e7a), all 60 tries now get `stale_token`.

**Cost.** A shard that moves to its block, as after an upgrade, turns some tries back once more. One that issues over 16 million tokens runs on into its neighbour's block, and is then as exposed to that neighbour as before.
