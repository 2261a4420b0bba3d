# A restart brought a replaced key back, and undid other settings

**Found by** two model testers, who followed the manual (K72). K29, in which rolled-back files revive a key, was a stated edge with the same cause.

**How it showed.** A key was put in the founders' files, leaked, and was replaced with `larkspur settings`. After a rolling restart the leaked key got 200 and the current one 401, on all three nodes.
The backup went back to its old store in the same way. A restart between steps 3 and 4 of a replacement dropped the old key early.

**Cause.** Restarting founders voted on the settings, and an edit was dated at the start that revealed it. So an old edit beat a newer command.

**Fix.** [Only the command changes a setting](../one-writer-for-settings.md).

**Tests.** `LiveSettingsTest.anEditFromBeforeTheLastChangeBringsNoKeyBack`, `aRestartBetweenTheStepsOfAReplacementRefusesNeitherKey`, `theEditsThatFoundersOfTheLastReleaseReportChangeNothing`
and `aFounderWithAKeyThatTheClusterNeverHadSaysSoAtEveryStartUntilTheKeyIsSet`. The tests of the wait for votes went with it. Those of old disks now replace their key by the command.

**Cost.** A restart no longer changes a setting, which needs an upgrade step. No format changes, and an order's path does no more work.
