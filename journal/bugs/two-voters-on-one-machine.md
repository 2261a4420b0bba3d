# A stand-in during a move left two of three voters on one machine

**Found by** a model tester, on real processes. It is B10.

**How it showed.** A replica moved between two nodes of one machine, and the directory stopped hearing another node of that shard. The shard ended with both nodes of that machine among its three voters. With the other machines paused, it accepted an order, which was then on one disk.

**Cause.** The directory plans from a map that trails the group. It took back a move whose new replica had just been promoted. The leader then had four voters of which two were not wanted, knew no machines, and removed the wrong one.
A promotion could do the same: once a dead voter had left, the learner was promoted beside the replica that it was to replace.

**Fix.** The leader takes no step that leaves its voters on fewer machines or in fewer zones than they should have (`Spread`). If its learner can't be promoted for that reason, it takes another from the target. [The entry on this rule](../leader-keeps-voters-apart.md) has the options.

**Tests.** Both cases of `StandInDuringAMoveTest` fail without the fix. Every run of the simulation now reads each change of members off the wire (`VoterWatch`), and `placement.pml` has the rule.

**Cost.** A group whose only safe new voter is away stays at two voters until that node is back or replaced. Before, it would have taken a third on a machine or in a zone that had one. No message or stored format changes. A leader of release 0.6.0 still goes by the old rule.
