# One restart of two nodes could start a group cold twice

**Found by** seed 1000386, one of 3,000. The fix in bug-restore-in-turn-goes-unnoticed.md caused it.

**How it showed.** An order that was placed 0.2 s after two nodes had restarted read `charge: unknown` until it had been looked up, and `verify` failed P15. Nothing false was shown, and the order was charged once.

**Cause.** One restarted node was elected and started cold. The other opened its gate 0.13 s later, deposed that leader, and still voted with its doubt. A doubt ended only when the replica
had itself applied a later write. So one that was cut off after its start could also turn a plain failover, any time later, into a cold start.

**Fix.** A doubt now names the epoch at whose start it arose. A leader that starts cold adds the members' epochs, as it knows them, to its first write. A later leader starts cold only for a doubt that
this row does not name. A replica forgets only as it starts, so a cold start that knew of its epoch came after whatever it forgot. The late gate still deposes the leader, which costs an election.

**Wrong guess.** End a doubt at any write of a term that is later than the peers' terms when they first heard of the start. A frozen peer can read such a term's entries from its socket after that, though their leader has since been restored.
Terms are reused across a restore, and epochs are not.

**Tests.** `ColdStartTest.aGateThatOpensAfterTheColdStartCausesNoSecondOne` and `aReplicaThatMissedTheColdStartCausesNoSecondOneAtALaterFailover` failed before. `aColdStartSettlesNoRestoreThatFollowsIt` guards the other side. The seed is in `SeedsTest`.

**Cost.** A row of about 40 bytes in each group, and another field in votes.
