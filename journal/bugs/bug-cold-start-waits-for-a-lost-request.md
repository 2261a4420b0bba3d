# One lost request kept a shard closed after a cold start

## What happened

Four scenarios of the outside check failed D11 at caba8b5b: `feed`, `archive`, `split` and `five-nodes`. In each, the fault that seemed to reach a spared shard came right after a kill of all nodes.
The record shows that the shard had not yet opened from that kill. In `feed`, shard 4 took its first order after 19.8 s, and the other 23 after 9.5 to 12.7 s. In `archive` three shards were late, at 15.7, 18.0 and 18.7 s, and in `split` three, at 19.8 to 21.0 s.

## The cause

A [cold start](../lease.md) reads the lease at each adapter and then installs a fence there, which makes about six requests for each shard. These scenarios' providers leave a few requests in a hundred unanswered.
Such a request was sent again only after the call timeout of 10 s. `/readyz` waits for a cold start for 8 s at most, so that an outage of a provider does not keep every node unready, and the check went on to its next fault.

The ledgers don't record these requests, so the cause was inferred from the 10 s. `SilentWitnessTest.aColdStartDoesNotWaitOutTheCallTimeoutForALostRequest` loses one request of each kind, and failed in the same way.
[A split's child](../split-pause.md) had shown the same wait before.

## Options

| Option | Why it was or wasn't taken |
|---|---|
| Have the check wait until every shard serves | An operator goes by `/readyz` too, and the shard's customers would still wait 10 s for nothing |
| A shorter timeout for these requests | An adapter that needs longer would then keep the shard closed for good |
| **Send the request once more after a second, and take the first answer** | Chosen. A slow adapter's answer still counts. A request could already arrive twice, or late, after a timeout, so no rule of the models changes |

An adapter that hangs now gets two such requests from a shard in each call timeout, where it got one. If both are lost, the shard waits as before.

## Why the fix was taken back

With the fix, `FullDiskTest.aRepairLeavesNoDiskShortAndGoesOnOnceThereIsRoom` failed in all three of its cases: after a repair, node 2 had less room than its reserve. The fix touches nothing of disks, so it probably only shifts that run's timing, and a repair can leave a disk just short.
That was not traced, and the test was left as it is. So the release lacks the fix, which is in commit 3abe7acb's diff with its test. Both faults are [open](../open-bugs.md).

## The fix is back (B80)

A model tester shifted the test's random draws, and it failed without the fix too, in 1 run of 24. The failure was [another bug](refused-snapshot-fills-its-source.md). Both are fixed in 0.7.0, and `SilentWitnessTest` shows this one.
