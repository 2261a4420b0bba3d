# A new leader sent its backlog at a provider that was down

**Found by** an independent model tester of the clients' record, on real processes.

**How it showed.** Payment refused everything, and was declared down. As a restarted node took its shards back it sent 481 calls with a backlog of 1,500, and about 2,100 with 7,500 or 30,000.

**Cause.** The shard's outage clock told the new leader of the outage, but its gate had seen no failure, and stayed open until 16 calls were overdue.

**Fix.** Until a call or a health check is answered, or its own gate holds calls back, such a leader sends ten forward calls a second for each shard. It asks the health check meanwhile, so that bad orders at the head of the queue don't prolong the outage.

**Test.** `RestartInOutageTest.aNewLeaderDoesNotSendTheBacklogAtAProviderThatIsDown`: 1,911 and 2,942 calls before, and under 150 after. The tester's script now counts 160, 123 and 139 calls around the three restarts.

**Cost.** If the provider has just returned, the backlog waits for one answer.

## Captures and undos (K55)

No shard records an outage of captures or undos alone, so a new leader still sent those for half a second. A stored mark for each operation would have needed a new format, and the queue itself is evidence enough.

**Fix.** A leader that finds such calls queued, and whose gate has had no verdict of that operation in the last second, sends ten first attempts and ten retries a second until one is answered (`InheritedBacklog`). It stops that after 64 first attempts, so that bad orders can't hold others up for long.
The first version paced 32 calls of any kind, and still sent 1,052. Retries go first and used them up, while the gate finds an outage only by first attempts.

**Test.** `CostOfAnOutageTest.aNewLeaderDoesNotSendItsCapturesAtAProviderThatIsDown` was an expected failure. On real processes, `experiments/finds/outages/new_leader_sends_captures.py` (at commit 185d7e7a) counted 550 captures around a restart before, and 88 now. All were charged 43 s and 37 s after payment's return, in one run each.

**Cost.** After a restart, queued captures wait for one answer of a healthy provider.

## A tiny provider stays open

Six nodes offer a returning provider 25 calls a second each, and the one in `CapacityTest.isNotOverrunThoughItIsTiny` takes 20 in all. These were tried against the gate's 99 tests.

| Change | That test | The others |
|---|---|---|
| 8 in place of 25, wherever that rate is used | Fails | 2 fail |
| 4 everywhere, which also makes a small fleet count as sparse | Passes | 11 fail, since one operation's limit slows the others |
| 4 only for the restart | Fails | Pass |
| 4 only as the floor while a 429 may be an order's own | Fails | Pass |
| 4 for both | Passes | Pass |

The last was not kept. A rate climbs by 12% in 100 ms, so by that sum every ordinary drain would begin 1.6 s later. And it only fits the number to this test, since the first rates still add up with the nodes. A fix needs the nodes to share one first rate. [That case has since been fixed](small-provider-is-overrun.md), and smaller ones have not.
