# A start on old folders that no witness answered could overwrite the right disks

**Found by** the model of unchecked starts, and by reading. It is a remainder of B18.

**How it showed.** In both cases two nodes start on old folders while the adapters are down, so the start is neither passed nor refused.

- The right disks were mounted one at a time, and did not know that their last order had committed. Each followed the running start, which overwrote that order. The shard closed once an adapter answered.
- The third node had missed all entries of an earlier cold start, so both starts leapt to the same term. Its unchecked log had grown the longer one, and won the election against both right disks. The shard closed.

`unanswered_starts.py` in `experiments/finds/0.7.0/members` plays both on real processes. In each the order could not be read in one run without the fix, and came back in one with it. Both are races: with 40 ms before the power cut, the first did not show.
In the second the shard gave no answer at all, where in the simulation it closed.

**Cause.** A replica gave way only on proof, but its peers followed it without any. And starts were told apart by their terms.

**Fix.** [A replica keeps out of a start that lacks one of its entries, and each start has a name](../unchecked-starts.md#two-starts-that-no-witness-answers).

**Tests.** `RightDisksTest.theRightDisksAreMountedOneAtATimeWhileNoWitnessAnswers` and `twoStartsInTheSameTermAreToldApart` failed without the fix. The model fails with `NO_STAYING_OUT` and with `NO_NAME`.

**Cost.** A deposed leader that restarts with an uncommitted entry during its peers' cold start joins only once they have passed. One whose first write of a cold start reached no peer is copied anew. Questions and answers at a gate have new fields, which release 0.6.0 passes over.
