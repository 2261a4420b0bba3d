# Founders that skipped different damage formed one cluster

**Found by** a model tester of the fix that [restores a shard empty](bug-damaged-full-copy-passes.md), on real processes.

**How it showed.** A part of a shard's only full copy was missing while the first founder ran `restore --skip-damaged`, and was put back before the other two did. All three started, `recover` found nothing to do, and 14 of 14 charged orders read 404. In a second run they all lost their baskets.

**Cause.** The cluster's id named the segments at which the restore meant to end, and not what it had got. The empty replica also had the same place in the log as the whole ones, so nothing ever replaced its rows.
A log that damage cut short gave the same id too, also in 0.4.0. That did no harm in our run, since such a replica is only behind.

**Fix.** The id also covers each shard that was emptied, and each group that damage has kept from its end. A founder must know that of shards which it does not hold, so with `--skip-damaged` it replays those too, and deletes them again.
Damage that an older base makes up for leaves the id alone, unless `--service-nodes` has cut that group short anyway. Giving the empty replica an earlier place was turned down, since two such replicas could still outvote a whole one.

**Test.** `BackupTest.foundersJoinEachOtherOnlyIfDamageHasCostThemTheSame`, and `founders_restore_different_states.py` in [the finds](../../experiments/finds/gaps-and-restores/REPORT.md).

**Cost.** With `--skip-damaged` and more than three founders, each reads the whole backup, and needs room for the shards that it is replaying.
