# A move of the archive to a hung mount was never answered (B74)

**Found by** a model tester, who read the code of 0.6.0.

**How it showed.** `PATCH /v1/settings` got no answer. If the mount returned hours later, the change was made then.

**Cause.** The trial of a new archive had no time limit, where that of a new backup had one.

**Fix.** Both share one limit of 20 s, after which the change is refused and a late answer is ignored.

**Test.** `UnansweredRequestsTest.aMoveOfTheArchiveToAMountThatHangsIsRefused`, which was expected to fail. The tester left no script.

**Cost.** A store that needs over 20 s for its trial is refused. The thread that has touched a dead mount stays until that call returns, as Java can't end it.
