# A node that joined kept a revoked key

Keys, limits and times have since [moved into the directory](../settings-in-the-directory.md). What follows still holds for addresses, but a node no longer waits for a founder as it starts.

**Found by** two independent model testers, of the edge and of the operator's tools.

**How it showed.** After both rounds of replacing a key, a node that named another joined node in `--join` still took the old key and refused the new. So did one
that started before the founders.

**Cause.** A member handed on whatever settings it had started with, and a node kept those until its next start.

**Fix.** An answer says whether its settings are from a founder's options. If not, the node asks the founders, and goes on asking after its start (`Admission`).
Keys are then swapped at once. For any other difference the node reads unready until it is restarted: restarting it by itself could close shards whose other node is down.

**Test.** `MembershipIT.aNodeThatJoinedTakesNewKeysFromAFounderThatStartsLater`.

**Cost.** A start through a joined member takes up to 2 s more if no founder answers. Until one does, the node still serves with its old keys.

**Second fix.** A new model tester started three founders and a joiner together at new addresses. The joiner began from its stored welcome and asked only the founders' old URLs, so it kept a
removed key, and three of four shards stayed shut. It now also asks `--join`, and the founders that a member there names, and tells each where it is. After a joint restart it also kept old
settings, so in a cluster that is only starting it first waits for a founder, for its warm-up and 10 s more. That delays each cold start of a cluster whose founders are all off.
Tests: `ApplicantTest` and `MembershipIT.alsoIfAllHaveMovedToOtherAddresses`.

**Third fix.** A node whose founders came later than that still needed a restart for all but keys, even if only their addresses had changed, and meanwhile went by its old backlog limit. It now takes up the
limits, the times, the founders' addresses and a provider's new address as it runs. Tests: `MembershipIT.andNewLimitsAndProviderAddressesWithoutARestart`, and the one above, which now wants all four nodes ready.
A restart is still asked for if the founders have changed to a provider with other records. They refuse that node's connections then, and what it has in memory is of the old records.

**Fourth fix.** A new model tester founded another cluster, with the same secret, on the machines of drained founders. The nodes that had replaced them were still asking there, and a founder without an id
passed for their own, so they took its keys and refused their storefront. Settings now count only from a node with the same id. Test: `ApplicantTest.itTakesNoSettingsFromAFounderThatIsNotOfItsCluster`.

**Fifth fix.** The next model tester found that a node which had taken settings up late still handed its first ones on, so a rolling restart with no founder up brought a revoked key back. It now hands on
what it goes by (`MembershipIT.andHandsThoseOnToANodeThatRestarts`). Another cluster's nodes that asked at a reused address were also taken for this cluster's nodes of the same numbers, and dialled. An application now names its cluster. Tests: `ReceptionTest` and `ApplicantTest.aJoinedNodeNamesItsClusterWheneverItAsksForSettings`.

**A cost of the fourth fix.** A drained founder on an empty folder looks like another cluster's, so it gets no id from nodes that joined. It needs one start with `--join`, as the runbook says.
