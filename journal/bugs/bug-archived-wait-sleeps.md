# A wait on an archived order slept through its change

**Found by** a model that was reading the code, and then shown on real processes.

**How it showed.** A rejected order's void was refused and dismissed, and the order was archived. The warehouse then refused its release, which brought it back with a higher `version`.
Reads with `after_version` and `wait=60s` on all three nodes answered only after 60 s, and with the old version.

**Cause.** `Waits` took an archived order to be beyond change, and held the answer for the whole time.

**Wrong guess.** The first test used an order whose hold was gone. That is settled, and late news leaves its version alone.

**Tried, and undone.** In 52ff3e7d such a wait asked its shard again every second, and read the archive again if the shard named another index. That happens whenever any order of the shard is archived.
An independent model tester then saw 73,000 and 80,000 of 90,000 waits end early with 503, where none had before, and a node's CPU rise from 22% to over 120%. That is plain use, and the first bug needs two refused undos, so the fix was undone.
To wait at the shard, the request would have had to say what the archive holds, which is a change of protocol.

**Fix.** That change of protocol is one field. The node that has read the archived copy asks the shard again, and names the edition of the archive that it read. If that is still the shard's edition, the shard waits on the order as on any other, since an
archived order can change only by coming back. Otherwise it answers at once and the node reads the archive again. Nothing polls, and the archive's own list of waits is gone. A wait that runs out gives the copy that was read, without another read of the archive.

**Tests.** `ArchiveTest.aWaitOnAnArchivedOrderEndsWhenLateNewsChangesIt` was expected to fail until then. `aWaitOnAnArchivedOrderThatStaysAsItIsLastsItsTime` guards against the first try's fault.
