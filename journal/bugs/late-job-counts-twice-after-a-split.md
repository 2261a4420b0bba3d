# A job counts too many letters after a split

**Found by** a model tester, on real processes.

**How it showed.** A bulk cancellation without a preview started in some shards only. The shards were split, more orders got stuck, and the request was repeated. The job cancelled just the right 40 orders, but finished with `matched: 53`, `done: 40` and `refused: 0`. Release 0.4.0 finished with `matched: 40`.

**Cause.** Since [the fix of K25](bug-stopped-job-runs-again.md), a shard keeps a count for a start that it may miss. A split gives both halves the whole count, and each takes the lesser of that and the letters that it has now, later ones included.
A preview bounds the sum with `matched_in_all`, and a kept count has no such bound. Release 0.4.0 lowered `matched` as it passed each later letter.

**Fix.** A kept count also has its filter, and each half of a split counts its own letters up to the kept number. That costs one more pass over the shard's letters, if it has kept a count.

**Test.** `OperatorActionsTest.aShardThatIsSplitBeforeItStartsAJobCountsNoLaterLetter`. `half_started_job_across_a_split.py` is in [the finds](../../experiments/finds/clocks-and-open-keys/REPORT.md).
