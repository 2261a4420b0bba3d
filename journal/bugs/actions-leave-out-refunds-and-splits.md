# `/v1/actions` lacked refunds, shipments and splits, and forgot a key's replacement

**Found by** a model tester (K103).

**How it showed.** An operator's refund, shipment and split added nothing to the list. A key's replacement was gone after 100 changes of a limit.

**Cause.** Nothing recorded those commands, nor a drain, resume or `gone`. The directory kept the latest 100 changes of settings.

**Fix.** A shard records an operator's refund or shipment in the transaction that accepts it. The directory records the other four beside the changes of settings.
It still keeps 100, since that row is in every map and in each of shard 0's backup segments, but it drops the oldest of the commonest kind.

**Tests.** `OperatorActionsTest.refundsShipmentsSplitsAndDrainsAreListedOnceThoughTheyAreRepeated` and `SettingsEditorTest.aKeysReplacementStaysOnRecordThroughManyChangesOfALimit`.

**Cost.** The new records wait for cluster version 5. Unlike a replay, a refund doesn't first ask every shard for its latest action, since one dead shard would delay it. Across shards its place in the list goes by the leaders' clocks.

**What is left.** `recover` is not listed.
