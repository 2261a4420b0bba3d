# A waiting refund appeared under an unchanged version

Found by a model tester in the fix of K59, and by seed 9213676 of commit 36a0aa6b.

**How it showed.** A refund was made in an outage at cluster version 4. After `cluster-version=5` the order showed it under the same version, so its old ETag got 304.

**Cause.** The wish raised the stored version when it was made, whether or not it was shown.

**Fix.** An order that shows pending changes reads one above its stored version. Nodes learn the cluster version one by one, so a shard stores that it has begun to show them, and no later leader hides them again.

**Test.** `RefundsTest.aRefundThatAppearsWithTheNewClusterVersionRaisesTheOrdersVersion`.

**Cost.** Each change of an order tests three fields twice.
