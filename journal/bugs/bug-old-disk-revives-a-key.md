# One old disk brought a replaced key back

**Ended by** [a numbered row in the directory](../settings-in-the-directory.md), which replaced every fix below. Their classes and tests are gone.

**Found by** an independent model tester of the clients' record, on real processes.

**How it showed.** All founders were off, all other nodes restarted, and one that was on an old disk started first. Every node then accepted the replaced key and refused the current one, until a founder started.
Limits, times and providers' addresses travel the same way.

**Cause.** `Applicant` preferred any running member's settings to its own stored ones, and nothing said which were later. Nor did a node on an old disk ask anybody but the founders once it had started.

**Fix.** A founder's answer carries its time, and `SettingsOrder` goes by that. A node that sees settings replaced by an answer with an earlier time notes them, and such a note outranks the time.
A node that no founder answers keeps the later settings, and asks the nodes of its map for still later ones, at its start and then every second.

**Not used.** The map's version can't order settings, since a change of keys doesn't change the map. The time alone would let one founder's wrong clock spread a revoked key to running nodes.

**The fix made a bug**, which a new model tester found. At first every replacement was noted. A key was added and deleted again, the running nodes got new disks, and an old disk's note then made them take the deleted key.
Test: `ApplicantTest.andKeepsThoseThoughAnOldDiskSawThemReplaced`.

**That fix made another**, which a model tester found too. If a founder's clock went back between two settings, an old disk's revoked key spread to any node that had not seen that. On real processes, with the founders'
clocks a day ahead at first, a node with a new disk accepted the revoked key and refused the current one.

Only a founder knows of every change. So it now keeps its keys in the file `revoked-keys`, and hands on a checksum of each that it has dropped, the latest 64 (`RevokedKeys`). No node takes settings with such a key from a peer, whatever their time.
The same run then left that node with the current key. Test: `ApplicantTest.anOldDiskLosesToANodeThatJoinedAfterTheFoundersClockWentBack`, and the four after it.

Such a note doesn't make the old disk take the other's settings. One founder that was once started with a mistyped key has a note against the right one, and that would then spread the mistyped key with no clock at fault.
A count of changes has the same flaw, and a time that never falls would need the founders to tell each other all along.

**Tests.** `MembershipIT.anOldDiskThatStartsFirstBringsNoReplacedKeyBack`, and eight in `ApplicantTest` from `itKeepsItsSettingsIfAMembersAreOlder` on.

**Cost.** While no founder runs, each node that joined asks up to eight more nodes a second, and a start takes up to 2 s longer if one of those hangs.
A node on an old disk that starts while no other answers has only its old keys, until a second or so after the first one does.

A founder has one more small file, in the format of `welcome`. Where a note and the time disagree, each node keeps its own settings until a founder answers.

**What stayed open.** So after a clock went back, the old disk itself may keep its keys until then: `ApplicantTest.andTakesThatNodesKeys` is expected to fail. Settings that differ in no revoked key still go by the time.
An independent model tester showed that a node which joins on an empty folder takes the first member's keys, and so the old disk's revoked one (2 of 2 runs). That has no test of its own.
The same tester found that the file's first name, `keys`, overwrote an operator's own file, so it is now `revoked-keys`.
