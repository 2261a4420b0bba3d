# A mistyped `--id` stopped a sound founder

**Found by** an independent model tester of the operator's tools, by reading. Another showed it on real processes.

**How it showed.** Founder 2's machine was replaced, and started with `--id 1`. The sound node 1 exited with 78, and every shard was shut. The new folder then belonged to node 1, so mending the id was refused.

**Cause.** Of two processes with one number [the earlier stops](../two-processes.md). Only nodes that join first asked whether a node answers at their own URL.

**Fix.** A founder on a folder that has no number yet asks too, before it gives the folder one, and exits with 78 if a node answers. One that is frozen or dead doesn't, and can be replaced as before.

**Test.** `MembershipIT.aFounderOnANewFolderDoesNotTakeTheNumberOfOneThatRuns`.

**Cost.** Such a start takes up to 2 s longer if its URL hangs.
