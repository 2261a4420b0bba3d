# A hash that looked like an old UUIDv7 was refused (K23)

**Found by** a model tester.

**How it showed.** Once a shard had dropped any key, one in 10,000 hashes that are written as UUIDs got 422 `key_expired`, though it was new.

**Cause.** Any time up to the youngest dropped key's counted as that of a key which may have been dropped.

**Fix.** A shard keeps an empty row for each hour that an accepted key was dated in, and refuses only keys of those hours. A lost order's key comes back as a digest, so the day before that order is noted.

| Option | Why not |
|---|---|
| Accept the key, and leave it to [the last guard](../last-guard.md) | An adapter of 0.4.0 would charge it again |
| A lower bound on the time | A key from a clock that was never set would make a second order |
| Keep keys below that bound for good | Such a clock would make the records unbounded |

**Tests.** `ClientKeysTest.aNewKeyIsTakenThoughItIsAHashThatLooksLikeAnOldDatedKey` was expected to fail, and passes unchanged.

**Cost.** One read for each order with a UUIDv7, and 8,760 rows a year in each shard. A recovered order's key that was over a day old when it was placed is treated like an undated one.

**What is left.** A shard that took orders before cluster version 5 doesn't know their keys' hours, and keeps the old rule. Elsewhere a hash is refused if an earlier key fell in the same of 500,000 hours.
By that arithmetic it befalls one in 50 million after a million orders in a shard, and one in 500,000 after a hundred million.

**In 0.6.0** what was left here is [fixed by another design](../searching-for-a-dropped-key.md).
