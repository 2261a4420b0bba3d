# A replaced key acted as its node returned

**Found by** a model tester who ran [the manual's contradictions](../contradictions.md), on real processes.

**How it showed.** One of three nodes was cut off, and the operator key was replaced. About 16 s later, requests with the old key went to that node, and a second after that its links returned.
A change of `backlog-limit` got 200, and 8 of 100 refunds got 202. In the simulation the old key also made itself the operator key again. The known issue had made this sound harmless.

**Cause.** A node checks a key when the request arrives. The request then waits some seconds for a leader, and the node's links can return before it has the new settings.

**Fix, for settings only.** A change first brings the node's map up to date. If that has changed the operator keys, it now gets 503, and its repeat is checked against the new ones. The directory already refused a change that another had overtaken.

**Test.** `LiveSettingsTest.aReplacedKeyCannotPutItselfBackThroughANodeThatWasCutOff` failed without the fix.

**What is left.** All other requests keep the window, and `aRequestThatWaitsAtACutOffNodeDoesNothingUnderAReplacedKey` is expected to fail. These options were weighed, and none was tried.

| Option | Its trouble |
|---|---|
| Check the key again before the request leaves | A shard's leader may be heard before the directory is |
| Check no key while the directory is silent | Orders must go on without the directory |
| Send the keys' revision with each request, and have a leader with a later one refuse it | It looks right, but changes a message on every order's path, and there was no time to test that |
