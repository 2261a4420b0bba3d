# A waiting refund appeared under an unchanged version

Found by a model tester in the fix of K59.

**How it showed.** A refund was made in an outage at cluster version 4. After `cluster-version=5` the order showed it under the same version, so its old ETag got 304.

**Cause.** The wish raised the stored version when it was made, whether or not it was shown.

**Fix.** An order that shows pending changes reads one above its stored version.

**Test.** `RefundsTest.aRefundThatAppearsWithTheNewClusterVersionRaisesTheOrdersVersion`.

**Cost.** Each change of an order tests three fields twice.
