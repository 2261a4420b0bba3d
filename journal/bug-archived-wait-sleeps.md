# A wait on an archived order slept through its change

**Found by** a model that was reading the code, and then shown on real processes.

**How it showed.** A rejected order's void was refused and dismissed, and the order was archived. The warehouse then refused its release, which brought it back with a higher `version`.
Reads with `after_version` and `wait=60s` on all three nodes answered only after 60 s, and with the old version.

**Cause.** `Waits` took an archived order to be beyond change, and held the answer for the whole time.

**Wrong guess.** The first test used an order whose hold was gone. That is settled, and late news leaves its version alone.

**Fix.** Such a wait asks its shard again every second. If the order is back it becomes an ordinary wait. The archive is read again only if the shard names another index.
To wait at the shard, the request would have had to say what the archive holds, which is a change of protocol.

**Tests.** `ArchiveTest.aWaitOnAnArchivedOrderEndsWhenLateNewsChangesIt`, and `aWaitOnAnArchivedOrderThatStaysAsItIsLastsItsTime`.

**Cost.** One read of the shard a second for each such wait, and the answer comes up to a second after the change. Like any other wait, it now ends with 503 if its shard stops answering, and also if it needs the archive again and that is down.
