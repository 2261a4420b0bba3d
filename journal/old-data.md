# Where the cases for old data live

A review of 0.3.0 found them in about 30 files, business rules among them, and proposed one migration step at start. That step must end before a shard serves, so it can hold only work that does not
grow with the store. The rest went to the edges, where the rules don't see it.

| When | What | Where |
|---|---|---|
| Before a store opens | Rows in RocksDB | `RocksImport` |
| Once, as the upgrade's recovery | The feed's bounds, and the state and calls of each open order | `OrderRecovery.beginUpgrade`, and [recovery](recovery.md) itself |
| As a row is read | Old layouts of orders, steps, slots and tasks | `OldOrders`, `StepLayout`, `OldSlotRows` and `TaskQueue` |
| In the background | Keys that 0.1.0 filed too early | `OldKeys` |

Rewriting every order at start would need time and disk in proportion to the store.

A few cases remain beside the rules. An action or job without a sequence number takes its time for one, since a shard keeps up to 100,000 actions, which are too many for one entry.
`KeyEpochs` has defaults for what earlier releases did not record, and `Replaying` sets one flag that 0.2.0 did not store.
