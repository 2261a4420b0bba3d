# One old disk brought a replaced key back

**Found by** an independent model tester of the clients' record, on real processes.

**How it showed.** All founders were off, all other nodes restarted, and one that was on an old disk started first. Every node then accepted the replaced key and refused the current one, until a founder started.
Limits, times and providers' addresses travel the same way.

**Cause.** `Applicant` preferred any running member's settings to its own stored ones, and nothing said which were later. Nor did a node on an old disk ask anybody but the founders once it had started.

**Fix.** A founder's answer carries its time, and a node notes which settings it has seen a founder replace. `SettingsOrder` goes by those notes, and by the time only if they decide nothing, as when a change was taken back.
A node that no founder answers keeps the later settings, and asks the nodes of its map for still later ones, at its start and then every second.

**Not used.** The map's version can't order settings, since a change of keys doesn't change the map. The time alone would let one founder's wrong clock spread a revoked key to running nodes.

**Tests.** `MembershipIT.anOldDiskThatStartsFirstBringsNoReplacedKeyBack`, and six in `ApplicantTest` from `itKeepsItsSettingsIfAMembersAreOlder` on.

**Cost.** While no founder runs, each node that joined asks up to eight more nodes a second, and a start takes up to 2 s longer if one of those hangs.
A node on an old disk that starts while no other answers has only its old keys, until a second or so after the first one does.
