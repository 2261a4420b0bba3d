# B67: the directory waited for good for a former member

**Found by** the simulation, in seed 10096606. A model tester traced it, and wrote the fix.

**How it showed.** After one lost disk the directory never had a leader again, so joiners never joined and operators' commands got no answer.

**Cause.** Node 0 had once been in the directory's group, and the leader still held its ticket. The leader made it a stand-in by that ticket, while it was down and had no replica. When the leader then lost its disk, it needed a ticket from node 0.
Node 0 gives one only if it has a replica, and opens one only if its map names it. That map was only in the group's own log.

**Fix.** An answer carries the plan in the answerer's map. A node that is no member is added only once it has answered under the leader's plan or a later one. An answer of 0.6.0 has no plan, and counts for the plan under which it arrived.

**Tests.** The two of `FormerMemberTest`.

**Cost.** A change of members may wait for one more exchange.
