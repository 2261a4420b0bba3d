# Telling a forgotten key from a new one

With an archive, a key is dropped after eight days by default, and its repeat was charged again. [Bug 15](bugs/bug-15-keys-expire.md) shows that bounded state can't prevent this while a
client may choose any text. That still holds, and the manual says so. But a key that holds its own time, as a UUIDv7 does, needs only one number: the age of the youngest key that was dropped.

## Which unknown keys to refuse

The options were compared by argument.

| Rule | Why not, or why |
|---|---|
| Older than the window, by the leader's clock | It refuses sound orders in a cluster without an archive, which forgets nothing. A clock that jumps ahead closes the shop |
| No younger than the archive's newest order | It needs no new state. But a filling disk archives after 10 s, while the keys stay for eight days |
| No younger than the youngest dropped key, by the keys' own times | It is exact, but costs 7 bytes in every key's row, and stored keys lack them. One key that is dated 2099 would refuse all others for good |
| No younger than the newest order whose key was dropped | The order's stamp is in the row already, and the check before each drop reads every row. But stamps never fall, so a clock that was once a year ahead would refuse every key for a year |
| That, and also older than `--key-window` by the leader's clock | Chosen. A fresh key is refused only if the leader's clock is more than a window ahead now, and was also far ahead a week ago |

The stamp is the leader's time, and the key's is the storefront's. So an hour is added for a storefront whose clock is ahead. A key that is dated further ahead can make a second order for about as long as its lead, just after it was dropped.

Release 0.3.0 kept no record of what it dropped. Such a shard takes its archive's newest stamp, which is too high and so safe. For about a day after the upgrade it refuses unknown keys that are seven days old, where eight would do.

The check comes before `backlog_full`, since that answer says that no order exists under the key. A shard that has dropped nothing reads one cell that it had read anyway, and doesn't look at the key.

## Runs

On three real nodes with `--archive-after 2s --key-window 8s`, a UUIDv7 that was 30 days old was accepted while nothing had been dropped. A new one, repeated every second, got its order for 14 s and then `key_expired`.
A plain key beside it made a second order. `ClientKeysTest` has the clocks and the upgrade.

## A window that is raised

The first version took the window that is set now. A second reading found that raising `--key-window` from a day to 30 then made every forgotten key of the last 30 days look new, and its repeat made a second order.
The epoch's row now keeps the window of its last drop. That is enough for earlier drops too, since a drop comes at least its own window after the one before.
A shard of 0.3.0 has no such record until its next drop. It first took the present window, and the changelog said not to raise that for a while, which left the second charge to whoever skipped the line.
It now takes the time since its last drop, which holds for any window. Storing the window at the upgrade would miss one that is raised in that very start, and an age of zero would refuse new keys wherever `--archive-after` is under an hour.

Text that only looks like a UUIDv7 is the other edge. A hash that is written as a UUID, without its version's bits, matches one time in 64, and 0.64% of those hold a time in the past.
So about one such key in 10,000 is refused although it is new. A lower bound on the time would only thin that out, and would let a key from a clock that was never set be charged twice. The manual names the case.

## In 0.6.0

The test by the clock and the list of hours were replaced by [a search of the archive](searching-for-a-dropped-key.md).
