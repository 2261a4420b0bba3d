# A replaced key acted as its node returned

**Found by** a model tester who ran [the manual's contradictions](../contradictions.md), on real processes.

**How it showed.** One of three nodes was cut off, and the operator key was replaced. About 16 s later, requests with the old key went to that node, and a second after that its links returned.
A change of `backlog-limit` got 200, and 8 of 100 refunds got 202. In the simulation the old key also made itself the operator key again. The known issue had made this sound harmless.

**Cause.** A node checks a key when the request arrives. The request then waits some seconds for a leader, and the node's links can return before it has the new settings.

**Fix.** A node trusts its keys for 10 s after the directory's leader last briefed it. After 5 s without that, it asks the leader of one of its groups, or a follower of its own, for the report that `status` uses.
A report whose settings are no later than its own renews the trust, so orders need no directory. Once the trust has run out only a report renews it, since a briefing may have lain in a socket.
Meanwhile every key gets 503, at once if the node knows no leader. Otherwise the request waits for the report, and its key is checked afterwards.

An operator can still read such a node's status, though no orders. A change of settings, nodes or shards first brings the map up to date, and gets 503 if that changed the operator keys.

**Tests.** In `LiveSettingsTest`, those from `aNodeThatIsCutOffRefusesAKeyThatIsReplacedMeanwhile` to `everyNodeGoesOnTakingItsKeyWhileTheDirectoryIsDown`. On real processes, `contradictions/cut_off_node.py`.

## What is left

- A key that is replaced in the first 10 s or so of a cut works at that node for the rest of them.
- Nodes that are cut off with a majority of some shard can't tell that from a directory that is down, and go on with the keys that they have.
- A replaced operator key still reads status, settings, jobs and dead letters at a node that has not heard of the change.

| Other option | Its trouble |
|---|---|
| Check the key again before the request leaves | A shard's leader may be heard before the directory is |
| Check no key while the directory is silent | Orders must go on without the directory |
| Take any peer's word | Two nodes that are cut off together would vouch for each other |
| Send the keys' revision with each request, and have a leader with a later one refuse it | It would close the first 10 s, but changes a message on every order's path |

**In 0.6.0** what was left here is [fixed by another design](../confirming-a-replaced-key.md).
