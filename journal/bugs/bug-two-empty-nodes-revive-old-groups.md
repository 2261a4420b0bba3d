# Two empty founders and one that was long away served a second cluster

**Found by** two independent model testers, of the core and of the operator's tools.

**How it showed.** A founder was dead while the cluster moved to other nodes. The two other founders were drained and wiped. When all three were started they served the dead
one's old state: charged orders read 404, and keys were charged again. At their next restart the real nodes exited with 78.

The second tester found two more ways in. A read error during one start deleted the map of three drained founders, which then founded every group again. And after the
directory's trio had once booted without its disks, it had begun an era that its real disks never saw, so the other nodes exited with 78 for good.

**Cause.** An empty node took part 5 s after it had any map. It relied on the real directory to call meanwhile, which calls no drained node, and may be down. A folder
whose map was deleted looked like one after `init`.

**Fix.** A group moves only with a majority, so its old state can come back only if two of its old nodes have forgotten. Such nodes now stay on hold (`Inquiry`), through
restarts too, until a working directory has given them the map or no peer is on hold. A map that can't be read is kept, and puts its node on hold. The message of exit 78 now says to keep the folder.

**Wrong guess.** Calling on drained founders would only narrow it: the real nodes may start 8 s later.

**Tests.** In `IdentityTest`: `twoDrainedFoundersAndOneThatMissedTheMoveServeNoSecondCluster`, `drainedFoundersThatCanNotReadTheirMaps…`, `theOthersGoOnWithTheDirectorysTrio…` and `twoEmptyDisksOfThree…`.

**Cost.** Three nodes that really have lost two disks see just what those founders saw, so they now wait for an operator's word. So do two whose maps are both damaged.
