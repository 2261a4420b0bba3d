# A seed wipes the only folder that has the cluster's id

This gap in the harness is open. The product does what it should.

- **Found by** a sweep of new seeds. 9345936 fails at fe327fc1 with "Not at rest after 180 s".
- **Cause.** Only node 0's folder gets the id, as from `larkspur init`. The seed wipes it after 2.2 s, before any group has had a leader, and neither other node has kept the id.
  All three then wait, and their logs ask for `larkspur init`. The simulated operator never runs that again.
- **Test.** `IdentityTest.foundersThatAllLostTheirDisksFoundNothing` requires that wait, since such folders can't be told from those of a cluster that has lost its disks.
- **A fix, not tried.** `Caretaker` could run `init` again if no group has ever had a leader.
