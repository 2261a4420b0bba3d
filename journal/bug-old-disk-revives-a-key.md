# One old disk brought a replaced key back

**Found by** an independent model tester of the clients' record, on real processes.

**How it showed.** All founders were off, all other nodes restarted, and one that was on an old disk started first. Every node then accepted the replaced key and refused the current one, until a founder started.
Limits, times and providers' addresses travel the same way.

**Cause.** `Applicant` preferred any running member's settings to its own stored ones, and nothing said which were later. Nor did a node on an old disk ask anybody but the founders once it had started.

**Fix.** A founder's answer carries its time, and `SettingsOrder` goes by that. A node that sees settings replaced by an answer with an earlier time notes them, and such a note outranks the time.
A node that no founder answers keeps the later settings, and asks the nodes of its map for still later ones, at its start and then every second.

**Not used.** The map's version can't order settings, since a change of keys doesn't change the map. The time alone would let one founder's wrong clock spread a revoked key to running nodes.

**The fix made a bug**, which a new model tester found. At first every replacement was noted. A key was added and deleted again, the running nodes got new disks, and an old disk's note then made them take the deleted key.
Test: `ApplicantTest.andKeepsThoseThoughAnOldDiskSawThemReplaced`. What is left needs an old disk, no founder, and a founder's clock that went back between two settings without the running nodes seeing it.

**Tests.** `MembershipIT.anOldDiskThatStartsFirstBringsNoReplacedKeyBack`, and eight in `ApplicantTest` from `itKeepsItsSettingsIfAMembersAreOlder` on.

**Cost.** While no founder runs, each node that joined asks up to eight more nodes a second, and a start takes up to 2 s longer if one of those hangs.
A node on an old disk that starts while no other answers has only its old keys, until a second or so after the first one does.

`ApplicantTest.anOldDiskLosesToANodeThatJoinedAfterTheFoundersClockWentBack` is expected to fail.
