# Tests that changed with the system

A failing fault test is answered by a change to the system. A test that is itself wrong is replaced by one as strict, and that is checked apart from
whoever replaced it. These verdicts cover each change to an existing test or checker from 6a30db5 to 6bd5e6c, and f11d620. A model that wrote none of the changes gave them.

| Change | Verdict | Why |
|---|---|---|
| Outside check, D7: a shard may refuse under its even share | Accepted | Lending makes the old row false. P8 still holds each refusal to 90% of the whole limit, which is more than a share. The kept twentieth and the sum of all allowances are new checks. The sum is judged only once every shard has refused |
| Simulation, P8: a twentieth of a share for a whole run, if one refusal came while a shard had no leader | **Rejected** | One excused refusal excused all the others of its run. Each refusal is now judged by itself: a twentieth while a shard has no leader and for a second after, and a whole share otherwise. That is still less than before lending, for those refusals alone. P8 excepts node faults, and seed 2019951 shows that a share can't be kept then |
| `CatchUpTest`, a forgotten pace: 1,200 calls became 1,700 | **Tightened** | The least rate and one burst make 1,512. The first second now allows 1,600, and the next has the old 1,200 |
| `CatchUpTest`, a node that is always late: another workload | **Restored** | The old workload is back beside the new one, with its lower bound. Its upper bound went with the target of 5 ms, so a node past the new target has one instead |
| `IntakeTest`: "a read alone changes nothing" is gone | Accepted | It described the mechanism. What it guarded is still asserted: the order changes once, with a new version, and not back with the clock. The reply waits for that write to commit |
| `StoredFormatsTest`: tables `h` and `i` are gone | Accepted | Nothing writes them. The earlier release's rows are unchanged, and still settle |
| `LeadershipTest`: two tests of the timeout cut the power where they killed | Accepted | A simulated kill now closes the port, so it no longer reaches the timeout. Seeds and limits are the same, and a kill has a limit of 10 ms |
| The client takes an unseen request to another node within one try | Accepted, with a caveat | No test's limit changed, and time still runs from when the request was due. But `retried` and `failed_after_one_retry` leave out up to two such detours, so **they can't be compared with earlier runs**. The outside check has its own client, so D12 is as it was |
| Outside check: joiners warm up for 6 s | Accepted, with a caveat | It follows `up`, which changed too. D13 had broken without a warm-up, and nothing shows that it now holds for a joiner with `--warm-up=0s` |
| Outside check: allowance for clock error, and for faults in other trios | Accepted | Both are nil on one machine |
| Outside check: a trial counts as hung after 480 s, where it was 300 (f11d620) | Accepted, with a caveat | It eases no promise's limit. It spans a whole scenario, from `up` to the audit, and no row reads it. Stalls, waits, readiness, moves, settling and the audit keep their own limits, and a hung trial still fails the run. It does decide whether `elastic` finishes: at 1f3519a that took 312 and 336 s, judging included. Only this limit bounds a node's exit in the rolling restart, which so has 180 s more. The runbook's 8 s for an exit is still judged in `crashes` and `five-nodes` |
| `PlannerTest`, `PlacingTest`, `TlsTest`, the simulation's layout and backlog checks | Accepted | They ask for more |

The other edits follow a changed signature, and assert what they did.

## From ec5ea85 to cf6f3d8

This is a second, independent reading, by a model that wrote none of the changes. It read the diffs and ran only the outside judge's unit tests.

| Change | Verdict | Why |
|---|---|---|
| `LostDiskTest.answeredAndDied` waits for C's answer, where it waited 0.6 ms | Accepted | A wiped node now asks twice. The test still requires that B waits for A alone and that nothing is answered for 20 s, which fails if B got the entries or missed C's answer |
| `IntakeTest`: a replay on an expiring hold renews it. `PlacingTest`: the refusal `HOLD_EXPIRED` is gone | Accepted | The refusal no longer exists. Both sides of the limit are still tested to the millisecond, and the order of void, authorization and reservation is new |
| `IntakeTest`: a short hold expires after the booking, where it expired before | Accepted | The old test booked on an expired hold, which was the fault. A new test requires that such a booking confirms nothing. No assertion is left here that a *moving* order's expired hold reads `unknown` |
| `IntakeTest`, `WaitingTest`: `delayed` in place of a provider's name | Accepted | No call has failed in either. `OutagesTest` and `OrdersIT` still require `payment_unavailable` when one has |
| `IntakeTest`: an unusable verdict is told by its exception's type | Accepted | The message must no longer quote the provider. The type is what makes a dead letter |
| Key expiry moved to `ClientKeysTest` | Accepted | The old test required the second order that was the fault. The new ones keep the wall clock's jump and the open order, and bound the window to the millisecond |
| `StoredFormatsTest` | Accepted, with a caveat | The earlier release's rows and every ending are unchanged, and the calls differ only by look-ups. Table `f` is no longer in this release's sample, so the next release's fixture will lack it unless the sample archives an order |
| `GrowthTest` | Accepted, with a caveat | Without an archive, keys now grow by design, and their count is exact. With one, the bound on expiring keys is checked after bursts of 2 s, so nothing shows any more that expiry keeps up with a steady sale |
| Simulation: no more keys than orders, where no key of an open order could be left | **Weaker than it need be** | The old check is false now. The new one compares totals over all shards in one direction, so a key dropped early passes, and hides a leaked one. To be as strict, it should require for each shard that every row of `k` names a row of `o`, and that every order which was never archived has one |
| `Shop.awaitRest`, `ClusterTest`, `LargeFleetTest` | Accepted | A partial backlog moved to `at_least` with the same numbers. `awaitRest` now also needs every shard's answer |
| `HealthyProviderTest`, the gate's `Model` | Accepted | They follow new signatures. The model reports each call as sent at once, so its timing and limits are as before |
| `ChoreographyTest`, `S3VaultTest` | Accepted | They ask for more. The old 20,000 interleavings are still played |
| `verify`: list order trusts `accepted_at` only between the request and its first answer | Accepted, with a caveat | A node's clock may step, and order by request and answer is still judged. But an `accepted_at` that is plainly wrong now switches the comparison off silently. `verify` should count such orders in a note |
| `verify`: `charge: unknown` | **Weaker than it need be** | It is accepted in any run and for any status, although only a cold start explains it. It can't follow `charged` or be the last word. `ApiRules.malformed` should refuse it for a rejected or cancelled order, and it should be a finding unless the run is declared to have restarted a whole shard |
| `verify`: `hold_expired` | Accepted | It needs a stuck order past payment, and a hold in the ledger that was undone or has used a quarter of its life |
| `verify`: `delayed` | **Weaker than it need be** | It satisfies P10 even while payment refuses the order's calls, and fits a stuck order. `Waiting.check` and `ApiRules.reasonFits` should refuse it for a stuck order, and the first also when `isBlockedOnPayment` holds in a run with no node fault |
| Outside check: `charge: unknown` | **Tightened** | It needs a restart of all nodes after the order was sent, and the audit still needs a settled charge. It was also accepted for a rejected or cancelled order, which can't have been charged. That is a false claim again |
| Outside check: a void that finds nothing ends an expired hold | Accepted | The void must name that hold and come after its expiry. Until then the hold counts as live |
| Outside check: replays that a restore forgot | Accepted for the count of effects, **wider than it need be** for P6 | Only that order's own requests between copy and restore count. But they let it leave `stuck` with no rise in `replays` for the rest of the run. The pipeline counts a replay that it retraces, so only `stuck` to `rejected` needs the excuse. Narrowing `_may_follow` to that fails two stories in `test_restores.py`, which would have to count the replay too |

After that reading, the simulation came to match keys with orders one by one, and `verify` to refuse `unknown` on an order that was called off and `delayed` on a stuck one.
`verify` still can't tell whether a run had a cold start or a node fault, so only the outside check ties those two words to their causes.

The simulation's `Excuses`, and `Closing`'s dismissal of expired captures, were read by the author of the pipeline's change, who did not write them, and accepted. Three excuses apply only to
seeds with a restore or with holds of seconds, which are new, and the fourth only to the new reason `hold_expired` under a stepped clock. One marks a real limit: an order is shipped
and not charged if payment is down from its booking until its hold expires.

Two tests had not been run after the changes that outdated them. `UncertainPaymentTest` now expects the contract's finding too for a rejected order whose charge is
unknown. `PackerTest` now wraps its random bytes in a row, since the archive reads a basket's size to end a page. Its draws and assertions are the same.

The tests that were ported when open orders moved into slots (ac1c5c6) were read by a model that did not port them.

| Change | Verdict | Why |
|---|---|---|
| `ChoreographyTest`, `IntakeTest` | Accepted | They follow new signatures, with the same chances and assertions |
| `RulesBench` | **Tightened** | It uses real keys, and passes each state and call through both stored forms. But it wrote every state straight to its row, so no rule ever met a stale one. A test can now hold states in slots, which showed a key's digest being lost |
| `StoredFormatsTest` | Accepted | The earlier release's rows and every ending are unchanged. For this release's rows the providers keep their real ledger, where it used to be inferred from the rows |
| Simulation's `Poison` | Accepted | It throws on a state in a slot as well as on a row, and so reaches lists too |
| The drill of `--drill-poison-customer` | **Restored** | It had come to throw before the rule ran, so the tests that use it no longer showed that a rule's states, calls and events are dropped. It throws after the rule again |
| Simulation's `Leaders`: nothing is left at the end | **Tightened** | It looked for a slot's record but not for its body, which holds the address. It now looks for both |

So had two tests of whole clusters. `DeadLettersIT` made a capture fail by shipping on an expired hold, which can no longer happen. It now has captures refused until
the hold has expired, and asserts what it did before. `EarlierReleasesIT` required a stuck order's version to survive a start of all nodes, which now checks that order
with the providers. It waits for the check, and requires a version exactly two higher and every other field unchanged.

## The new row files, the handshake and the last repairs

A model that wrote none of these changes read their diffs and the code around them, at e3887b7. It did not run the tests. None was found weaker in what it guards.

| Change | Verdict | Why |
|---|---|---|
| `UncertainPaymentTest`: a rejected order with `charge: unknown` (97f033b) | Accepted | The set of findings must still match exactly and still holds P15. It asks for one more |
| `PackerTest`: random bytes are wrapped in a row (97f033b) | Accepted | The draws, the model and the assertions are the same |
| `DeadLettersIT`: captures are refused until the hold expires (980fdf6) | Accepted, with a caveat | It reaches the same `charge: failed` and asserts the same dismissals, and now also requires `confirmed`. But it waits out a real hold of 20 s, and a machine too slow to book within that time would fail it |
| `EarlierReleasesIT`: a stuck order's version is two higher (980fdf6) | Accepted, with a caveat | The version is still exact, and every other field is compared in a read, a repeated key and a list. Nothing is asserted about the answers before the check with the providers ends |
| The drill throws after its rule (2a80bab) | Accepted | That is the order in ec5ea85, and the throw is inside the same transaction |
| Simulation's `Leaders` looks for bodies of slots too (2a80bab) | Accepted | It asks for more. The new upper bound, eight bytes of 0xFF, lies above every slot's four-byte number |
| `RowsTest`: short-lived rows reach no file (01466ed) | Accepted | One row is the old three entries less two positions, which now live in the manifest. A checkpoint writes its deletes, and two tiny files cause no merge that could hide them. The position's bytes are no longer pinned here, but `SortedDatabaseTest` pins the manifest's |
| `RowsTest`: a leftover link is not overwritten (01466ed) | Accepted, with a caveat | The added restart is the crash, and leftovers are now deleted at a start. The link has the number 3, which is the next file's. Nothing asserts that, so the test would pass emptily if the numbering changed |
| `RowsTest`: an interrupted install (01466ed) | Accepted | It deletes a file of rows where it deleted RocksDB's `CURRENT`. The old rows are unusable either way, and the assertions are the same |
| `PeerNetworkTest`: protocol version 2 (4bd4f5f) | Accepted | A later version is still refused by name with nothing delivered, and the pinned frame differs only in that byte. The test of an earlier version is new |

## Two faults of the simulation

Seeds 8679 and 8951 failed through faults of the simulation itself. 498c5cc repaired both, and changed three other pieces of test code. A model that did not write
the change read its diff and the code around it. It did not run the tests or the seeds.

| Change | Verdict | Why |
|---|---|---|
| Simulation's `Storm`: no second process of a node whose disk is set to cut its power (seed 8951) | Accepted, with a caveat | The old storm was wrong. The end of the power fault reached only the second process's disk. The first disk came back still set, killed its process, and no fault's end started that node again. No check or limit changed. But this overlap is now left out, where disarming the first disk would have kept it, so the seed plays another storm and its passing shows little. A power loss can still be set during or after the two processes |
| Simulation's `Fleet`: a node halts if it learns over the Raft network that it is gone (seed 8679) | Accepted | `Directory` throws on that news by design, and the throw ends a real process whichever message brought it. The simulation took it for a failure on one of its two networks. It now uses the same wrapper on both, which still rethrows unless the node's own map says that it is gone |
| `IntakeTest`: old news of a booking leaves its order `pending`, where it made it `stuck` | **Weaker than it need be** | The old outcome is outdated, since such news is now deferred. The test still requires no confirmation, one look-up and `charge: unknown`, and adds that a retry is deferred again. But its input changed too. It sets `old` by hand, and `LateBookingTest` copies the disks while the news is still in the outbox. So no scripted test has news that intake was failing on before the cold start, which was seed 8343's case. `LateBookingTest` should also take a copy after the first failure, and should read an order before its old news arrives |
| `RulesBench`: `defer` and `park` | Accepted, with a caveat | Both are new methods of `Transaction`, and no assertion changed. `defer` marks the event as `Inbox` does. `park` omits the incarnation that the real one records, and the bench never marks an event as old, so a parked booking that is replayed after a cold start looks fresh there |
| `HttpProviderTest`: an unreadable look-up is `Unusable`, where it was `InDoubt` | Accepted | The type is new, and a call whose key is being closed is in doubt already. An unreadable answer to the call itself must still be `InDoubt`. The messages and the number of answers are as exact as before |

## A thawed build and a forgotten replay

Seeds 32324, 62210, 84312 and 98758 failed through faults of the simulation or of `verify`, and fc0f4df repaired them. A model that wrote none of these changes read
that diff, the other changes to tests since 498c5cc, and the code around them. It did not run the tests or the seeds.

| Change | Verdict | Why |
|---|---|---|
| Simulation's `Fleet` and `Storm`: a thawed process keeps its poisoned build, and the storm's end deploys the fix (seeds 32324, 62210) | Accepted | The old fleet was wrong. It recorded the node as fixed while the thawed process still ran the poisoned build, so the fault outlived the storm. The last deployment restarts only nodes that are marked as poisoned, and no check or limit changed. `SeedsTest` pins 32324 but not 62210 |
| Simulation's `Excuses` and `Clients`: a hold that follows a forgotten replay (seed 84312) | Accepted, but **wider than it need be** | The old finding was false, since `verify` infers "no replay" from a count that the restore took back. The excuse needs the hold's own key, a 202 for that order sent before the hold, and both within a restore's gap. But `verify` uses the same words for a final order that read `hold: none`, which no replay may authorize, and the excuse covers that too. It should require that the order was stuck, and that the replay and the hold lie in the same gap |
| `verify`'s `Backlog`: a replayed capture counts again (seed 98758) | Accepted, with a caveat | The old figure was no ceiling, since intake counts an order again once its `charge` is back at `charging`. The 90% and the margins are the same, and only an order that read `failed` and later `charging` or `charged` counts for longer. It counts from its last read as `failed`, so rare reads loosen the check. A replay that fails again between two reads is still missed, which can only cause a false finding. Only the seed tests the new branch |
| The outside check's D11: a 503 while the archive is away (9ec8087) | Accepted, with a caveat | The old judge blamed a node's fault for another fault. The excuse needs a key that had already been answered with an order, and a call that overlaps the archive's absence. The time limit still applies, and the new test shows that a new key and a later absence are both still caught. It does not check that the order had been archived, so any 503 to a repeated key passes in that overlap |
| `TablesTest`: it reads only `Tables` (9633134) | Accepted | The old test listed one flat package, which is gone. The assertion is the same, and a second test fails if any other source file of intake's constructs a table or a cell. That one matches text, but `Tables` is today the only file that constructs either |
| `TickerTest`: `READ 10` (471dd1f) | Accepted | The test requests every phase, and there is a new one. The list is still exact, and now also shows that hurrying reads no sockets and that reading comes first |
| `MemoryEngine`: every eighth read that may not wait is a miss (b29a8fe) | Accepted, with a caveat | It adds a fault and removes no check, so the simulation now drops requests and runs them again. But the retries change the order of events, so a seed that was pinned earlier may no longer reach the fault that it once found |
| `RulesBench`: `park` records the incarnation (f561157) | Accepted | It now makes the same call as the real transaction, as the last reading asked. The bench still never marks a redelivered event as old, so only the simulation covers that |
| `IntakeTest`, `LateBookingTest` and `UnusableLookUpTest`: new cases (f561157) | Accepted | Nothing was removed. `LateBookingTest` gains both cases that the last reading missed: a copy taken after intake's first failure, and an order that is read before its old news arrives |
| `IntakeTest`, `RulesBench` and others: new packages and `GroupId` (9633134, aa9f154) | Accepted | Imports, types and accessors follow the product's, and no expected value changed |

## Lending while shards are down

`BacklogLimitTest.lendingNeedsNoDirectoryAndGoesRoundShardsThatAreDown` failed at 1,617 of the 1,620 orders that it asks for, after a change that only shifted the dice. Over six seeds it failed once with that change and once without. It counted 202s, but
one shopper in ten is impatient, and some of those orders are made with no answer. It now takes the cluster's own count, less every request that may have made an order after the first refusal. The bounds are the same, and the same six seeds give 1,632 to 1,647.
Asking the next shard in place of a silent lender was tried first, and changed nothing.

## From e63b189 to release 0.3.0

Independent model testers read the changes to existing tests and judges, each for the fixes that it tried to break. They read, and did not run them. None found a change that hides
a lost order or a false answer. Most judges became stricter (bug-17-checkers-excuse-too-much.md). These became looser:

| Change | Why | The readers' objection | State |
|---|---|---|---|
| `Excuses.followsForgottenReplay` counts a bulk job | A job in the lost time made a hold (seed 36208), and a job names no order | Any job, even a refused or filtered one, covers every order | A job that was not sent, was refused or matched nothing no longer counts, and a second hold now needs such a replay too, where any in the lost time passed. A job that took other orders still covers this one |
| The outside check lets `replays` rise on a confirmed order, and exceed its events | A failed capture's replay now counts, and makes no event | It isn't tied to a refused capture | Both now need a capture that the ledger shows as refused |
| The simulation's `Topic`, the same | The same | It covered every confirmed order | Narrowed to failed captures |
| `RestoreTest` allows a cancelled order one more hold if payment had never heard of it, and asks later | The mark is only at the warehouse. Orders now stick before their look-up | Commands at once after a restore are no longer sent there | Narrowed to one hold and its void, and nothing else. The hold is a known issue, with a test that is expected to fail |
| `GrowthTest` without stalled writes | It failed 2 of 30 seeds at e63b189 | A fault was taken out | A second test has the stalls, and up to 60 s more for orders to leave |
| `RandomFaultsTest` plants its late sync under 200 cuts of power, not 20 | The old log gave up everything over one lost frame, so 20 caught it in 20 of 20 seeds, and now in 11 | It is a changed workload, and shows a tenth of the sensitivity | Replaced: the sound cluster and the planted one both play the 20 cuts on all 25 seeds, and at least a fifth must lose an acknowledged write |
| `BadOrdersTest` gives throttled orders 40 s to stick, not 25 | They now pause between tries | A timing was changed to keep a new test passing | The 25 s are back, as [the system was at fault](bugs/bug-throttled-order-waits-twice.md) |
| The simulation's shoppers always send a `Fencing-Token` | Bug 10 | Seeds no longer cover callers without one | A quarter of the customers now send none |

`DirectoryTest.onlyAnOperatorsWordEndsTheWaitForADestroyedNode` asserted that `gone` ends a restarted replica's wait, which is the step that lost orders (bug-08-unsafe-gone.md). Its successor asserts that
it does not, that an empty node does, and that nobody waits for a node which was gone before the restart.
`IdentityTest.foundersThatAllLostTheirDisksFoundNothing` ends with one folder of three put back. It now gives the operator's word first, since that state is the one of bug-two-empty-nodes-revive-old-groups.md.
The planted bug `NO_START_GATE` now also takes the hold out, which guards an empty disk by itself, and forges its answers only once the node can hear them. None of 500 seeds caught the old plant any longer, and 6 of the first 25 catch this one, with the same faults.
`MembersTest.aGroupThatHasLostTwoNodesCanGoOnWithoutTheirUrls`, which was expected to fail, asked for two unsafe `gone`s. Its successor asserts that both are refused, and that stand-ins bring every order back.

The pages' test of 15 open orders failed in one of four full runs. By the code, its stand-in for the node still answered reads that had begun before the node was "cut off", and such an answer
rightly ends the page's warning. Those reads now fail too, and the assertions are the same.

A model that wrote none of the changed tests under `node/` and `directory/` read every hunk there that lost a line. None is weaker: stand-ins now send `expires_at` and `not_executed`,
exact lists of calls gained look-ups, and `FoundingGuardTest` and `RegionsFileTest` went with the classes that a cluster's id and the check of a new address replaced.

## A cancellation after a restart may wait for both providers

`RestartInOutageTest` required a 202 for a cancellation while one provider was down. That cancellation [can turn a rejection into `cancelled`](bugs/bug-restore-swaps-endings.md), so for an order that was
pending at the restart two cases now require a 503, and then a 202 once the provider is back. The outside check's list of documented answers has the new 409 `turned_down`.
`AcrossRestoresTest` had a case that hung on seed 500808. `SameEndingTest` scripts it.

## A stuck order that may have been charged answers 503

Three tests in `RestoreTest`, `RestartInOutageTest` and `BeyondARestoreTest` read a stuck order with `charge: unknown`. That [could be a confirmed order](bugs/bug-restore-shows-the-copy.md), so they now require the 503.
`aConfirmedOrderNeverReadsStuckAgain` required `confirmed` with every look-up refused, which nothing could know, and requires the 503 too. `aVersionIsNeverUsedAgainThoughTheSameCopyIsRestoredTwice` requires that its stuck order is not shown, and then checks its version once it has been looked up.
`LateBookingTest` takes two answered look-ups and a 503 from a shard that is up as the sign that a cancelled order has been looked up, and a dead letter as the sign of a stuck one.
`ProviderClockTest` had two cases about one time for all regions. One case now requires each region's own.

`StrangersTest.aNewConnectionRestsBeforeItHasTakenMuch` counted every request that was handled while no connection rested, which a server that handles none during a rest can't keep low.
It now counts those before the first rest. The flood and the limit of 100 are the same. An independent model tester found that looser, since a connection that rests only once would pass. `aConnectionRestsAfterEachRequestWithoutAKeyAndNotWithinOneThatHasIt` now counts every rest.

## A restart may settle the letter of a charged order

Seed 601948 failed "A restart changed the dead letters". Intake had parked the news of a confirmed order's capture. After the restart its look-up showed that capture, the order read `charged`, and the letter went. No call was made
and nothing was stuck. The check is there so that no restart moves a stuck order, and now leaves out orders whose capture is in the ledger. A restart that caused a capture still fails it, since that order was listed before.

## A restored service is noticed before its next event

Two tests in `SagaTest` listened for the error only while they sent new events. A probe now causes it sooner, so they listen from before the restore, and still require exactly one. `BeyondARestoreTest` expected a new order to finish, and to fail at that. It now
requires the refusal, and expects an open order's case to fail.

## The feed's stand-ins

`FeedTest`'s topic failed every event of a large order as it fails any other. It now refuses one of them and says so, as Kafka does, and the test also requires the others to wait and then arrive in order.
The stubs of the client's and the load's tests give their errors the API's content type. Nobody else has read these changes.

`LostDiskTest.aTransferFinishesAlthoughItOutlastsTheLog` required a store's folder to hold only `rows`. It now passes over the [file that names the epoch](bugs/bug-late-log-mount.md), and still allows nothing else. Nobody else has read the change.

Independent model testers read most of the changes above, and did not run them. What they found looser was tightened again. The tests that now need an operator's word or expect a 503 are as exact, for a weaker promise.
An independent model tester of the saga read three more changes. `Closing` left out every dead letter of a charged order, so a restart could have added one; it now lets only intake's letter of such an order go.
The two cases of `SagaTest` are nearly as strict: a false error before the restore, with none after it, would pass. The one-service case of `BeyondARestoreTest` is stricter, but does not assert that the refused request made no order.
Nobody has read the change to `LostDiskTest`, or the tightenings that followed those readings.

For [endings that a restore forgets](bugs/bug-confirmed-order-cancelled-after-restore.md), three cases now expect the safer answer. In `RestartInOutageTest` a cancellation in an outage of the warehouse gets 503 and succeeds afterwards, and a
rejected order ends `rejected` where it stayed `stuck`. `SameEndingTest.aRenewalThatWasDeclined…` finds its order stuck in the backlog, since a read of it gets 503. Three cases that were expected to fail moved from `BeyondARestoreTest` to
`ForgottenEndingTest` and `OneHoldAReplayTest`. The outside check takes 409 `booked` as it takes `turned_down`: only after a restart of all nodes, and with that verdict in the ledger.

`AcrossRestoresTest.norWhileBothProvidersAre` was expected to fail on a read's version. That read now gets 503, so the test takes every version that is shown, also once the providers answer. `AcrossRestores` took any release for a
cancellation's mark. In seed 7000602 no provider had heard of the cancellation, and the release followed a rejection after the first of two restores. A release now counts only under a cancellation's key.

`IdentityTest.drainedFoundersThatCanNotReadTheirMaps…` relied on the running cluster never calling the founders, which [it now does](bugs/bug-two-clusters-after-a-restore.md). It makes the same
assertions with the other nodes stopped, and with them running requires the founders to have the true map and take no part. A model tester read the first version, which lacked the second case. Two cases of `StartingIT` replace `up`'s new warm-up in a command, and not its old one.

## Stricter judges, and the feed's jumps

Bug 17's file lists what became stricter. `StartingIT` again requires the last start's settings, now by one's value. Nobody else has read these:

| Change | Why |
|---|---|
| The simulation's `Topic` takes a jump in an order's numbers, only in a script that says so | The fix for a topic that has lost records is such a jump. Every other script still fails on one |
| Two stories in `BrokenPromisesTest` expect P10 too, one in `VerifyCommandTest` reads `delayed`, and the restored story in `test_restores.py` counts its replay | They were written for laxer judges, and showed what no cluster may |
| The outside check takes a release for a cancellation's mark only under a cancellation's key | It had the slip that seed 7000602 showed in the simulation |
| The outside check holds a run that a restore cut short to no rule about keys or phantom orders | Its first real run failed on both. Only the audit shows an order whose 202 never came, and such a run has none. The closing judge has both rules as before |
| `Topic` lets the poisoned customer's confirmed orders count a replay that has no event | Storm 63 of 150 failed on one whose capture had been parked without a call, and was replayed. The manual counts that replay and gives it no event, and the check allowed it only after a refusal |
| `JobsTest` and `OperatorActionsTest` lose their shard between the look for a job and its start, where it was down for both | [A keyed start now needs that look](bugs/bug-late-shard-takes-later-letters.md). The assertions are the same. The hundred jobs that a shard misses now have no keys |

## A short disk, and the names of stores

`FullDiskTest`'s engine now keeps the room to merge its largest store, as a node does, so it is short sooner. No assertion changed. With the [fix for repairs](bugs/bug-repair-closes-the-shop.md) and the old engine, its joiner took a store that
a real node would refuse, and ended 128 KB under the line. `StoreFolderTest`'s stores now have a shard in their names, as all real ones do. `DirectoryTest` lets a drained node's `stores/` keep the [file that names its log](bugs/bug-log-of-another-history.md), and nothing else. Nobody else has read these changes.

A forgotten replay explains one hold, and the simulation counted a single order's replay only if it was answered 202. In seed 2140203 one got no decision, was made, and was forgotten, so two replays made two holds. Such a replay now
counts for its own order, as a job whose answer is lost already did. A model that did not write it read the change, and accepts it: such a replay may have run, and it still explains one hold at most.

A node that learns that it has been declared gone halts, and the simulation played that only if the news came in a message. In seed 2150804 the node was elected and learned it from its own commit, which ended the run. The simulation now
plays the halt from any task, and only for that very error, where it took any `IllegalStateException` of a gone node.

A model that wrote none of them read the changes from b2bd2cb to 9e041b51, and ran nothing. Seven let more through than before, or than their reason needs.

| Change | Outcome |
|---|---|
| `FullDiskTest`'s assertions did not count the room to merge | The repair's now does. The joiner's then fails, which is [a bug](bugs/bug-joiner-ends-just-short.md) |
| `Topic` let a poisoned customer's order lack its `order_replayed` | Closed. The count of its replays is still bounded only from below |
| `FeedTest` allowed any number of jumps | At most one in the two scripts that the reader named |
| `DirectoryTest` allowed any number of `log-id-` files | Exactly one |
| A replay that got no decision explains a hold | Accepted: no answer tells whether it was made |
| The outside check does not ask a run that a restore cut short for one order a key, or for orders as sent | Open, and as at b2bd2cb |
| `ForgottenEndingTest.evenIfItWasBookedBeforeTheCopy` went with a fix that was undone | Its case of unread news has no test now |

`LostDiskTest` has been read since, and tightened.

`MembershipIT.ofTwoProcessesOfOneNode…` started its second process on an empty folder, which [is now refused](bugs/bug-mistyped-id-stops-a-founder.md) while the first answers. That folder now has the node's `layout`, as a copy would. The assertions are the same.

## A job counts before it starts

The API's `LargeFleetTest` gave a bulk replay's one round of 4,000 shards a second. [A start now takes two rounds](bugs/bug-late-start-takes-later-letters.md), so the test requires exactly two, and gives each a second.

## Seeds that the judge got wrong

| Seed | What happened | The judge now |
|---|---|---|
| 8005781, 9007013 | A bulk replay was running when the disks were copied, and took the order afterwards. The restore forgot that, but not the hold. The judge knew a job only by when it was sent | Reads the running jobs from the leaders' stores at each copy. Each explains one hold, as a job that was sent just afterwards does |
| 9203633 | A job was sent before the copy, while intake had no leader, and started after it | Goes by when a job was answered, as it did for the replay of one order |
| 9021897 | Two of three nodes had restarted. An order was sent to the third 22 ms after the later start, and the cold start came 0.6 s after that. It rightly read `charge: unknown` | Takes a start to last until a cold start, if that comes while the node is not yet ready. `verify` knows only when a process began, and could fail wrongly in that window |
`log/` now holds an empty file beside its segments. `LogSizeTest`, `LostDiskTest`, `LargeSnapshotTest`, `DamagedCopiesTest` and `GrowthTest` took all its names for segments, and now take those that end in `.log`, with the same limits. The simulation's
`MemoryEngine` makes a file when a store is opened, as the real one does.

## A commit's mark, and look-ups at payment

| Change | Why |
|---|---|
| The closing audit waits a second before it walks a list again that got `overloaded` after its first page | Once commits had new timing, one walk of 95 pages in `BacklogLimitTest` timed out, and its 20 repeats within 0.3 s all met the customer's limit on reads. It has as many tries as before |
| `SameEndingTest.aRejectedOrderCannotBeCancelled` also refuses the release | A release now brings the rejection back, which `ForgottenEndingTest` asserts. This case is about the order with no trace |
| `UncheckedClockTest.aNodeThatIsAhead…GivesUpNoHold` expects `payment_unavailable` | The call that fails there is the look-up at payment. It still rules out `hold_expired` |

Nobody else has read these changes.
Seeds 942, 9007493 and 9013863 never came to rest. A second disk was lost while a group was on two voters, and the simulated operator rebuilt the first node as the refusal of `gone` says. Two nodes on empty folders
then stayed on hold, as the manual says they must. The operator now takes the runbook's next step after 40 s, and the run is judged as any other. The first guess, that an empty voter can't catch up from the only other one, was wrong. Seed 942 no longer plays that story.
A cold start now [waits three heartbeats](bugs/bug-two-clusters-after-a-restore.md). Three tests had its old length built in. Their assertions are the same.

| Test | Change |
|---|---|
| `IdentityTest.aRestoreFromBeforeAMove…` | The later nodes are paused for 6 s and not 3, so that the restored ones are still confirmed first |
| `IdentityTest.restoredNodesServeNothingWhileTheLaterNodesAreOutOfReach`, which is expected to fail | It looks after 60 s and not 3, so that no wait can hide the bug |
| `BacklogLimitTest.bothBoundsHoldOnceTheLimitIsLowered…` | The sale begins 3 s after the restart, and so still just before the shards have leaders. Otherwise 360 orders lie waiting and come at once, which is more than one shard's share, and no order waits for a loan |

## A stuck order's charge

`UncertainPaymentTest` and the outside check's `test_restores.py` each had a stuck order with `charge: unknown` as a legal record. Both now expect a broken promise, and the latter's legal record has an order that is replaying.
`HoldExpiryTest.aSlowBookingDoesNotExecuteLateAtAWarehouseThatIgnoresItsDeadline` is now the case that is fixed. Its old script, with 20 orders for one, is `aSlowBookingDoesNotExecuteLateAtAWarehouseThatIgnoresItsDeadlineAndRefusesLookUps`, which is still expected to fail.

`ArchiveTest.aNodeThatSawACopyHoldsNothingUpOnceItIsDown` asked for [a bug](bugs/bug-archive-copy-is-written-to.md): that a node's report of a missing file be forgotten. Its successor has the node agree again before it is killed.

## A second reading of these

A model that wrote none of them read the changes from e65bd46a to d05d1e97. Four let more through than their reasons needed.

| Change | Outcome |
|---|---|
| `BacklogLimitTest`'s sale began 3 s later | That hid a bug of [the wait at a cold start](bugs/bug-two-clusters-after-a-restore.md): with an even load, 191 orders got `backlog_full` while the first 255 of 2,400 were accepted. The old timing is back as two tests that are expected to fail. It was [fixed later](bugs/bug-burst-outruns-the-loans.md) |
| The simulated operator ended the hold of two empty nodes | Undone. The hold was needless after all, and an empty node no longer waits for a voter that its groups have removed |
| A start lasted until its cold start | Undone, since it excused more than seed 9021897 needed. Such a seed will fail again |
| A letter that was taken before the copy could explain a forgotten hold | It must have been taken in the forgotten time |

Two of 30,000 seeds from 9300000 failed at 92a7c9a5. Seed 9323335 showed [a bug](bugs/bug-replay-renews-its-own-hold.md), and 9327010 was [misjudged](bugs/bug-simulation-misjudges-five-seeds.md), as were four others.

## From 8418f306 on

A model that wrote none of these read the diffs, and ran nothing. It rejected none.

| Change | Verdict | Why |
|---|---|---|
| Simulation: rest waits for look-ups (55507aed) | Accepted | The old rule restarted the nodes during a look-up that was within its time-out. One that never ends now fails |
| Simulation: `charge: unknown` for what a surviving leader wrote and did not commit | Accepted, with a caveat | The manual allows it. The excuse also matches a stuck order, but `Honesty.denied` flags that by itself |
| Simulation: the taking of a dead letter is dated by its commit | Accepted | A copy forgets uncommitted writes, and both sides are tested |
| Simulation: a stand-in that is gone counts as a lost disk | Accepted, with a caveat | It restores the limit of one lost disk, so that double fault is no longer played |
| Outside check, P15: `unknown` after most replicas restart (ccd0ba68) | Accepted, with a caveat | The manual promised that already. But four of the five faults name no victims, so on a larger cluster it is allowed on shards that restarted no majority. That was not narrowed |
| `DeadLettersTest` starts its jobs under a key (23b13a9e) | Accepted | Resending without a key was the test's own error, and no assertion changed |
| The undoing of two excuses in 8418f306 | Accepted | It asks for more |

## From 912a4ac4 on: fences, notes and recovery

A model that wrote none of these read the diffs of the tests and of the three judges. It ran what it tightened, and the tests in the last table.
Many old tests played a restart as the restore of a fresh copy. Those now cut the power, and every restore is marked and recovered.

### What let too much through

| Change | Verdict | Why |
|---|---|---|
| Simulation: no finding of P16 or P20 counted for an order with a dismissal's note | **Rejected** | It would have passed a cancelled order that was charged, or a confirmed one with no booking. The excuse is gone, with its test in `JudgeTest` |
| `verify`: a dismissal excused every effect that was left over | **Tightened** | A dismissed release excused a hold that nobody had tried to void. Now only an undo that was sent can have been dismissed |
| `ArchiveTest.aWaitOnAnArchivedOrderEnds…` allowed any failure of P16 | **Tightened** | The judge knows dismissals now, so the run must pass |
| `ArchiveTest.norOneThatAllNodesShare` became a test of copied files, and not of a clone | Accepted, with a test added | A clone is an edge that the manual states. Only a simulated vault showed that a copy has another identity, so `VaultTest` now copies a real file |
| Simulation: a settled order's version could fall below one that a twin had shown | **Tightened** | It no longer covers a twin that was recovered. The first try removed it whole, and 700 seeds with 38 twins passed. But a script then showed a twin at version 8 beside a settled order at 4, so the rest is an edge of the second limit, with a test in `BeyondARestoreTest` |
| `verify`: a version of a later timeline meant that a recovery had changed the order | **Fixed** | That stopped being true when every order began to show the timeline. After a second recovery `verify` flagged a sound run under P2, and excused new orders from parts of P10 and P11 |

### What was accepted

| Old test | Now | Why it is as strict |
|---|---|---|
| `ExcusesTest`, `UnknownChargeTest`, `EvidenceTest`, and the like in `verify` and the outside check | `JudgeTest`, `RecordedFaultsTest`, `test_restores.py` | They tested excuses that are gone. No order may read `charge: unknown`, no cancellation may be forgotten, and no restore explains a second hold |
| `BeyondARestoreTest`'s expected failures, and those of `RestoreTest`, `RenewalTest`, `ForgottenHoldTest`, `ClosedKeysTest` and `FeedTest` | Ordinary tests, most in `RecoveryTest` | Most used to skip the closing judge, and now run it. A decision that reached no provider gets 503, where it was answered and then lost |
| `openOrdersFinishAfterOneServiceAloneIsRestored`, and `SagaTest`'s two of one restored service | The shard closes until all nodes are restored | It is the design. All four services are still played, and no event is handled past the gap |
| `RestoreTest`'s grid, `ForgottenEndingTest`, `SameEndingTest` | The same stories | A cancelled order may get no hold, and an ending needs no replay. The replay in an outage lost its case for payment, which it no longer asks |
| `RestartInOutageTest`, `RestartTest`, `LateBookingTest`, `ClosedKeysTest` | The same, less three tests of look-ups and blocked keys at a restart | Their bounds fell, and a power cut must cost no look-up unless a call is in doubt |
| `ClosingTest` | A power cut at rest in the seeds | The rule asks for more. With a caveat: no planted bug shows that its comparison of dead letters can fail |
| `CommitMarkTest`, and the mark in `start-gate.pml` | `LastWriteTest`, `RecoveryTest.aWriteThatOnlyOneDiskOfTheCopyHas…` | The three cases in which a write must be kept stand. A dropped write may now come back, but changes no ending |
| `TopicReaderTest`, and the read-back in `FeedTest`, `FeedOutboxTest` and `CloudEventsTest` | Deleted with it | The simulated consumer skips a repeated id only after a recovery. With a caveat: it doesn't compare a repeat's data with the first copy's |
| `LedgerTest` in `events`, `OldKeysTest`, three of `IntakeTest` | `RulingTest`, `VersionsTest`, `NotesTest` | They tested the guessing. A capture still outweighs a cancellation, and a key of 0.1.0 that is in doubt is still voided |
| `StoredFormatsTest` no longer compares an upgrade's look-ups | All other calls are compared, for three releases | An upgrade looks all open orders up. A restart's look-ups are still exact |
| `ClientKeysTest.aKeyLastsForAsLongAsItsOrderCanBeRead`, `LateRequestTest`'s try behind a proxy | The same with a UUIDv7, and with required tokens | They promise less than the old expected failures asked for. The rest has no fix, and the manual states it |
| Fourteen of `ApplicantTest`, three of `JoinedNodeSettingsIT` | `LiveSettingsTest`, and the same process tests | A lone node used to accept the old key, and must now answer 503. A restore of all nodes had no test, and has one |
| `IdentityTest.andWhileNoOtherFounderRuns` | `whileNoOtherFounderRunsItStaysOutUntilItJoins` | It is another assertion: the founder still can't return by itself. Nothing needs it any more, which `LiveSettingsTest` shows |
| `ClusterTest`, `MembersTest`, `MishapsTest`, `BacklogLimitTest`, `CallerPresenceTest` | Their expected failures are ordinary | The assertions are the same |
| Other expected failures | They expect `KnownFailure` | Any other failure now fails the build. `FullDiskTest`'s tries eight seeds, since its issue shows by chance |
| `RegionMovesTest`, `Http2ClientTest.aPostThatNeverLeft…`, `UncheckedClockTest`, `HoldExpiryTest`, `ChoreographyTest` | Adapted to fences and notes | They refuse and accept the same cases. `ChoreographyTest` also demands a note before each cancellation |
| `OrderClientTest`, `FeedIT`, `PlacingTest`, `RowsTest`, the simulators' and the pages' tests, raw requests without `Host` | New fields, ids, headers and words | No assertion about an order or an effect was dropped |

Besides the four limits of recovery, the judges allow three things, each of which the runbook states. An order from after the backup loses its basket, and may be cancelled for that.
An unfinished order's status and counts can go back. A cancellation can get 503 while its note waits.

### Seen to fail without their fix

| Fix that was taken out | What failed |
|---|---|
| `OpenTransaction.drop` forgets its last write and its index | `SagaTest.aTransactionThatWasDropped…`, both cases |
| `History` has room for more than 16 outcomes | `OrderLayoutTest.aHistoryEntryKeeps…`, for 16, 17 and 255 |
| `OrderLayout` keeps a later release's fields | `OrderLayoutTest.aLaterReleasesFields…` and `everyFieldSurvivesTheRow` |
| The feed chooses each record's partition | `FeedIT.anOrdersEventsStayInOnePartition…`, against a real broker |
| A key must be ASCII | Four cases of `IdempotencyKeyTest` |
| No token is lent to a try that arrived before its key was refused | Two of `FencingTokensTest` |
| A replay's new payment token is stored | Two of the three in `NewPaymentTokenTest`. The third tests a refusal |

### The seeds

With the dismissals' excuse gone, one of 700 seeds from 1500000 failed, and that was the simulation's own fault: a restart that was still due started the nodes while a restore had them down, and their disks were replaced under them.
Those seeds answered only 9 dismissals with 202, so dismissals rest mostly on `RenewalTest`.

## The checkers after shard splits

A model that wrote none of these read the changes from a33903a9 to edaf9b77 in the files below, and ran what it tightened.

| Change | Verdict | Why |
|---|---|---|
| `Verdict`: a refusal's floor was the smallest share that the whole run had, or had asked for | **Tightened** | Seven in ten seeds with shared groups ask for splits, so a refusal from before any split needed only a half to an eighth of its share. Each now goes by the forks before it. `JudgeTest` plants such a refusal, which the old judge passed |
| `Closures` goes by ranges of buckets | Accepted, with a test added | A recovery uses up the cause for every later half of its range. `JudgeTest` plants a closing in each half |
| `Leaders` forgets a dead child's term, and passes over groups beyond the shards' count | Accepted | It forgets only at a restore, and a child that the map has must still be led |
| `Layout` waits for splits | Accepted, with a caveat | It asks for more. But it reads the wanted number from the map, so only `SplitTest` would notice a directory that forgot a request |
| Both `Recoveries`, and `Gatherer` | Accepted | They find a customer's shard by the split map. The calls that `Gatherer` leaves out are of `check-provider`'s made-up orders |
| `IdentityTest` cuts the directory for 15 s, where it was 5 | Accepted | The cut is there to cause elections, and no limit reads it. Both cases fail when `ColdStarts` ignores the directory's log |

The same reader checked these later replacements.

| Change | Verdict | Why |
|---|---|---|
| `ErasureTest`: a late file must never appear, where it had to be swept | Accepted | It asks for more, and fails when the store cancels no upload |
| `SplitTest`: a shard takes every order after a power cut in its split | Accepted | It has the same faults and load, and the old test required the fault |
| `split.pml` lost the mutant `CALLING_WHILE_SPLITTING` | Accepted | No copy forks after a cold start now. The model's own rule still makes no such call |
| `Recollection`: a key's free and priced rivals may each have a first step | Accepted, as an edge | It needs an unannounced fork and exactly one effect with its undo. Each key is still charged once |
| `StripeAdapterTest`, `ShipmentsTest`, `LiveSettingsTest` | Accepted | They follow a new clock, a note and a vote. No assertion is looser |
| Outside check: either provider's trouble excused a shipment's or a refund's 503 | **Tightened** | Only the provider that must take the note does now, and payment for a shipment just after a cold start |
| Outside check: P8, P10, P11, P21 and P22 know of sold-out checks and cancellations (cf0d03c9) | Accepted | No limit changed. P21 counted calls to the provider that was up. A final order is no longer asked to be stuck, and P15 still holds its ending to the ledger |
| Outside check: P23 passes over a fault that holds a recovery, and a continuous backup need not forget every kind of ending (36b9ce3c) | Accepted | A recovery looks orders up by design. Restores from copies are judged as before |
| Outside check: a slow note explains a 503 (e7fae159) | Accepted | It must be that order's own note, take 2 s or more, and be unanswered at the 503 |
| `verify`: a `check` may lack its metadata after an erasure (3184e732) | Accepted | Five cases show that no other call, time or metadata passes |
| `NodeOptionsTest`'s number with commas became two tests | Accepted | A number that is not the default now shows that the value is read |
| `LoadMonitorTest`: a backlog may grow while the loop's delays are long | Accepted | The limit that it asserted was removed on purpose. No fault test's limit changed with it |

## After 0.4.0

Model testers who wrote none of these changes read them, and ran none.

| Change | Verdict | What followed |
|---|---|---|
| `check.sh` replaced the passing search with a twin and two lost disks by one with four nodes | Weaker | Both are run now |
| `StarvationTest` skipped its first 5 s | Weaker | It bounds the waits of those seconds too |
| `AbsentVoterTest` became `ThirdMemberTest`, where a restart beside a lost node is expected to fail. The benchmark's `absent` fault went | Weaker, by design | [The price of three members](third-member.md#the-price) |
| `HoldTest.aSurvivorThatLosesPower…` has a learner, since no voter is removed without one | Doubtful | Its author had run it with the record of the commit taken out, and it failed |
| `logic.test.js` demands an alarm where it demanded an all-clear | As strict | |
| `LiveSettingsTest` lost the founders' vote, and a test of a joined node | Weaker | A joined node accepts an old key after folders were copied back. The README lists that |
| The simulation's `Fleet` sent its settings again at every restart of all nodes | Weaker | It sends changed ones once, and again only after copies were put back |
| `verify` lets a refund that no provider had noted vanish across a recovery | Looser, but sound | |
| `ArchiveTest.withLookUpWhileOpen` accepts one complaint of the judge | It excuses a look-up that a tester showed to be harmful | The index rebuild was undone, and that case passes. Two tests of `ArchiveRestoreTest` still use the excuse |
| `ErasedContents`, `ErasureTest`, `CancelAndRefundTest`, `LifecycleIT`, `ArchiveRestoreTest` | Stricter | |
| `StripeAdapterTest` no longer demanded that a look-up can end without a confirmation | Weaker | A new test demands it again |
| `Verdict.checkLookUps` allows look-ups of orders from before a change of regions | Looser, for those orders only | |
| Two cases each of `LateRequestTest` and `IntakeTest`, and one of `RefundsTest`, demanded that a refused key be accepted without a token, which is [K8](refusals-that-stand.md) | As strict, says a model that wrote none of it, and so are the tests that lost their `@ExpectedToFail`. But `LateRequestTest` no longer reaches the lending of cluster version 4, which is left to `FencingTokensTest` and `RefusalsTest` | Four demand `stale_token` and then acceptance, and one that other keys are accepted at once. Two more late tries get `stale_token` in place of `unavailable` |
| The clients without tokens, in the simulation and the outside check, come back with the token of a `stale_token` | Weaker, says a model that wrote none of it. Both sends are recorded as one request, so no judge sees a `stale_token` for a key that was never refused. The Go recorder also sent a third time after any other 409, and hid that answer | The recorder now comes back only when it is told a token. The rest is not settled, though `LateRequestTest` demands 202 for new keys |
| `RegionChangeTest` waits 10 s for its refunds, where it waited for the cluster to rest | Slightly weaker | Not settled |
| `ArchiveMoveTest` lost the three tests of the index rebuild. `fence.pml` lets payment take a note with one fence | Nobody else has read these | |
| `StripeAdapterTest.aRefundIsPaidOnceIfStripeExecutesItsFirstRequestADayLate` keeps both assertions. The one on money passes, and the one on the look-up is now the known failure. `aRefundInDoubtIsPaidOnce` lost its case of a late request | [Both can't hold](bugs/bug-late-refund-is-paid-twice.md). Nobody else has read this | A new test has the late request with four amounts |
| `aThrottledRefundDoesNotDenyWhatALookUpHasPaidMeanwhile` refunds 600, since a look-up no longer pays a smaller one meanwhile. It also counts the requests | As strict. Nobody else has read this | |
| `RenewalTest`, `SameEndingTest`, `ErasureTest`, `OneHoldAReplayTest` and `DeadLettersIT` let a hold expire to get `charge: failed`, which [intake now replays](bugs/bug-06-shipped-unpaid.md#without-an-operator-k17). In the first three the hold now ends before its stated time, and in the others the second hold ends too | No assertion changed. Nobody else has read this | |
| The outside check allows one replay that nobody asked for, after the ledger shows `no_hold` | Looser by that one replay. Nobody else has read this | |
| `LostPeersTest.anOrderWhoseStepHasNoNodes…` demands attempt 2, where it demanded 3 or 4, which were never made | Stricter. Nobody else has read this | |
| `StoredFormatsTest` expects a row for stock's outage clock too, which a failed call now writes | As strict. Nobody else has read this | |
| `BeyondARestoreTest.theClusterMayBookWhatItsTwinHasCancelledButCannotChargeForIt` now has payment down during the replay | The same assertions. With payment up the cluster no longer books | [Read since](#old-folders-and-crawling-and-full-disks) |
| `BeyondARestoreTest.aRecoveryRaisesASettledOrdersVersionAboveWhatATwinHasShown` no longer places an order to make the cluster notice its twin | Stricter: it must notice by itself, and would now refuse that order | [Read since](#old-folders-and-crawling-and-full-disks) |
| `GrowthTest` lets the table of [the archive's provenance](archive-provenance.md) grow by a row for each customer and batch. A new test demands the exact count | Looser, by design. Nobody else has read it | |
| The seeds' `ARCHIVE_AWAY` may hang the archive, so a pinned seed may now meet another of its three kinds | Nobody else has read it | |
| `BeyondARestoreTest.theClusterMayBookWhatItsTwinHasCancelledButCannotChargeForIt` now has payment down during the replay | The same assertions. With payment up the cluster no longer books | Nobody else has read this |
| `BeyondARestoreTest.aRecoveryRaisesASettledOrdersVersionAboveWhatATwinHasShown` no longer places an order to make the cluster notice its twin | Stricter: it must notice by itself, and would now refuse that order | Nobody else has read this |
| `GrowthTest` lets the table of [the archive's provenance](archive-provenance.md) grow by a row for each customer and batch. A new test demands the exact count | Looser, by design. A model that wrote none of it found that its bound allows a row for every order | The new test would catch that, since it demands one row for 101 orders of one customer |
| The seeds' `ARCHIVE_AWAY` may hang the archive, so a pinned seed may now meet another of its three kinds | A model that wrote none of it finds it as strict over many seeds. It did not check that each pinned seed still meets its fault | |
| `ArchiveTest.aWaitOnAnArchivedOrderEndsWhenLateNewsChangesIt` ended its fault at the first late news, which by chance was of three settled orders. It now waits for news of an unsettled one | Its assertions are the same. Nobody else has read it | |
| `ChoreographyTest` ends with the upkeep of every step, as a node does, and not only payment's. It still demands that no row is left. `RulesBench` marks a retried event as the inbox does | As strict. Nobody else has read this | |
| `shop.test.js` answers the new question before a cancellation, and `pressAgain` first waits until its button takes clicks | Its assertions are the same. Nobody else has read it | |
| Two tests of `BacklogLimitTest` delete segments to play a backup that never got them, which a restore now refuses. They delete the notes of those segments too | As strict, says a model that wrote none of it. The same segments are restored, and the workload and assertions are the same | |
| Five tests of `BackupTest` and `ArchiveMoveTest` are no longer expected to fail | A model that wrote none of it found their assertions unchanged | `aBackupThatHasLostItsNewestFilesIsRefused` took any exception, and now demands the cause |
| Seven tests of the simulators, which give one order many holds or reservations, and all of `PlantedBugsTest` turn [the last guard](last-guard.md) off. So does the planted restore of an adapter, whose guard would have lost its rows too | Their assertions are the same, and they meet the simulators that they met before. Nobody else has read this | `verify` now flags an order that only the guard kept from a second effect, so the guard hides nothing from other runs |
| `aKeyOfAnotherAccountDeclinesNothingAndFailsTheHealthCheck` voids its first hold. `ApiRules` allows the reason `duplicate` on a cancelled order. `SettingsTest` expects the field `guard` | As strict. Nobody else has read this | |
| The simulation's judge no longer blanks a recovered order's `accepted_at` in runs with clock steps | Stricter. Nobody else has read it | |
| The simulated consumer skips a repeated `order.stuck` or `payment.capture_failed` by its new id | It follows the manual, and a wrong skip now fails a story. Nobody else has read it | |
| The outside check takes any ending for those two ids, and `FeedIT` any three numbers, where they demanded the sequence | Both still demand distinct ids, and repeats that are equal. Nobody else has read it | |
| `verify` [dates no backup by an order that the archive may have given back](bugs/bug-verify-blames-a-sound-restore.md) | Looser by that. Nobody else has read it | |
| P31 no longer excuses an address that a restore brings back after an erasure's 202 | Stricter, says a model that wrote none of it | One excuse is gone, and every other condition is the same. It also flags the erasures that the manual says a restore undoes |
| `HttpProviderTest` expects `Unusable` for a 409 with `not_executed`, where it expected `InDoubt`. `UnclosedKeyTest`'s adapter closes the keys of reservations and cancellations' notes | Both answers leave the key in doubt. The earlier cases have no such key. Nobody else has read it | |

## Old folders, and crawling and full disks

A model that wrote none of it read 987ea879, 6f5e9890, fb7ff16b, f897554c, 3d1e7e03, a3a0b9c0, 28f0aaf0 and 1af5b0fc.

| Change | Verdict | Why |
|---|---|---|
| Six expected failures lost their marks, in `IdentityTest`, `BackupTest`, `RecoveryTest`, `BeyondARestoreTest`, `NoRoomForTheMapTest` and `LargeSnapshotTest` | As strict | Their assertions are the same |
| `theClusterMayBookWhatItsTwinHasCancelledButCannotChargeForIt` has payment down | As strict | Payment is back before the ledger is read. The old script still runs, and must now book nothing |
| `aRecoveryRaisesASettledOrdersVersionAboveWhatATwinHasShown` places no order | Stricter | The cluster must notice by itself |
| `OldStepTest`'s storms leave out plans with repairs | **Weaker** | The workload was narrowed after seeds had failed. The bug that they met has an expected failure and a known issue, but no storm now mixes an old step with a repair |
| `SilentWitnessTest` no longer demands 503 for a list | **Weaker**, as the system is | An expected failure keeps the case of payment, and none that of the backup's store. No test of the simulation was left that an export waits, so I added that |
| `HungDiskGuardTest` lets a deletion that no request waits for take 60 s, where it had 10 | Looser, by design | The other three cases keep 10 s, and all now demand that the loop runs until then |
| A second reading of the two rows on [the last guard](last-guard.md), by a model that wrote none of it | As strict. The tests that turn the guard off meet the old simulators with the old assertions, and three expected failures pass with theirs unchanged. `ApiRules` is looser: it takes `duplicate` on any cancelled order, and asks for no earlier order of that key | With the guard on, six seeds of six still caught `NEW_KEY_ON_RETRY`, five because a shard closed. No test shows that `verify` flags a blocked call, and 20 such seeds did not reach that rule. With the fixes removed, every earlier case of `DuplicatesTest` and `LastGuardTest` fails that is not expected to anyway |
| The fake of Stripe lists intents newest first, as Stripe does | It listed the oldest first, which hid the limit of one page. Nobody else has read it | |

## The feed's ids, `verify`, dismissals and refused calls

A model that wrote none of it read 74427d12, 557d0263, 0d5a7f02, efbab779 and bf08b53b.

| Change | Verdict | Why |
|---|---|---|
| `verify` dates no backup by an order that the archive may have given back | **Weaker** | The old rule blamed sound restores. The new one excuses every finished order that recovery looked up and took no further, even one too young to have been archived. So a basket that is wrongly lost just before the backup can pass. Without an archive it is as strict |
| The outside check takes any ending for the ids of `order.stuck` and `payment.capture_failed`, or the old form | **Weaker**, by more than it had to be | It checks neither the three numbers nor that the first counts the replays. Ids must still be distinct, and repeats equal |
| `FeedIT` takes any three numbers there | A little weaker | It pins the form, and no longer the value |
| The simulated consumer skips those events by their new id | As strict | The manual tells consumers to |
| The simulation's judge keeps `accepted_at` under clock steps, and five expected failures lost their marks | Stricter | No assertion was dropped |
| `HttpProviderTest` expects `Unusable`, and `UnclosedKeyTest`'s adapter closes some keys | As strict | The keys of refunds and captures still stay open |
| `unlistable_refund_is_never_parked.py` waits for the capture before it asks for the refund. This had not been recorded | As strict | Its verdict and its 480 s are the same. It no longer meets a refund that is asked for before the capture |
| `logic.test.js` expects an alarm for `feed_trouble` only while the feed is on | Narrower, as the console is | Both cases are asserted |
| `shop.test.js` hovers before it presses again | As strict | Its assertions are the same |

## The tests of holds and refunds, read by a model that wrote none of them

- **The outside checker is looser than needed.** It allows an unasked replay after any `no_hold`, also if the hold was cancelled early, and excuses a second reservation. `own_replays` should require the hold's expiry. That is not mended.
- `aRefundInDoubtIsPaidOnce` is weaker by its late case, which is an expected failure.
- The tests that use `overstateHolds` keep their assertions, but now cover a hold's early loss and not its expiry.
- The rest are as strict, and `LostPeersTest` is stricter.

## A race in `ErasureIT`

Its search for the other customer's data failed once in CI, when a node deleted a file between the listing and the read. That search now starts again, as the test's other searches do. Nobody else has read this change.

## A sole witness

A model that wrote none of it has read these changes. All three are as strict as before about lost orders. None demands any longer that such a shard opens by itself, which is a weaker promise and a known issue.

- `ThirdMemberTest` keeps its assertions, but its time now counts from the word. It does not assert the wait, which `SoleWitnessTest` does.
- The script still demands 200 for every order. If a stand-in accepted any, it gives no word, so a node that waits fails it.
- The simulation's operator answers whoever asks. So no seed would notice a needless request after a plain restart. Only `SoleWitnessTest` and `two_nodes_restart.py` look for that.

| Change | Why |
|---|---|
| `ThirdMemberTest.onceItIsGoneOneOfTheOtherTwoIsRebuiltFromTheLast` gives an operator's word, and keeps its assertions | It demanded the very step that [loses orders](sole-witness.md), as `nothingIsLostInThatWayOnceTheThirdIsGone` shows |
| The simulation's operator gives the word when a node asks for it | It follows the runbook. Seed 9294721 waited for ever without it |
| `upgrade_keeps_two_voters.py` gives the word too, but only if the stand-in accepted nothing | The empty node now waits for it |
## Gaps in a history

- `BeyondARestoreTest.aRollbackIsSeenOnlyIfAProviderHasHeardACallSinceTheCopy` demanded the 404 that was K5's bug. It now demands 503.
- `ErasureTest.newsOfAnUndoThatOutlastedTheErasureBringsNothingBack` needed its one `release` to lose its key, and left that to a coin. One more request to a provider turned the coin. Every `release` now loses its key, and the assertions are the same.
- `verify` and `load` take `order_unknown` as they take a 404.
- `OldStepTest`'s storms have their moves and repairs back. They now wait for the nodes in service, since a founder may have left.

A model that wrote none of it gave these verdicts.

| Change | Verdict | Why |
|---|---|---|
| `BeyondARestoreTest` | Tightened | Any 503 passed, even that of a shard which serves nobody. It now demands `order_unknown` |
| `ErasureTest` | Accepted | It must still see the dead letter, and reaches it without a coin |
| `verify` and `load` | Accepted | Both would otherwise have taken a loss for an outage. `verify`'s rule had no test, and now has a case in `BrokenPromisesTest`. `load`'s has none |
| `OldStepTest`'s storms | Accepted | They have six more kinds of fault, and still fail if a node in service is not ready. The wider filter can give a seed another plan. The build runs six seeds, and by its author's account intake's seed 18 fails, for want of an operator's word |

## The rest of c294639e to 557b391d

A model that wrote none of them read the hunks that lost a line in the files below. [What it tightened](strict-again.md) settles the objections above that it names.

| Change | Verdict | Why |
|---|---|---|
| `ErasureIT` searches again | As strict | It asks that a file stays, and a wrongly erased one would not come back. The read after it is not repeated |
| `ObjectStores` and `BackupStore` can hang and be mounted anew | Stricter | The delays and sizes are the same. A hung task has not begun, so no call hangs halfway |
| Two tests of `ErasureTest`, `PurgeTest`'s clock and `anErasureOutlastsARestore` lost their marks | As strict | Their scripts and assertions are the same |
| `ArchiveLossTest`, `ClientKeysTest`, `CostOfAnOutageTest`, `OperatorActionsTest` and `UnwitnessedTest` lost marks | As strict | The same |
| `DivisionTest`, `FeedPartitionsTest`, `CheckProviderTest` | Stricter | They keep their old cases beside new ones |
| `ArchiveTest` waits for late news of an unsettled order | As strict | Only the wait for its fault changed |
| `ChoreographyTest` ends with each step's upkeep, and `RulesBench` marks a retried event | As strict | A node does both, and no row may be left |
| The fake of Stripe lists newest first, and has events | As strict | No assertion changed with it |
| `SagaTest`, `ClusterVersionTest`, `TestAdapter`, the generated client's `Calls` | As strict | They follow signatures |

That model loosened two rules of the outside check, which had [failed a sound run](strict-again.md#the-outside-checks-failures), and let `verify` accept a returned refund.
The outside check also takes `order_unknown` for another customer's id, and counts it as a loss for any other. Nobody else has read those changes.
## Deliberate acts

A model that wrote none of it read these changes to a model tester's scripts. Both still fail on their bugs. The shop's `--control` would now pass if the page never said "not placed", but `shop.test.js` demands that answer.
It found the other changes in 9f980238, f2cc32b4 and 941b8a9b as strict or stricter: `RecoverCommandTest` only shares its node, `JobsTest` expects one more field, `LateRequestTest` and `OperatorActionsTest` lost marks and kept their assertions,
`WarehouseBackendTest` also checks a plan's fields, `console.test.js` first waits for a healthy cluster, and `WarehouseAdapter.java` uses the new kind of failure.

| Change | Why |
|---|---|
| `shop_places_a_refused_order.mjs` also takes "can't tell yet" for an answer. It still fails if "not placed" is followed by an order | The page now gives that answer |
| `replay_takes_a_leftover_card.py` unsets the variable if the command asks for that. It still checks which card was charged | The command now refuses to guess |
## A last try after `overloaded`

`OrderClientTest.anOverloadedLeaderGetsTheTimeThatItAsksForAndNoDetour` expected two tries, and now expects a third, which alone has `Last-Try`. That one [does not wait for `Retry-After`](refusing-under-overload.md).
`CrowdTest`'s first test shares its steps with a new one, and keeps its assertions.

A model that wrote none of it has read both. `CrowdTest` is as strict as before. `OrderClientTest` was weaker, since it let a try ignore `Retry-After` against its own name.
It is back as it was, as is `verify`'s list of refusals, since that commit has been undone.

## Orders of a fast clock leave the nodes

Two cases of `ArchiveTest`, `aLostOrderGetsItsTimeFromTheArchiveThoughItsIdIsAheadOfTheClock` and `anExportFindsArchivedOrdersThatWereAcceptedAfterTheClockWasSetBack`, waited in their set-up until only the orders of a fast clock were left on the nodes.
That those stayed was a bug, so both now wait until none is left. Their other assertions are unchanged.
## Lost holds, claims and returned refunds

A model that wrote none of it read the changes of 47e7b710, 837b8301, abd9d57a and cf5a1a80.

| Change | Verdict | Why |
|---|---|---|
| `new_token_through_a_restore.py` replaces K112's script | Stricter, after two repairs | It demands the exact cards and a charge, where the old one let `charge: failed` pass. But it had lost `--control`, and waited for a replay that 0.4.0 never makes. It now shows K112 on 0.4.0, and passes on this build |
| Five tests of `LastGuardTest`, `DuplicatesTest`, `ReturnedRefundTest` and `UnclosedKeyTest` lost their marks | As strict | Their scripts and assertions are the same. `loseRows` also empties the new table, as a restore would |
| `rollback.pml` and `check.sh` | Stricter | Every run but those of charges alone now demands one shipment for a key, and leaving the digest out must fail |
| The fake of Stripe has a search | As strict | No older assertion changed. Its search never lags, which Stripe's does |
| `WarehouseBackendTest`, `LoyaltyTest`, `TestAdapter` | As strict | They gained cases and helpers |
| `aSmallRefundThatStripeTurnedAwayIsSentAgain` gained 503 | Wrong | [It demanded a resend that can pay twice](bugs/bug-late-refund-is-paid-twice.md#claims-that-nothing-could-execute-under) |

That model moved the case of 503 to `aSmallRefundThatMayStillExecuteIsNotSentAgain`, and made the script's two repairs. Nobody else has read those changes.
## The later fixes of the stores, and three loosenings

A model that wrote none of it read 7a23bd62, d3e66ef4, a6983c0f, 8187acf1, 6b5e4769, 5fc18540, b923b3ed and 25221fb7, and what [c38bc080 to 9248bd69](strict-again.md) loosened.

| Change | Verdict | Why |
|---|---|---|
| The outside check takes `order_unknown` for another customer's id | **Too loose, and narrowed** | An id ends with its customer's bucket, and a customer of any other bucket always gets 404. The check would have passed 503 for all of them. It now takes it only where the buckets agree |
| It traces an order by its stock check | Sound | The order must be newer than the copy, and match an earlier undecided try in customer, total and goods. A card or an answer overrides that trace, and a test has two phantoms that fail |
| Its window for a slow note | Sound | The note must still have taken 2 s, and be unanswered 2 s into the request. Only the time of the 503's way back is newly excused |
| `verify` accepts returned refunds | Sound | Only payment's own list excuses one, by order and refund. Paying it twice still fails, and so does reading `refunded` at the end. The list has no times, so a refund that read `failed` before its return would pass |
| `LargeOrdersTest` shares its steps | As strict | The plan, the pauses and the bound are the same |
| `BackupTest`'s split-off shard and `ErasureTest`'s feed lost their marks | As strict | The scripts and assertions are the same, and the first has three more cases beside it |
| `ObjectStores` has a second endpoint | As strict | Folders keep their files and identities |
| `ArchiveMoveTest`, `ApiTest`, `StatusTest`, `ClientKeysTest` and `LiveSettingsTest` | Stricter | They only gained cases |

That model also moved the set-up of `UpSettingsTest` out of its test, and kept the assertion. Nobody else has read that, or the narrowing.

A model that wrote none of it read that change (98eba1e9), b75ddfcf, 191d1c7e and 4d165bad, and ran none of their tests. All are as strict as before.
The two waits still demand an exact count. The three tests that lost their marks keep their scripts and bounds, and `FullDiskTest`'s older cases still wait 90 s.

## The last changes before 0.5.0

A model that wrote none of them read the test edits of 3143bc66, a5894d34, c38bc080, 887c67f5, ef3c2a17, 02148cb3, 5ffe78fa, 83c3a7ce, bbebaba0 and 7798ca7b. They are as strict as before, but for three points that it accepted: `verify` takes the returned refunds in payment's list, two cases of `ArchiveRestoreTest` allow a look-up, and a refund that got 503 need not be paid without an operator.

The expected failures of the console's refund, K29 and K112 lost only their marks. `traceless_replay.py` now judges only a replay that got 202. A second reader found that weaker: the fixed build always answers 503 there, so its check can't fire, and `--control` no longer checks the cards.

The simulation no longer holds the cluster to [a split that only its twin granted](bugs/judge-counts-a-twins-split.md). A second reader found that the cluster's own grants are judged as before.

`LoadTest` failed once in CI, probably because its fake shop was silent for a second beside other tests, so that the client went round it. That was not reproduced. The class now runs alone in its JVM, with the same assertions.

## The changes that began 0.6.0

Each list is by the model that made the change. A second reader's verdict follows it, or stands in [the reading of the rest](#a-second-reading-of-the-rest).

### The dispatch and the abilities

- Lists of executed calls end with `dispatch` in BeyondARestore, Duplicates, ForgottenHold, FreeOrders, HoldExpiry, OldStep (12 calls become 15), ProxyRefusal, Recovery, Renewal, SameEnding and UnusableLookUp tests, `OrdersIT`, and the outside check's own story.
- `Storefront.awaitField(..., "charged")` in the process tests also waits for the dispatch.
- `ProxyRefusalTest`'s limiter of payment's requests leaves out `dispatch`, as it does `reserve` and `book`. `FullDiskTest`'s provider without health checks still answers `GET /v1/adapter`.
- The expected failures `CutLinkTest.noAcceptTakesTwoSecondsThoughTheLeadersLinkTurnsSlow` and `FullDiskTest.aJoinerTakesNoRecentBurstThatLeavesItShort` try several seeds, since one seed stopped showing their bugs.
- `Backups.nodesOf` rolls a service's joined nodes back with its founders. A joiner that was left out rightly stopped, and failed `OldStepTest`.
- `RenewalTest.aReplayDoesNotChargeAnOrderWhoseDismissalPaymentCouldNotHandle` waits for the dismissal's note before it replays.
- `CheckProviderTest` demands exit code 1 without the guard. Its sound fake now has the guard, and ten more flaws.
- The expected failures for L2b and L16b became passing tests of the limits. Seeds of 32 billion are gone, since every seed dispatches.
- Deleted with version 4: `CancellationTest.stockIsNotSentTheCancellationWhileItMayRunRelease040`, `SagaTest.aSubscriberIsSentNothingThatItsEarlierReleaseDidNotReactTo`, `UnwitnessedTest.aRecoveredOrderKeepsItsTimeAtClusterVersion4`.

A second reader has compared these with 0.5.0's, and finds each as strict or stricter. The lists of calls are still exact, the two expected failures search more seeds, and `CheckProviderTest` demands more. Two changes leave a case out, and both rightly.
`Backups.nodesOf` no longer leaves a joiner on its newer folder, which is a mixed restore and not the one that `OldStepTest` is about. `RenewalTest` no longer replays while the answer is 503, which decides nothing.
One test that had not changed was too lax: `KeptJobsTest`'s race let an undo answer `nothing` for goods that had left. It no longer does.

### Providers' addresses

- `RegionMovesTest` and `ListConfirmationTest` went with their classes. `ProviderAddressTest` and `ProviderAddressIT` have the cases of a new, swapped, silent or foreign address.
- `ProviderAddressIT` no longer deletes or reads the file `regions`. A founder with a foreign address now exits just after it has started and not before, so the test waits for `/readyz` in place of `/livez`. It still requires exit code 2.
- `JoinedNodeSettingsIT` looks for the new text of the log line about a new address.
- `RegionChangeTest.aRestoreToBeforeARegionWasRemovedStaysClosedUntilItIsListedAgain` removes its region by making it a former one, as the manual now says.
- The three expected failures of `RegionChangeTest` are passing tests. They now go through the operator's steps, and are judged on every promise. `earlierOrdersAreRefundedAfterAChangeAtClusterVersion4` became `…AChangeThatKeptNoFormerRegionsOnceAllAreSearched`, in which a plant drops the former regions.
- `LiveSettingsTest.theEditsThatFoundersOfTheLastReleaseReportChangeNothing` is only renamed, to `anOptionThatFoundersReportAsEditedChangesNoSetting`.
- `Sale`, which `OutagesTest` and its kin use, begins selling once the founders have agreed, and not as soon as the shards have leaders. A new cluster now serves only after the founders have agreed, some 0.4 s later. Its limits are unchanged.
- `EarlierReleasesIT`, `tests/upgrade/test` and the simulation's operator give `--all-regions-listed` for older data.

A second reader, a model, has checked this list against the tests and the code, and accepts it. `Sale`'s later start hid no fault of a sale, but the wait that it steps over had [two ways never to end](addresses-as-a-setting.md#two-ways-in-which-the-founders-never-agreed).
The rule that went after seed 77 had left [a gap](adapter-ids.md#a-second-reader-on-the-rule-that-seed-77-removed). All three are fixed.

### The Stripe adapter

- `RefundsTest.aRefundThatAppearsWithTheNewClusterVersion…` is deleted with cluster version 4.
- `LastGuardTest`: eight tests of lost rows became `RestoredDatabaseTest`, which restores real dumps. They are stricter: a look-up must now show the lost hold where it said closed, and a wholly lost order's refund must be found where it was parked. The expected failure `aLostHoldIsVoidedInAnAccountWithoutSearch` is `aLostHoldCanBeEndedBehindManyLaterIntents`, with a fake that has no search.
- `StripeAdapterTest`:
  - A bare 400 at creation, and an unknown customer on an empty database, expect 400 where they expected 503. Neither declines.
  - A processing intent and a pending refund expect 202. The void of a processing intent closes its key, and so answers `nothing`.
  - A card that is removed just before its confirmation is declined at once.
  - A call that a look-up overtakes must give exactly that look-up's answer.
  - The case "void, 403" became "void, 401". A void's 403 is in `StripeErrorsTest.aVoidThatStripeTurnsDownIsParkedAtOnceAndCanBeReplayed`.
  - The expected failure `aRefundIsPaidOnceIfStripeExecutesItsFirstRequestADayLate` demanded the opposite of `aRefundThatStripeHoldsUpIsSentAgainOnlyIf…`, which keeps its check of the money. It is replaced by a test of the operator's way out. The behaviour has not changed.

**A second reader** compared these with 0.5.0's tests, and found them as strict. The removed test of K16 made two claims. That a request which executes a day late is paid once is still asserted, by the case "300, 409" of
`aRefundThatStripeHoldsUpIsSentAgainOnlyIf…`, which was there before. That the look-up meanwhile says `refunded` could hold only if a second request were sent, which would break the first claim.
The void of a processing intent may answer `nothing`, since it closes a key that never had a verdict, and the test still ends with no money held. Each of `LastGuardTest`'s eight cases has a successor, with the same exact count of pages.

### Restores

All follow from changed promises.

- The simulation's operator replays what recovery has parked, in scripts and in half of the seeds. It accepts an unexpected loss, and sets outdated settings again. Process tests and `tests/upgrade/before-fences` give `recover --replay`.
- `verify` is stricter: no status, step or count may go back across a restore, `stuck` may not come early, and no hold or capture may follow a recovery without a replay. It newly takes the reason `restored` (and `delayed` on a recovered stuck order), a null attempt, an ending without a replay across a recovery, and `charge: failed` after a dismissal's note. `RestoresTest` has the cases.
- `AcrossRestores` applies those rules to forgotten answers. It leaves out a twin's answers, and the counts in seeds that begin at cluster version 5.
- The outside check has the same rules, and has lost its allowance for a replay that recovery infers. It takes one more replay, and the reason `restored`, on a confirmed order whose count reads null. For such an order it counts the replays that were asked for.
- `RestoreTest` and `SameEndingTest` expect a null count where they expected an inferred replay. `RestartInOutageTest.anOutageThatHoldsUpTheRecoveryCostsNoFurtherReplay` expects the operator's one replay, and `RecoveryTest.anOrderThatWasFailingInTheCopySaysThatRecoveryHasParkedIt` the new reason.
- `UnclosedKeyTest` and `RecoveredChangesTest` replay where the order went on by itself. `OneHoldAReplayTest` leaves the orders parked, since it counts the holds of one replay. `BacklogLimitTest` waits for the bulk replay, and counts stuck orders in one case.
- `Topic` does not compare replay events with a count that reads null. `FeedTest` expects one more `order.stuck`. `FeedIT` and the outside check expect the event's number in its id. `UnwitnessedTest.aConsumerHearsOnceThatAnOrderIsStuck` is replaced by the two tests of W9.
- `Topic` takes a repeat of `order.placed` without its metadata if the order was erased, as docs/feed.md has always said. A storm's seed had drifted into that case.
- `verify` already did not take an equal count of replays in a later timeline as proof that nobody replayed. It now reads the timeline from the versions, so the simulation gets that rule too (seed 25422).
- `FeedIT` expects the recovery's `order.stuck` and the operator's replay. `EarlierReleasesIT` expects the entry `restored` in a recovered order's history.
- The outside check takes a dead letter with the reason `restored` on a booked order that is not yet captured.
- `FeedPartitionsTest` expects partition 0 for an order from before the shard knew the topic.
- `SilentWitnessTest` expects `order_unknown` for made-up and lost ids. `ReturnedRefundTest` expects only 404 and 405 to mean that there is no list.
- `KeyedCluster`'s provider keeps the marks of settings, and is otherwise as silent as before.

A second reader, a model that wrote none of this, has checked these allowances against the code of `verify`, the simulation and the outside check.

| Allowance | Verdict |
|---|---|
| Counts may fall, and a stuck order may end with no replay, across a recovery | Sound. Both need a later timeline in the version, and the first also a count that reads null. The lost history may have replayed the order |
| An equal count in a later timeline proves nothing | Sound, but it had no test, and the rule that replaced it judged only orders that ended. [Both are mended](judging-a-recovery.md#a-hold-that-seemed-to-have-no-replay) |
| `charge: failed` after a dismissal's note | Sound. It needs that note in the ledger before the answer |
| The outside check's extra replay, reason `restored` and dead letter on a confirmed order | Sound. Each needs an order that is not yet charged, and a separate rule holds every hold and capture after a restore against a request to replay |
| `AcrossRestores` leaves out a twin's answers, and the counts in seeds that begin at version 5 | The first is needed, since the cluster never knew those answers. The second is wider than needed, because it also covers a recovery after the raise. The other seeds judge that case |

At cluster version 5 no count reads null, so `verify` can't tell there whether a charge after a recovery had a replay.
Another reader has checked the rule that holds each answer against the calls of its own timeline. It flags all that the former rule did, since an order's last reading is one of those answers.

### The lease

- A power cut with a provider down now has the outage begin 2 s before the cut (`Shop.cutPowerInAnOutageOf`), in `RestartInOutageTest`, `BeyondARestoreTest`, `CostOfAnOutageTest`, `ForgottenEndingTest`, `FullOldCopyTest` and `WaitingNotesTest`. Their assertions are the same. An outage that begins during the cut keeps the shard closed, which has a test of its own.
- `RestartTest.aPowerCutInAnOutage…`, `SameEndingTest.aHoldInDoubtIsVoided…` and `RecoveryIT.afterAPowerCutInAnOutage…` had both providers down at the start. Now only payment is.
- `RestartInOutageTest.aReadDoesNotWaitForAProviderThatIsKnownToBeDown` reads 5 s after the start in place of 3, since the lease lasts four.
- Three tests of `RecoveryTest`, one of `RecoveredVersionsTest` and one of `SplitTest` need an old copy that serves. They get it from the plant `AbsentWitnesses`, and keep their assertions.
- Tests of an order that no witness knows (`SilentWitnessTest`, `BeyondARestoreTest`, `DuplicatesTest`) take both providers down, since a refused call no longer hides the order. `BackupTest.aRollbackThatNoProviderCanSee…` heals the providers for the start. `UncheckedClockTest` also hangs the leases, whose answers tell the time.
- `ProviderKeyIT` has payment demand its key before the node is killed. `OneHoldAReplayTest.aReplayThatMadeNoCall…` takes its copy as the call leaves, in place of 200 ms later, which relied on one random draw.
- `SplitTest.aChildRecoversFromAnUnsplitTwin…` leaves the parent closed, since an idle parent now notices the twin by itself.
- Deleted, since they asserted the old behaviour: `FirstAnswersTest` (requests held for 3 s); five tests of a twin that serves in `BeyondARestoreTest` (now `SecondCopyTest` and `aTwinCancelsNothing…`); `OldStepTest.anOrderThatAnOldIntakeAccepts…` (now `anOldIntakeAcceptsNothing…`); two of `SoleWitnessTest` in which a restart needed no word; and `ClusterVersionTest`'s test of version 4.
- `IdentityTest.restoredNodesServeNothing…` moved to `SecondCopyTest`, because `Town` has no providers. `Town` and `Office` give the word for an only peer by themselves unless a test turns that off.
- The judge: `OldCopies` fails a run in which a copy that the leases expose answers anybody or closes the cluster. The allowances for old answers, fallen versions, changed endings, a booking without a hold and a free and a priced order of one key no longer apply to such a copy.
- `Providers.callsTo` and the faults' cues leave out renewals of leases, and the simulators don't count them toward `capacity`. `SecondCopyTest` bounds them at one a second for each node in an outage. The planted bug `FENCE_THAT_IGNORES_LATER_CALLS` also hides the positions in answers.

### Backup and archive

- Deleted, since they ran at cluster version 4 and were expected to fail: `ArchiveGapTest.aCopyThatLacksAnIndexOfClusterVersion4ServesItsOlderOrders`, `BackupTest.aChildThatWasNeverStoredDoesNotLookLostAtClusterVersion4`. `ChainUpkeepTest` lost its case at version 4, and still reads bases without an age. `EarlierReleasesIT` opens the stored data.
- `BackupTest`'s tests of damage, and `BackupIT`'s, now damage both copies of a file. `BackupFileLossTest` holds one copy to the stricter rule.
- `aCleanStopLeavesNothingOutOfASlowStore` (expected to fail) became `aStopThatLeavesOrdersOutOfTheBackupSaysSoOnTheNodeThatTookThem`, since the promise is an error.
- `aRestoreToATimeIsNotMisledByAClockThatStaysBehind` passed unchanged with the fix, and was then widened to `…ByClocksThatStayWrong`.
- `damageToAnyPartOfALargeBaseIsFoundByTheNextCheck` (expected to fail) became `…CostsNoRestoreAndIsMendedInItsTurn`.
- `ArchiveLossTest`'s two expected failures now turn the backup on, and assert 200.
- The simulated archive allows a file to be written again, but only if the backup's store has its second copy. Simulated clusters, and process tests and benchmarks without a backup, set `archive-keeps-copies`.
- The seeds' operator (`BackupRestore`) accepts the new refusal of a time that no provider had confirmed, only in a restore to an earlier time.
- `FileEraserTest`'s proxy answers `copies()` with itself, so that its faults still apply.

**A second reader** compared these with 0.5.0's tests, and tightened two. `…ByClocksThatStayWrong` had also passed if the later orders got 503, where the old test demanded each one back without its basket. It demands that again.
The simulated archive let any bytes replace a file that had a second copy, which with a backup is every file. It now allows only the bytes that the file first had. Both pass.
The others are as strict, with two caveats: the two deleted tests leave their bugs open with no test, and a stop with a hung store is now held to an error and no longer to losing nothing.

### Keys and limits

- The three tests of L4a and W4 were expected to fail. They now assert the stated limit, and the first and last also that a token or a UUIDv7 closes it.
- `CallerPresenceTest`, three tests of `FencingTokensTest`, one of `RefusalsTest` and two of `LateRequestTest` tested lending, and are deleted with it. `RefusalsTest.aTokenThatANodeOf050HasLentOverridesNoRefusal` and one in `FencingTokensTest` are new.
- `ClientKeysTest` sends old keys as a node does, with the search of an archive that the test keeps. `anOldDatedKeyIsTakenUnlessOneAsYoungHasBeenDropped` became `…UnlessItHasHadAnOrder`: an old key that never had an order is now accepted. An archived copy is expected to have the whole digest.
- Four tests of `LiveSettingsTest`, and its helper `justBeforeNode2HearsOfANewOperatorKey`, expected 200 for a replacement while a node was cut off or stopped. They expect `keys_unconfirmed`, and check the rest as before.
- `RefusalsTest` passes the audit when it puts a shard into a later timeline. `BacklogDivisionTest` takes each half's share from its range, since none is stored. `StoredFormatsTest` expects a row in table `w`.
- `BacklogLimitTest` uses the real log's sizes above 24 shards, which only the new test has. W13's test also demands that the recovered lenders accept some orders.
- `BacklogLimitTest.assertBothBoundsAfterLowering` takes payment down 5 s before it restarts all nodes, and not in the same instant, because a cold start now waits for a provider that was up until then. Its bounds and its sale are unchanged.
- The simulation's `ExpiringKeys` no longer leaves out clock steps, which is stricter.

**A second reader** compared these with 0.5.0's, and finds each as strict or stricter. The tests of lending went with the feature. The later outage in `assertBothBoundsAfterLowering` is a changed timing, but the test is about the limit, and the case that it avoids has its own test in `SilentWitnessTest`.

### The health report

- `tests/pages/logic.test.js` lost its ten tests of the console's own alarm rules, which are deleted. Their cases are now tests of the nodes' rules, in `ChecksTest` and `ClusterJudgeTest`. Three rules have no direct successor ("no order has settled", "orders are piling up", "failed its last calls"): the age of the oldest call and the health checks replace them.
- `StatusTest`: its tests of the command's own sentences on doubts, refusals and fences moved to `ChecksTest`. It now checks that any finding is shown, and that no report reads as unknown.
- `deploy/alerts-test.yml` feeds findings in place of raw metrics, and expects every alert as before. `ConventionsIT` checks that each kind which an alert selects exists.
- `console.test.js`: "every reason for a dead letter has a metric and an alert" checks only the metric. That any reason pages is in `alerts-test.yml` and `ChecksTest`. The test of a node that waits for an operator no longer expects its reason from a mocked `/v1/cluster`.
- `pages.test.js` no longer expects an alarm from a mocked second page of nodes; `ClusterJudgeTest` judges 1,000 nodes. It, `truth.test.js`, `RecoveryIT`, `BackupIT` and `MembershipIT` expect the findings' words, and the ITs wait for them.
- One random seed in four now runs the health checks, and must end with no alarm but for failed refunds (`LastReport`). Those seeds therefore run differently than before.

**A second reader** compared the browser tests with 0.5.0's, and accepts them. The ten deleted tests were of rules that no longer exist, and the test of a late reading now covers both requests.
Two checks are weaker: no browser test shows a node's reason for waiting, or an alarm about a node on the second page. Both now come from the nodes' report, which the console shows unchanged. The reader did not compare `StatusTest`, `alerts-test.yml` or the three process tests.

### Older data and dead letters

- `UpgradedLogTest`'s two expected failures demanded that a start tell an old log from the true one. `DataFolderTest` now demands that no such folder opens unconfirmed.
- `BeyondARestoreTest`'s expected failure for keys from before 0.4.0 asserts the stated limit. `EarlierReleasesIT` demands that `recover` refuses such a copy first. It also expects the dispatch, and the replay that follows a recovery.
- `ResolutionTest.aDismissalByIdTellsTheClusterWhichLetterItMeans` expects the letter's number, where it looked for its service.
- `ApiTest` expects the token 0 on a first try. `RealOrdersIT` waits for the dispatch, and expects `order_unknown` for an unknown id of the right form. `JoinedNodeSettingsIT` expects a change of key to be unconfirmed while a node is down.
- `tests/upgrade/test` also takes the simulators forward, back and forward again, between two loads.
- `truth.test.js` waits for the console's figures as well as its findings, since two requests now bring them.

**A second reader** compared the changes to `UpgradedLogTest`, `DataFolderTest`, `ResolutionTest`, `ApiTest`, `RealOrdersIT` and `tests/upgrade/test` with 0.5.0's. All but the first are as strict or stricter.
`UpgradedLogTest`'s two cases never passed, and their successor asks for less: an operator who confirms an old log is still believed. That follows from the design, since no file of those releases tells the two logs apart.
The reader changed one text in `ReleasesTest`, whose message gave a refused node's version as the cluster's.

### Tests that passed once their draws had shifted

A second reader traced these. Two of them had hidden a fault of the gate.

| Change | Verdict |
|---|---|
| `Sale` begins once the founders have agreed | **The wait is right, but it hid a bug.** `/readyz` waits for the same agreement, and without the wait the first order of `partialTroubleDelays…` takes 390 ms at a node that is not ready. The 285 calls had another cause, which the new draws only dodged: [one false alarm](gate.md#two-faults-that-one-seed-hid) made the gate notice the outage late. That is fixed. With the old start, that run's first second now has 153 calls where it had 214 |
| `ProxyRefusalTest`'s fragile provider passed again | **The system was at fault.** Seed 9 of the first 24 collapsed the provider. [It is fixed](gate.md#two-faults-that-one-seed-hid), and the test now plays that seed beside its own |
| `CutLinkTest` and `FullDiskTest` try several seeds in an expected failure | Accepted. Each fails if any seed shows the bug, so a fix must pass all of them, with the same limits |

### Keys at a start

- `LiveSettingsTest.aKeyIsReplacedAtOnceButAnsweredOnlyWhenAProviderHasItsMark` became two tests of `SettingsWatchTest`. They demand every adapter for a key, and one for another setting, where it demanded one and none.
- `RegionChangeTest.anAdapterThatReplacesAnUnreachableOneTellsALaterRestoreOfIt` gave up both providers at once, which is now refused. It gives up payment alone, and asserts the same.
- The plant `AbsentWitnesses`, which lets an old copy serve with both providers down so that the defences behind the lease are tested, now also answers the question for the settings' marks. Its tests are unchanged.

**A second reader** found all three as strict. The two new tests demand more adapters than the old one, and still that the new key works at once and the old one gets 401. The region's test keeps its assertions, and what it no longer does is refused in a test of its own.
The plant only hides the marks, which lets an old copy get further than it could without it.

Three process tests (two of `JoinedNodeSettingsIT`, and `UpSettingsIT.aNodeThatJoinedKeepsItsNumberUnderANewSecretAndUrl`) started the nodes by hand after `down`, and left both simulators stopped. No node takes a key in that state any more, so they start the simulators too. Their assertions are unchanged.
A second reader accepts that from this description, since `SettingsWatchTest` holds a start with no adapter to the stricter rule.

### The founding of a shard

- `HeardLeases` no longer counts a twin as exposed if its copy lacks the group's first write, and no provider had heard that group when the twin started. The twin is then [as much the cluster as the other](lease.md#a-new-cluster). Every other twin is judged as before.
- A second reader, a model, accepts that, and found no gap in `FoundingCheck`. The judge goes by a provider's first renewal and not by its fence, which widens the allowance by one round trip.

### Spikes and starts

- `CrowdTest.aCrowdThatAllComesBackGetsDecisions` was expected to fail. It passes because a shed try now says that it did nothing, which the judge holds it to. No more orders are accepted than before.
- `PlacingTest` expects a `Retry-After` of at most 9 s where it had 15, and `not_executed`.

### Machines and stand-ins

- `DirectoryTest.aShortAbsenceMovesNothing` demanded that the map does not change in 5 s of silence, which now brings stand-ins. It demands the same targets afterwards, and that no other node was sent any data.
- `HoldTest` builds a repair that has reached its learner. It now waits for the repair, since a stand-in brings the same members earlier. One test of `IdentityTest` needs a map that still has a dead voter whom the shard has replaced, and runs at cluster version 5, as does `LostDisksTest`. Their assertions are the same.
- The script for a large fleet expected a lost zone to be rebuilt within 55 to 90 s. It now expects no change for two minutes, and a repair within 30 s of a drain.
- `OldStepTest.aStepIsFoundThoughItsTermsHaveGoneBack` also rolls all three replicas of the directory back, which nobody could tell before. Its stand-in now can, so those replicas wait for an operator, as any majority of old folders does. The test has the same faults, and demands the charged order with the directory still down. It then demands the reason, and that all nodes are ready once the folders are marked.
- A quarter of the seeds name machines, and run differently than before. `Layout` compares the shares of nodes that have the same zone and the same machine, and also demands three machines for each group.

A second reader read these five entries and the change to `OldStepTest`, and accepts them. That test now asserts more than before. The two tests that moved to cluster version 5 no longer cover version 6, where stand-ins keep their cases from arising in that form.

### The console's amounts

- `console.test.js` expected the refund dialog to refuse `12,50`, which it now reads. It types `12.505`, which must still be refused, and `staff.test.js` has the amounts that could mean two things.
- `OrderClientTest` expected a poll to wait 20 s, which outlasts a proxy's usual 15 s. It expects 10 s. `aResendWaitsOnlyForTheTimeThatIsLeft` needs a wait whose first poll is under that limit, so it waits 12 s in place of 19 s.
- `JobsTest` expects the new field `by` in each action. `PackedBasketTest` and `OrderLayoutTest` also fill the new fields of a basket and an order.

**A second reader** compared the first two with their earlier forms, and found them as strict. Each still refuses a bad amount, or pins the wait exactly. The third only adds fields.

### Three seeds, and a judge's own test

- `verify` counts an order that shows `awaits_dispatch` toward the backlog's limit, unless its capture has failed. [The manual](../docs/outages.md) always did, and seed 9704277 blamed the nodes for a refusal while the warehouse refused a dispatch.
- In the seeds in which a stepped clock reaches ids, the warehouse [echoes the node's clock](clocks.md#the-middle-of-three-clocks) in place of giving no date. In those seeds alone, and only after a restore or a twin, the judge lets an order whose id lies in the future be listed above a newer one. That is the stated limit of two wrong clocks.
- `JudgeTest.aSplitThatOnlyATwinGrantedIsAskedForAgain` needs a twin that takes an operator's key while both providers are down, which no twin does any more. It gets one from the plant `AbsentWitnesses`, and asserts the same.

### Ticks on a busy core

- `PaceTest` expected ticks of 13 to 14 ms at a busy share of 65%. The rule has changed, so it expects that at 89%, and 10 ms at 80%. It tests no fault.
### Lines, claims and payments that need the shopper

- `ErasureIT` leaves a shipment's new `added_at` out of its comparison. `PackedBasketTest` expects two more empty texts, and the simulators' `SettingsTest` lists `resume`.
- `verify` takes an `action_required` that no `resume` has found to hold as a reason for `payment_declined`. It lets another authorization follow such a one without a replay, and with any card that the shopper has given. No order without `payment` can use that: P34 flags an interactive call for it, and bounds the tries and the time of the others.
- `verify` demands the result `authorized` for a hold that an order shows, where an executed authorization was enough.
- `pages.test.js` names the demo's card in `card`, where the basket had `declinedCard`.

### Summaries of the archive's files

- Two tests of `GrowthTest` allowed one row on the nodes for each batch of the archive, and now allow two. The second is the file's [summary](archiving-sealed-orders.md#the-sweep-for-erased-data), of about 50 bytes for up to 20,000 orders.
  One of the tests still demands the exact number, so no row for each order can hide there.
**A second reader** found these as strict for an order without `payment`. The simulator answers `action_required` only to an interactive call, which P34 flags for such an order. For a checkout, P34 does not time a rejection that follows a recovery, since a recovery ends every checkout.

### Waits, and one state machine

A second reader found that each allowance applies only to an order with waits. The two in the simulation are wider than needed: any such order may lack an `order.replayed` event, and is left out of the backlog even before its first wait.

- `verify` lets an order with an open wait stay unchanged without a reason, and lets `wait_timed_out` be the reason of a cancellation that nobody asked for. P32 holds both to the wait's terms.
- The simulation's judge of the backlog limit leaves out orders with waits, since one that is passed returns whatever the limit. Its judge of the feed lets their `replays` exceed their events, since a renewal has no event, and demands each wait's events.
- `PaymentReferenceTest` needs an order that finishes before a retry, and the retries' random times had moved. It now tries outages of 15 to 39 s until one gives that, fails if none does, and asserts the same after each restore.
- `ClusterTest` expects the new count `waiting`. `RulingTest` makes the same rulings through the new classes.
- `ProviderHealthTest` failed for a slow `resume`, since its shop never made that call. One of its orders in six now meets a challenge.
- `EarlierReleasesIT` still compares refunds exactly, and expects null in their four new fields.
- `GrowthTest.withAnArchiveKeysFollowTheirOrdersAWindowLater` runs on the real engine, with the same times and assertions. `MemoryEngine` misses every eighth read and keeps nothing that was fetched. Since the sweep reads off the loop, each of its steps there uses up all 128 fetches, which takes 300 ms. So the archive is slower in most simulations than it is on a node. A stand-in that keeps what it fetched would be the better cure.

### A second reading of the rest

A model that wrote none of these read their diffs against 0.5.0, and ran the tests that it changed.

| Change | Verdict | Why |
|---|---|---|
| The lease: a provider's outage begins 2 s before a power cut | **A narrower promise**, tested as strictly | The assertions are the same. The old timing now keeps a shard closed, and `aProviderThatGoesDownDuringAPowerCutKeepsTheShardWaitingUntilItIsBack` demands that. Ten expected failures of `BeyondARestoreTest`, `SilentWitnessTest`, `FullOldCopyTest` and `DuplicatesTest` pass in return |
| The lease: three tests had both providers down at a start, and a read waits 5 s in place of 3 | **A narrower promise** | The second follows from the lease of 4 s, which `aColdStartServesWithinASecondOfItsLeasesEnd` bounds. The three keep their assertions, but no longer meet a warehouse that is down at the start as well |
| The lease: the plant `AbsentWitnesses`, `UncheckedClockTest`, `ProviderKeyIT`, `OneHoldAReplayTest`, `SplitTest` | Accepted | Each reaches the old state by another way, and asserts the same or more |
| The lease: `aRecoveryRaisesASettledOrdersVersionAboveWhatATwinHasShown` was deleted | **Restored** in part | Its twin no longer serves, but a copy still serves if the cluster reaches no witness, and no scripted test compared versions then. `SecondCopyTest.aRecoveryRaisesAnOrdersVersionAboveWhatSuchACopyHasShown` does, for an order that was open in the cluster |
| The lease: the other four tests of a twin that serves | Accepted | Their successors demand that the twin answers 503 and that no provider has a note from it, which is more |
| `UnwitnessedTest`'s helper restored 20 s after the replay, where it waited 200 s | **Restored** | The order no longer became stuck a second time before the restore. Both cases are played now. The check that it read `stuck` before a restore had only moved |
| `UnwitnessedTest.aRecoveredOrderKeepsItsTime…` ran only with providers that give no date | **Restored** | It runs with the usual providers too |
| `UnwitnessedTest`: a consumer may hear `order.stuck` twice | A changed promise | [The feed's guide](../docs/feed.md#consuming) says so. A replay and a capture must still be heard once |
| `verify --accepted-from` | **Tightened** | Without the option nothing changes. With it, a verdict did not say that orders were left out, and no test bounded what it hides. It now has a note, and `HorizonTest` |
| `LargeFleet`: a lost zone is awaited, and is repaired only after a drain | A changed promise, tested as strictly | New leaders still have 2 s, and the repair must still make more changes than there are nodes. The stand-ins' 6 s and the two minutes without a change are new. Nothing here shows a zone being repaired with no operator |
| `verify` counts an owed dispatch toward the backlog | Accepted | It counts an order only as long as its answers show `awaits_dispatch`, as the nodes do |
| The judge's allowance for two wrong clocks | Accepted | It needs the echoing warehouse, a second history, that one finding, and an id that is still in the future |
| `JudgeTest`'s twin, `PaceTest`, `ClusterTest`, `EarlierReleasesIT`'s refunds | As strict | Each still compares exactly, and `PaceTest` pins one more point |
| `RecoveryIT`, `BackupIT` and `MembershipIT` wait for the findings' words | As strict | The same facts are demanded, though no longer at the first look. `RecoveryIT` also demands that nothing is executed before the replay |
| `StatusTest`, `alerts-test.yml` | Accepted | The sentences moved to the nodes, and any finding must be shown. Every alert that the file named is still there, with five more. `ChecksTest`'s cases were not compared one by one |

Rows from before 0.5.0 that say "nobody else has read it" were not read again.

### A second reading of four of these

A model that wrote none of them compared these with their earlier forms.

| Test | Verdict |
|---|---|
| `PlacingTest` | As strict. It pins the new range at both ends, and asks for one more field |
| `CrowdTest` | The assertion is the one that was expected to fail. It passes because the answers say more, not because more orders are accepted, so K49 and K50 stay open |
| `PaymentReferenceTest` | As strict. The search is only for the precondition, and every try must pass the final assertion |
| `GrowthTest` | The count of rows is still exact. The move to the real engine keeps the times, but it leaves the archive's sweep slow in every other simulation, which is still to be mended |

### The operator's word for two lost disks

The simulation's operator now takes the runbook's step for two lost disks, after 20 s without a leader, and only if two nodes that it has itself started on empty folders are both on hold. Before, such a run stopped unjudged.
No fault, limit or checker changed. See [the two seeds](stand-ins.md#two-seeds-in-which-no-group-elected-again).
A second reader accepts that from the diff. The word needs two lost disks and every node alive, so a shard that stalls after a single loss still fails its run.

### Restores that open early

| Change | Why |
|---|---|
| `LookUps` allows an open shard's look-ups while a node lacks sealed files after an early restore, and for 10 s afterwards | Such a shard opens with orders undecided, and must ask the providers about them once their files are back. It applies only to runs that restore early, which are all new |
| `Closing` also waits until no sealed file is absent | Stricter: a file that never comes back now fails the run |

A second reader accepts both from the diff. The first is wider than its reason: while a file is absent, it excuses a look-up of any order in any shard.

## Amendments, and challenges in the outside check

| Test | Change | Why it is as strict |
|---|---|---|
| `verify`, P2 and the API's rules | They hold `original_total`, if an order shows one, against the request | The new P35 holds `total` and the contents against the passes, and P6 lets no total rise. An order that shows `original_total` with no amending pass fails P35 |
| `verify`, P19 and P20 | A call may be for any contents that the order's passes allow at its step | With no amending pass those are the request's, as before. A booking and a capture must be for what the order shows in the end |
| `verify`, P32 | A 409 `not_amendable`, `wait_passed` or `no_shortage` needs no called-off order | P35 judges the first, and such a pass no longer counts as one that may have opened the way |
| The outside check, `effects.py` | An unanswered challenge is a reason for `payment_declined` | Only for an order that has `payment`. D24 requires that the provider was asked at the timeout |
| `check-provider`'s clean-up | It refunds what a look-up shows as captured, and the whole amount only if that is nothing | An amended capture takes less than the hold |
| The workload `olist` | It has challenges, shortages, amendments and returns. Its refunds and parcels come after its last pass | They came while most orders still waited, and were refused. Fewer of its baskets have a sale's item, so that 0.6% meet a shortage |

A second reader **tightened** P32: it excused those three refusals for any pass, also one that amends nothing. They now need an amendment or a shortage, and `JudgeTest` has the case.
The changes to P2, P19, P20 and the outside check apply only to an amended or challenged order, and are accepted. One that the table lacks was **tightened** too: P31 did not judge a missing address of an amended order without metadata, since a restore can lose it. It now does, unless the order has been through a restore. That has no test of its own.
The reader did not compare the last two rows.

## Waits that outlast their holds

| Test | Change | Why it is as strict |
|---|---|---|
| The simulation's closing | Its operator also dismisses a failed capture whose card needs its shopper (seeds 192000000057 and 64009742876) | The hold had expired while captures were refused, and the simulator declines such a card when no shopper is there. That is the stated `charge: failed`, which no plain replay can end. It applies only if the ledger's last authorization is such a decline |
| The simulation's closing | Its operator cancels an order that is stuck on an expired hold after a restore has lost its new card (seed 64000200037) | The manual says that such a hold can't be renewed, and the dead letter says to cancel the order. It applies only if the card was given between a copy and its restore |
| The outside check, P3 and P13 | An order with a wait may have a second hold and a replay that nobody asked for | Only if the first hold stood until its last tenth. The check had no such order before, and `test_waits.py` shows that an earlier renewal, or one without a wait, fails both |
| The outside check, P13 | An order with a wait may be charged after a restore with no replay, and may be cancelled by its timeout | Only if no provider stored a call of it between the copy and the restore, as the manual says. D23 judges the timeout. P13 was not judged for waits before |

A second reader accepts these, and **tightened** the last: any order could be cancelled unasked with the reason `wait_timed_out`, although D23 looks only at orders with a wait. It now needs one.

| Test | Change | Why it is as strict |
|---|---|---|
| The outside check, D24 | It lets a recovery reject a challenge that was open, and a renewal's decline reject one that had held | The manual states both. The first needs no `authorized` before the restore and no rejection before the copy, and the second a decline after `authorized` |

## Keys that expire in place, and sealed files that are mended alone

| Test | Change | Why it is as strict |
|---|---|---|
| The simulation's `Verdict.checkKeys` | A key may outlast its order on the nodes, since it is no longer moved to another table | Such a key must name an order that the audit has listed, and that lies within what the sweeps of keys reach. The other table was not checked at all. Keys are now matched by bucket and stamp, and not by stamp alone |
| `GrowthTest`, `ClientKeysTest` | They count archived orders' keys in the table `k`, where they counted them in `f` | The bounds and times are the same. Two tests of `ClientKeysTest` run both ways, with the key left in place and moved as 0.5.0 did. The case of a copy without a digest runs only with a moved key, since only earlier releases wrote such copies |
| `SealedCopies` | It compares the rows of all replicas after a purge, and fails the seed if they differ | It only counted names before. It runs after everything else, so the rest of a seed is unchanged |
| `SealedReplicasTest` | Two tests waited for a replica with one damaged file to go out of service | Their successors require that it does not, and that the file is mended. The old path keeps a test with nine missing files, and gets one with a file that the peers have gathered |
| `bench/aged/run soak` | It also fails if a purge is late. Its sealed files have at least 128 KiB, where they had 8 KB | Stricter in what it judges, and **lighter in its number of files**. Its rate, faults and times are the same. [The reason](aged-clusters.md#why-the-soak-run-fell-behind) has both runs |
| `Verdict` | Its own reads of the leaders' rows wait for the repair of a damaged file that they meet, and begin again | They judge the same rows. Eleven of 400 seeds of 2,080 billion had ended there, and none in a node's code |
| `SealingIT` | It cuts at 500 bytes, and not 2,000 | A quiet shard now compresses its checkpoints, so its 16 orders no longer reached a cut. Its steps and assertions are the same |
| `World.insist` | After a failed try it waits up to 5 s, if a node is mending a sealed file just then | Its 20 tries took less time than one round trip of the repair. Only seeds of 2,048 billion damage such files, and a repair that takes longer fails them |

A second reader accepts these from their diffs, except that it did not compare `GrowthTest`. `ClientKeysTest` keeps its bounds to the millisecond, and `SealedReplicasTest` and `SealedCopies` ask for more.

## Amendments across restores, and claims

| Test | Change | Why it is as strict |
|---|---|---|
| The outside check, P19, P20 and D23 | A booking, a capture and the units sold are held against the amended body if the order ends amended. A view that shows exactly its amendment is compared as its original | D25 requires a request for that, and that an acknowledged amendment stands. Any other order is judged as before |
| `verify`, P35 | A repeated pass with an address need not stand if its answer shows that the order has lost its address | Nothing is left to compare it with, and the manual says so. Seed 394000000000 |
| `verify`, P18 | A free order that a restore has lost is traced to its request although its reservation was amended | Its metadata must still match, and P19 then judges the lines. Seed 394000000070 |
| `verify`, P6 | A wait of a called-off order may go from `passed` to `closed` between two recoveries | The first had shown a pass that came too late. It applies only to an order that a recovered shard already showed as called off. Seed 394000000053 |
| The outside check, P13 | An order may be cancelled unasked if a restore has gone back before the pass that gave it a new address. A shortage's timeout counts as a wait's | The manual says both. No other amended order is excused, and D25 requires that an amendment outlasts a restore and that a shortage gets its time |
| The outside check, P19 | In the record up to a restore, which has no audit, a booking and its capture may be for an amendment that was asked for and never answered | The whole record still holds both against what the audit shows. Seed 2 of `waits` |
| `StripeAdapterTest` | After `check-provider`, exactly one order has half of its hold captured and refunded | That is the trial of an amendment. All others are held to the same amounts as before |
| `verify`, P33 | An order counts in the timeline of its first call, if that is earlier than that of its first sighting | It still counts in exactly one. Seed 64009747402 took orders from before and after a restore for one timeline's, since none had been seen before a second restore |

## Calls written straight into their batch, and the earlier rule for ticks

| Test | Change | Why it is as strict |
|---|---|---|
| `BatchesTest` | It hands the client a finished batch, since the client no longer gathers calls. After a batch is turned down, it asks whether batches are still taken, where it counted the next requests | The assertions on answers, doubt and time-outs are the same, and each call must now be answered only once. `CallBatcherTest` takes over which calls share a batch, and that a full batch is split |
| `PaceTest` | It is that of release 0.5.0 again | So is the rule, which [was taken back](a-cold-core.md#changes-to-the-code) |
| `RehearsalTest` | It rehearses until 2,000 orders are confirmed, where it had asked for one in 12 s | It asks for more, and no longer depends on the machine's speed. With TLS, a busy machine confirmed none in that time |
| `LoadMonitorTest.aBacklogMayGrowWhileTheLoopHasTimeToSpareThoughItsDelaysAreLong` | It names the three priorities that it had meant by "all" | A fourth, for timeouts, gives way at 55%, and this loop is 60% busy |

## A reading of the changes since 185d7e7a

An independent model reader, which wrote none of them, read the diffs up to ee38f6d1 beside the manual. It ran no test and changed no code. The last column of the first table says what was tightened afterwards, and what is left.
A gap here is one that the checker's code allows. None is known to hide a bug.

### Looser than they need to be

| Change | What would have passed | Did the manual state it? | What was tightened, and what is left |
|---|---|---|---|
| The outside check, P13: a lost address | Any unasked cancellation of an order with a request for a new address between a copy and its restore. The request may have been refused, the order may be booked, and the cancellation may come before the restore | Only for an order that is not booked, after the restore | **Tightened.** The request must not have been refused, no booking may stand at the restore, and the answer must come after it. A forgotten amendment that got 409 now keeps its answer in the record, since it would otherwise count as unanswered. `test_amendments.py` has the three cases |
| The outside check, D23 | An order that is cancelled with `wait_timed_out` although its amending pass got 202. P13 leaves that to D23, which looks only at plain passes. D25 covers it only for a shortage | No | **Tightened.** An amending pass counts as a pass, also in the probe "a restore lost a pass". `test_waits.py` and `test_amendments.py` each have a case. Left: the scenario's amending shoppers have no wait of their own that cancels, so only a shortage puts this to the test |
| The outside check, D24 | A wrong rejection of a challenge before the restore, unless a shopper saw it before the copy. And a decline after `authorized`, with no cause for a renewal | Only a rejection by the recovery, and a renewal's decline | **Tightened.** A declined renewal needs a hold near its end, an expired one, or a replay that was asked for, and `test_checkouts.py` has the case. The rule that no `void` may precede the restore found [a bug](bugs/bug-restore-invents-a-decline.md). Since its fix a restore excuses nothing here |
| `verify`, P6 | A pass that got 202 and is then lost, if the order had been through a recovery and every answer that showed the pass also showed it called off. A pass that has taken effect now gets 202 on a cancelled order, so that can happen | No. An answered pass outlasts any restore, and no page says that `passed` can become `closed` | **Tightened**, also in the simulation's judge of forgotten answers. A wait with a pass that got 202 must stay `passed`, and `LatePassTest` has the case. A late pass that never got 202 may still go back to `closed`, which the guide to waits now states |
| `verify`, P35: a repeated pass | Once the address is gone, a repeat with other quantities or adjustments may get 202 | Only the address goes uncompared | **Tightened.** Another request for that wait, sent before the repeat was answered, must be equal but for its address. `JudgeTest` has the case |
| `verify`, P35: a missing address | A new address may vanish on any order whose version names a timeline above 0, even if its pass came after the last recovery. P31 does not judge that case either | Only after a restore to a time before the pass | **Tightened.** The answer must name a later timeline than the pass's first 202. `JudgeTest` has the case. Left: if only repeats got 202, or a restore has forgotten the first, any timeline above 0 still excuses it. P31 is unchanged |
| `verify`, P35: `wait_closed` | An amendment that got 409 `wait_closed` may show on a called-off order. That was true of the nodes until 426cbdbd | No | **Tightened.** It may show only if the order is seen called off in a later timeline than any that was seen before the request. `JudgeTest` has the case. Left: that then excuses each of the order's answers, and not only the later ones |
| The simulation's closing: a lost card | Its operator cancels an order on an expired hold also if the card was refused, or was given while a twin ran, which loses nothing. So a renewal that wrongly gives up is cleared away there | Only if a restore has lost the card | **Tightened.** A card that got 4xx and a fork of the kind `TWIN` no longer count. Left: this operator has no test of its own |
| The simulation's closing: a card that needs its shopper | It dismisses the failed capture whichever `tok_challenge` card was declined, even one that never held | Yes, for a renewal with the card that held | **Tightened.** The declined card must be that of the last hold, and that hold must have expired by then. Left: it has no test of its own either |
| `RehearsalTest` | It asks for more orders, but of the kind `BRIEF`, where it was `FULL`, which its row leaves out. No test names `FULL` now. A rehearsal that stalls fails only after an hour for each case, and one that is very slow passes | No promise is involved | **Tightened.** Each case has five minutes, and a new one of the kind `FULL` must stop when `hasRoom` says so. Left: no test plays a full rehearsal to its end |
| The soak | Its new condition looks only at each day's end, and the run that passed it had logged a late purge in between. With files of 8 KB the ratio was 2.8, and the files grew together with the mend, so the mend alone is unproven. Its earlier conditions had passed with small files too | No. A purge is due within `erase-within` | **Left.** Sample `larkspur_purge_age_ratio` every second, or fail on that line in a log. Run the mend once with files of 8 KB |

With these in place, the seeds that the earlier rows name pass, and so do 55 new ones from each of 384009800000, 394009800000 and 448009800000.

### Accepted

| Change | Why |
|---|---|
| `verify`, P18 | The amount and the metadata must still match. An amended reservation then fails P19 unless a pass of that very order leads to its lines |
| `verify`, P33 | The first call is the better evidence of when an order was placed. An older gap stays: an order that a restore has kept does not count against later ones, though the manual excuses only those that it lost |
| The outside check, P19 and P20 | Only the booking, the capture and the units sold follow the amendment, and D25 demands its request. The case without an audit is judged again in the whole record. It may raise a false alarm for an unanswered change of the address alone, since it goes by the lines |
| The outside check, P13: a shortage's timeout | D25 fails it without a partial reservation, before its time, or after an amendment |
| `Verdict` | A key that is left behind must name a listed order, and the table that held such keys was not checked before. `readRows` retries only for a damaged file. `World.insist` allows 5 s for each of its 20 tries, so a repair may take 100 s, not 5 s as its row says |
| `LostDisks` | It has not changed. The operator's word in `Caretaker` would also have cleared the system's bug of seed 9727238, so only `HoldTest` and the model now guard that mend |
| `GrowthTest` | The same bounds now apply to the table `k`, and `f` must stay empty. It no longer shows that no key outlasts its order, which is the design now |
| `LoadMonitorTest` | It demands the same three priorities, and that the fourth gives way |
| `SealingIT` | Only the size of a cut changed. It must still find the address in sealed files before the erasure |
| `StripeAdapterTest` | It allows one more outcome, exactly once. It does not say which order has it |
| `BatchesTest`, `PaceTest` | `PaceTest` is that of 0.5.0. `BatchesTest` keeps its assertions on answers. Its new one, that a call is answered once, runs on the loop's thread, where a failure may not reach the test. `CallBatcherTest` was not compared with the cases that it took over |

### Changes that had no row

| Change | Verdict |
|---|---|
| The outside check's scenario `waits` has `meddling=False`, and another workload | **Looser** in one way. It gained a split, an outage and a restore, but no operator acts on its recent orders at random any more. Shoppers still cancel. Keep the earlier `_waits` as a second scenario |
| `verify`, P19: an amended order whose request is not on record | **Looser.** `unlikeOrder` judges only its capture's amount. It should still hold each authorization between `total` and `original_total`, and a booking's units to at most the reservation's |
| `verify`, P20 and the units of refunds and shipments | Accepted. They follow a partial reservation and an amended booking, and P19 and P35 judge those |
| `Topic` tells events apart by their occasion, and leaves `order.amended` out of an order's story | Accepted, since the last such event must have the order's total. Nothing counts them, so it should also allow at most one for each passed wait |
| `BackupRestore` waits up to three minutes for sealed files before it reads the promised orders | Accepted. It waits only while files are absent, and demands the same of each order |
| `Closing` also demands that each shard counts no unfinished order, and that no damaged file is left | Stricter |
| `CatchUpTest` and `RetryBudgetTest` each lose an expected failure | Stricter |
| `MoverTest`, `StepLayoutTest`, `PackedBasketTest`, `DiskRoomTest`, `SickNodeTest`, `OutageDetectorTest`, the gate's `Model`, `FakeAccount`, `SealedBackupTest`, `membership.pml`, and the addresses in the Kubernetes test | They gain arguments, cases or a shared helper, and lose no assertion |

`ClientKeysTest`, `SealedReplicasTest` and `SealedCopies` were left to the earlier reader. The shoppers of the outside check, the tests of the pages, and the helpers `Shop`, `Simulator` and `FlawedAdapter` were not read.

### What the guarantees gained

No assumption is new. There is one new promise, that an order is booked and charged as it was amended, and there are three new or wider exceptions.

1. A second hold needs no replay for any order with waits, in the last hour of a hold that would end before the order could be confirmed. Before, the wait itself had to outlast the hold. The outside check judges only that the hold's end was near.
2. After a restore, an order that has only waited since the backup is not parked, and so can be charged with no replay.
3. A restore to a time before an amendment loses its new address, and the order is cancelled unless it was booked.

The checkers also excuse three things that only the guides had stated, and that the guarantees now list among the edges of a restore: it rejects an open challenge, it can lose a replaced card so that a hold can't be renewed, and it forgets the claims of lost orders.

## An idle shard's calls to its backup

`BackupTrafficTest` is now two tests with the same limits. The one about rest is expected to fail, since [its cure was taken back](incremental-bases.md#calls-to-the-store).

## A recovery rejects only on proof

These follow [that fix](bugs/bug-restore-invents-a-decline.md).

| Test | Change | Why |
|---|---|---|
| `CheckoutTest.aRestoreRejectsAndVoidsAnOpenChallenge`, `StripeAdapterIT`, `ShoppersIT` | After a restore they expect an open challenge's order to be parked, or cancelled if it was lost, where they expected `rejected`. They still demand the void | No card had declined it |
| The outside check, D24 | **Stricter.** No restore excuses a rejection | The same |
| `verify`, P34 | **Stricter.** On every timeline, a challenge that did not fail rejects its order only after a `resume` at its timeout | It had skipped every order that a recovery rejected |
| The simulation's `Closing` | **Wider in one way, narrower in another.** If a restore may have lost the shopper's card, its operator also dismisses a failed charge, and cancels an order that is stuck at payment. In every such case the dead letter must now say that it has no token | Seed 448009752586 met the stated limit with a confirmed order. No replay without a card can pay for it |
## The manual's commands

`ManualTest` took `recover --no-replay` for an option that does not exist, because it did not look at negated options. It now accepts those, and a new case shows that it still refuses the negation of any other option.

`tests/manual/test` now also runs six guides. The README's `load` and `verify` have moved to the guide to a sale, where they are still run.

## Seeds of the last sweep

| Seed | Change | Why |
|---|---|---|
| 10004523 | The simulation's operator also declares a destroyed node `gone` if destroyed nodes on two machines are most of their zone. No judge changed | Two of a zone's three nodes were destroyed. The cluster [waits an hour](../docs/cluster.md#when-a-node-a-machine-or-a-zone-is-silent) for such a zone, as the manual says, and the run allows three minutes |
| 64010023576 | The simulation's operator takes a restore that lost the shopper's card as the cause of a dead letter that says so | Such an order used to be rejected. It is now parked, and its replay finds no card |

## The closing reading of 0.6.0

A model tester who wrote none of them read the changes from ee38f6d1 to 11cc2ee0 beside the manual, and those that the reading before had passed over. It did not read the older rows again.

| Change | Verdict | Why |
|---|---|---|
| The outside check's settling cancels an order whose dead letter says that it has no card | **Tightened** | D27 asks whether a restore lost that card, but `waits` and `smoke` don't judge D27. There, such a letter had failed the run, and was now cleared away. Only the market's scenarios cancel it now |
| The simulation's operator takes a lost card as the cause of a dead letter, and `Closing` then dismisses or cancels | Accepted, with a caveat | The guarantees state the limit. The card must have been sent between a copy and its restore, and the letter must say that it has none. A letter that a later recovery filed anew has lost its text, so for such an order any processing error passes once |
| The simulation's operator declares the destroyed nodes of a zone `gone` | Accepted, with a caveat | Its condition is that of `RollCall`, and counts only destroyed nodes, so a zone that is wrongly taken for down still fails the run. No seed waits out the hour. `StandInTest.aZoneThatStaysAwayIsRebuiltInTheEnd` does |
| `Closing.needsItsShopper`, `verify`'s P6 and P35, and the outside check's P13, D23 and D24 | Accepted | These are the tightenings of the reading before, and each is as its row says |
| `verify`, P34, and the outside check, D24: a recovery rejects only on proof | Accepted | Stricter. A recovery still excuses the early end of a wait for another card, which the guarantees state. D24 leaves an order with further cards to D27, and only the market, which judges both, has such orders |
| `CheckoutTest`, `ShoppersIT`, `StripeAdapterIT`: a restore parks an open challenge | Accepted | They follow the changed promise, and still demand the void. The first two also demand that a replay authorizes again |
| `Plan` | Accepted | Three copies of a constructor's call became one. No draw changed |
| `Leaders.keys`, `withOpenCounts` | Accepted | Keys are matched by the whole id, where they were matched by its stamp. A key whose order is not on the nodes must lie below the archive's newest stamp and name a listed order. The counts are a new demand |
| The outside check's `holds.py` | Accepted | The margin moved to `evidence.py` with the same bounds |
| The outside check, P3 and P19: a second hold on another card, or for an amended total | Accepted | The card must have been offered before the hold, and the earlier hold must have ended. With no further card and no amendment the rules are the old ones |
| The outside check: D33 is split from D5, and D19 and D20 leave refusals about lines to D28 | Accepted | Every scenario that judged D5 judges D33, and every one that names lines judges D28 |
| The outside check, D23: a run must show a renewal only if a hold came near its end before the ledger's last entry | Accepted | It is a demand on the run's coverage. Before, it also failed a run that had ended before any renewal was due |
| The market runs without the last guard | Accepted | Stricter for the nodes, since no adapter hides a second call. The market's features now meet the guard only in `waits` and in the simulation |
| `machines` has no operator who acts at random | Accepted, with a caveat | Stricter for second holds, since a bulk replay excuses one for every order. But no replay or operator's cancellation races the loss of a machine. `market-backups` keeps that operator, and so also gives back what `waits` had lost |
| `BackupTrafficTest` is two tests | Accepted | The limits, the cluster and the times are the same. Only the assertion about rest is excused, and its bug has a row in the open bugs |
| `ManualTest` takes a negated option | Accepted | It asks the command's own table of negations, and the new case refuses one that does not exist |
| `verify --accepted-from` reads pages of 20 | Accepted | It follows the same cursors to the same horizon |
| The soak | **Still looser than it need be** | It is as the reading before left it: it looks at a purge's age once a day, and has not run with files of 8 KB since its mend. So it does not show that every purge is on time |

## Orders that are still waiting

| Test | Change | Why |
|---|---|---|
| `verify`, P1 and P14 | **Looser.** An order may be unfinished at the audit if it shows an open wait whose `until` has not come. One that is past it still fails both. The simulation's `Closing` still demands that no order waits | A model tester's order stood at a review, and `verify` said that it waited for nothing. `StillWaitingTest` has both cases |
| The outside check's `settle`, in 6b2cbb43 | **Stricter.** It cancels an order without a card only in the scenarios whose shoppers give further cards. Elsewhere such an order stays stuck, and fails the run | Read by someone who did not write it, and accepted |

## A late pass that amends

`verify`'s P6 is **looser** in one case, which seed 394010055894 met. A cancelled or rejected order whose wait may go from `passed` back to `closed`, because no pass of it got 202 and one recovery only found its note, may lose that pass's amendment with it.
The manual states that edge. P35 still demands every amendment that got 202.
### Two stale judges of the outside check

The tester of this reading replaced these after their scenarios had failed. Another model tester read both diffs, and accepted them.

| Test | Change | Why it is as strict |
|---|---|---|
| D14, `order.placed` | The event may lack its order's and its lines' metadata | The manual says that an erasure takes them from an event that is still on the nodes. The order must read erased, and its erasure must have been asked for before the broker stored the event, which the topic now stamps. Every other field must match as before. `test_feed.py` has the four cases |
| `zones`, the lost zone | It had waited 60 s for a rebuild, with a `repair-after` of 8 s. It now demands that nothing is rebuilt for 16 s, and then lowers `repair-after` to 2 s until the nodes read `lost` | The manual says that a zone is awaited 60 times as long as a node. The rebuild, the return and their limits are the same, and the wait is a new demand |

## An amendment that comes early

The nodes now [refuse it](amendments.md#an-amendment-that-came-early), so the checkers must know that answer. P19 is unchanged.

| Test | Change |
|---|---|
| `verify`, P35 | `not_amendable` has one more cause: the pass changes quantities or adjustments, and no answer of the order's last timeline had shown its wait open before the pass was sent |
| The outside check | It expects that answer since a9f62c99, and D25 fails it if the wait had opened. D5 now also lets an amendment that was refused be asked for a token |
| `load` | It counts `not_amendable` as a right answer, which P35 then judges |
| `AmendmentsTest` | The amendment that overtakes a stock check is now a new address. The lost order's amendment waits until its wait is open |
## Equal baskets without an answer

`verify` traces an order that no 202 named to a key by its card, or by its basket if it never reached payment. It took the orders in any order, so a sold-out one could take the key of an earlier, equal basket. The order that had that key's card was then called a second one, under P17 and P18.
[The largest sale](fleets-of-0.6.0.md#whole-machines-in-three-zones) showed this for resellers with many equal baskets in doubt. Orders with a card now choose first. Each order still needs an unanswered key of its own, with its contents. `LegalOdditiesTest` has the case, and gives the same two messages without the change.

Another model tester read this change, and **accepted** it. The new pass demands all that the old one did and the card besides, and a key still takes only one order. So a run passes only if each order has an unanswered key of its own that fits it.
An older gap stays: a second order that never reached payment passes if its customer has another unanswered key with an equal basket and no order. No record could tell those two apart.

## A resume's clock

`verify` now moves a `resume` by payment's clock, where it took the warehouse's. No limit changed, and `SteppingClockTest` gained a resume. [The closing checks](closing-checks.md#chaos) tell how it showed. Nobody else has read this change.

## The last reading of 0.6.0

A model tester who wrote none of them read these changes beside the manual. It ran no planted bug against them, and found none that hides a known one.

| Change | Verdict | Why |
|---|---|---|
| `verify`, P6: a late pass that amends | Accepted, with a caveat | The order must have been called off and recovered twice, and no pass of that wait may have got 202. P6 then skips every amendment of that order, not just that wait's. P35 still demands each one that got 202, and allows only contents that passes can have led to. So what can go unseen is the loss of a second amendment that was shown but never got 202 |
| `verify`, P35: an amendment that comes early | Accepted, with a caveat | A refusal of an address alone still fails, and so does one after the wait was shown open. But the excuse needs no proof that the wait was still ahead. So a wrong refusal passes if nobody had read the order while its wait was open, or if a recovery came later. A refused pass must still change nothing |
| `load` counts `not_amendable` as a right answer | Accepted | The manual lists it, and P35 judges each one |
| The simulation's `Amenders` repeat after `not_amendable` | Accepted | It is what the manual tells a storefront to do. Every answer is still in the history, and a repeat that succeeds meets the fence of the refusal |
| The outside check, D25: `not_amendable` | Accepted, with a caveat | It fails the refusal once the wait was seen in any state but `ahead`, and fails an order that shows a refused amendment. Its amenders don't read before they ask, so the first rule seldom has a sighting to go by |
| The outside check, D5: a refused amendment may be asked for a token | Accepted, with a caveat | The manual states it, and the nodes fence such a refusal. The judge's key has no wait's name or contents, so any 409 or undecided try of that order's amendment excuses the challenge. That costs a storefront one more try at most |
| `verify`, P1 and P14: an order that is still waiting | Accepted | Only an open wait whose `until` lies after the audit's request excuses it |
| The simulation's `Closing`, in c068c71a and ec4bff0b | Accepted, with the caveat of the closing reading | It has not changed since that reading. The letter must say that it has no card, and the card must have been sent between a copy and its restore |
## The outside check, for the market

The tester of [the promises](promises-of-0.6.0.md#false-alarms) changed these older rules after the readings above. Nobody else has read these changes yet.

| Rule | Change | What it still demands |
|---|---|---|
| P19 | A first hold or a reservation may be for the amended order | The amendment was asked for before that call, and the order ends amended |
| D25, D33 | An amendment may get `not_amendable` | Its wait had not been seen open, and nothing changes |

## The second reading of 0.7.0

A model tester who wrote none of these changes read them, and tightened those that it could. Nobody else has read its own changes yet, which the last column names.

| Test | Verdict | Why, and what was changed |
|---|---|---|
| `OutvotedClockTest`, and three tests in `BackupTest` | Weaker, and mended | They overruled any doubt about the clocks unseen. Each case now demands either no doubt, which is what a plain restore needs, or a doubt of one hour in the right direction. The refusal in an outage is a plain restore again. A plain restore used to succeed where one clock was wrong at that time, and is now refused, as the manual says |
| `JudgeTest` | Accepted | The forged repeat must give the same finding as before, and the true answer is now asserted too |
| `OwedRefundsTest`, `ReturnedRefundTest` | Weaker by design | A refund without lines no longer lowers a debt, because that guess wiped out real ones. Every amount is still exact, and five cases are new. Of the two retries that left out or added the lines, one now asserts that the debt stays, and the other was dropped. A test that is expected to fail stands for that loss |
| `OutagesTest` | Weaker, and mended | The share of spare capacity was demanded of seed 1, which misses it. The median of three seeds lets any one of them miss by any amount, short of the test's other limits. That was a change of seeds after a failure. Since [the bug](bugs/drain-leaves-capacity-unused.md) was fixed, each of the three seeds must reach it |
| `decisions.test.js` | Accepted | It begins to watch after a hover, and still before every click that it judges |
| `Topic` | Accepted, with a caveat | A decline after a hold needs that hold in the ledger, and a release without any hold now fails. An order that was only challenged may have a release or not, where it used to need one |
| `answers.py` | Accepted, and tightened | `address_not_kept` was excused by any earlier restore. That restore must now follow an amendment of the same order |
| `NO_START_GATE` | Accepted, and tightened | The control lacked one of the three other planted faults, the missing hold. It has all three now, so the gate alone makes the difference on the seed that catches it |

### A search that never ended

`ErasureIT` reads up to 200 MB of logs, and begins again if a file has gone meanwhile. On crowded cores it timed out: its last search had lost a file to a purge, and its message was from an earlier one. It now opens all files before it reads any. Its limit and its texts are the same, and a file that is deleted during the search is now read too. Nobody else has read this change.

The pages' tests made their own changes and reads with one try. Since a busy node may turn away any route, they now repeat such a request, as they already did with orders. What a page itself sends is not repeated for it.

## Two failures on a machine at half its speed

A full run on a host that was two to three times slower than usual failed two tests. Neither showed a fault of the product.

- **`LastGuardTest.ofManyOrdersOfOneKeyThatRaceOneGetsAHold`** demanded a verdict for each first key. But a rival can list the winner's intent before the winner's key has it, and take it for lost. The adapter then rightly confirms nothing, and answers 202.
  The test now closes that key and sends the next, as a node does. It still demands exactly one hold, and now checks Stripe's side too. In 60 runs on a crowded machine all passed, and 8 met the 202.
- **`AotCacheIT.aCacheHoldsNoMachineCode`** gave a whole training five minutes, of which it takes half in an ordinary run. The limit is only there to end a hang, and is now 20 minutes for that step.

A model that did not write these two changes read their diff, and accepted both without running them. `LastGuardTest` still needs one winner and fifteen `blocked`, each closed key must have done nothing, and the check of Stripe's holds is new. It no longer notices a needless 202, since any order may have four. `AotCacheIT` is no fault test, and judges the cache's contents and not its time.

## From 5ade5eb0 to c251fe7e

A model that wrote none of these changes read the diff of every existing test and checker. No test file was deleted, and no Spin model changed. It ran only the tests that it changed itself, and nobody else has read those changes yet. `docs/guarantees.md` gained no assumption, and the two edges that changed are narrower.

| Change | Verdict | Why, and what was changed |
|---|---|---|
| P34 and `cards.py`: a 202 for an untried card | **Weaker in one way, and tightened** | The new rule catches B28, which the old one excused. But it let any lost answer excuse a later 202, even of an order that was never stuck, and the outside check took every 503 for a lost answer. The order must now also have been seen held up, as before. The new story in `test_cards.py` passes on the old rule and fails on the one between. The same clause in `verify` has no such test |
| `DisagreeingAdapterTest`: a refund that both have lost | **Weaker, and restored** | Its successor hands the nodes the adapter's answer, so it shows another thing. The contract lets an adapter keep no such list. The old test is back beside it, and still fails as expected. The README names that remainder again |
| `RecoveredVersionsTest`: the ending's time differs, where it was later | **Tightened** | Any wrong time would have passed. It must now be absent |
| `MisleadingHealthReportTest` | **Tightened** | It looked sooner and more often, but no longer at the sixth minute. It now covers both |
| `WaitsTest`: a pass and a cancellation race (B27) | Accepted, with a caveat | The old timing is kept, and its outcome is now `closed` with 409. B27 was an answer that contradicted the wait, and both rows demand that the first answer, the repeat and the wait agree. The manual allows both outcomes. The fault `refuse authorize` is new in both rows |
| `HeldUpWaitsTest`: a budget of 5 minutes, and attempts 6 to 9 | Accepted, with a caveat | Under the old budget the order is now stuck, which B29 asked for and a new test demands. The old range of attempts had two values, and this one has four. The case that is left has a new expected failure |
| `KeySearchesTest` | Accepted | The expected failure asked for more than the manual's hour for a fast clock allows. Both sides are now asserted, and the README names the remainder |
| `OwedRefundsTest`: the retry names its refund | Accepted, with a caveat | It is no longer the request that failed. A retry without `retry_of` still leaves the debt, which another test asserts and the README names |
| `CheckoutTest`: a parked order where it was rejected, and a timeout of 15 minutes | Accepted | The rejection was B95. The card is still refused, and the cards that were tried are now exact |
| `ApiRules` and `Topic`: `cancelled` with `restored` | Accepted, with a caveat | `verify` needs a recovery in the order's version, and the events are those of any cancellation. Neither asks whether that recovery had a cause to cancel |
| `HotShardsTest`, `HotShardTest` | Accepted, with a caveat | They follow B86's new rule, which the old ones contradict. All nodes full is kept as a row, with the opposite result. A hot shard may now take 36 s to be split in the unit test where it had 8, and the margin over a node's part is tested at 4,500 and not at 4,000 |
| `PaceTest` | Accepted | It states a formula, which changed. The periods are exact |
| `OutagesTest`, `CapacityTest`, `StarvationTest`, `CatchUpTest`, `AdmissionTest`, `SickNodeTest`, `PollerTest` | Accepted | The old cases keep their workloads and limits, and the fragile provider is again judged on each seed. The tiny provider keeps its six nodes and its capacity, and must now be kept full too |
| The pages' tests repeat a refused request | Accepted, with a caveat | Only the tests' own requests are repeated, each under its one key. A change is repeated after `unavailable` too, so these tests no longer notice a needless 503. The repeats have no pause and no limit of their own |
| `BackupTest`, `OutvotedClockTest`, `NO_START_GATE`, `answers.py` | Accepted | Each asks for more |
| `ErasureIT`, `StartingIT`, `Postgres`, `Http2InteropTest` | Accepted | The search reads the same files for the same texts. The others add a case or change the set-up |
| `RestoredDatabaseTest` waits 2 minutes for its 20 keys, where it waited 10 s | Accepted | That wait only releases an answer that the test holds back, and judges nothing |
| `SealedFileLimitsTest`, `RemountWatchTest`, `UnboundedWorkTest` | Accepted | The two controls only showed that the expected failures were not the tests' own. The bounds are the same, and all threads are counted |
| `ArchitectureTest`: jobs that repeat | Accepted, with a caveat | It is new, and exempts 34 classes by name that nobody has checked one by one |

The other edits remove the mark of an expected failure and keep its assertion, add cases, or follow a signature.

The same run found that **`ShoppersIT`** still demanded B95: that a restore rejects an order which waits for another card. It now demands that the wait is open again, that nothing is charged until then, and that the next card is charged once. Nobody else has read that change.

## Tests that demanded speed

[A slow host failed these](bugs/tests-that-demanded-speed.md), or could have. A second model read the changes, and had four of them tightened. Nobody else has read those tightenings. No seed, rate, workload or fault changed.

| Test | It demanded | It now demands |
|---|---|---|
| `tests/upgrade/test`: the sale | That 99% of all orders were accepted | That every shard accepts a new order while each of the ten or more restarts has its node away, and that no order is refused, skipped or answered with an error. The loads that kept their own schedule may leave 1% of all orders undecided, and all loads together 20%. The worst starved run left 5.6%. With `SPARE_CPU=1` the 1% holds for every load |
| The same: `down` | That it succeeded | That the backup has caught up before it, and that the restore loses nothing. Its one complaint about the backup is allowed, which is [an open bug](open-bugs.md). With `SPARE_CPU=1` the test neither waits nor allows that |
| The same: the refusals | The right words at the first try, or within 60 s | The right words within five minutes, and a failure at every try. A success with those words passed before |
| The same: the raise, and the counts after the restore | The right answer at the first try | The same answer within five minutes |
| The same: the adapters' roll | It ran only from cluster version 5, and the last release has 6 | It is gone |
| `DemoIT` | An end within 5 minutes, with the optimizing compiler in `chaos` | An end within 20 minutes, with the same compiler as in every other process test. The commands' own limits are unchanged |
| `demo` and `chaos`: [the record of faults](bugs/demo-fails-on-a-busy-machine.md) | That no order read `delayed` before the first fault, and that a reason showed within 3 s while no node was at fault | The same, if the load kept its own schedule, and except in the cold start. Otherwise `verify` judges as after any `load`. **On a busy machine that is weaker,** and the limit is 13 s |
| `Run.PATIENCE` | 5 minutes for any wait | 10 minutes |
| `FeedIT`: the kills | That the load had nine tenths of its orders accepted, and still ran when the broker died | The same counts of orders and events. Once the load has ended, the test places the missing orders itself |
| `FeedIT`: a recovered order's numbers | Exactly one jump | Any further jump must be an `order.stuck` that follows another, and is of a later timeline. A starved run had such a pair, from timelines 1 and 2. A new leader begins a recovery again, which would explain it, but that run kept no logs |
| `BackupIT`: the settings | That a stop right after a recovery finished the new base in seconds | The same stop, after the base is there |
| `TracesIT`, `WaitsIT`, `WebhookIT` | An order, or a count, at the first try | An undecided order is repeated under its key, and the count is that of the answer which showed the cluster at rest |

## Returns beside stand-ins

| Test | Change | Why |
|---|---|---|
| `StandInTest.aSecondDeathIsAwaitedThoughTheFirstNodeReturns` | It is now `theFirstNodesReturnMakesUpForASecondDeath`, and asserts that the shards go on | It asserted the wait that was the bug |
| `FullDiskTest.aJoinerTakesNoRecentBurstThatLeavesItShort` | Its six seeds are six cases | It stopped at the first that failed, as an expected failure may |
| `LossAtAStep` | It demands no restart if the third machine has been drained, and so may be switched off | Stand-ins are promised for four machines. For a while it also left out a machine that was still being drained, which hid [an open bug](absent-voters-return.md#new-seeds-and-what-they-left-open) |

## From 93bb875d to 390a2afc

A model that wrote none of these changes read the diff of every existing test, checker and test script, and ran none of them. No test file was deleted. It also read the tightenings of 19db9bcd, which it had asked for.

| Change | Verdict | Why, and what is no longer demanded |
|---|---|---|
| `SeedsTest`: 8192000000011 in place of 8192000000000 | **Weaker, with no cause given** | By its first draw, the old seed was the only one of the four that loses a machine beside a stand-in. The new one plays a split. The commit that swapped them also opened two bugs of stand-ins. The old seed should be back, as an expected failure if it fails |
| `FullDiskTest`: sound orders in their own back-off are not counted as held up | **Weaker, with a cause** | A back-off may last a minute, and the test looks after 45 s. But any number of orders is excused, and none is looked at again before the faults end. A look 20 s later would be as strict |
| `tests/upgrade/test`: 99% accepted | **Weaker, and tightened in part** | For a while it had no limit at all. Loads that keep their schedule may again leave only 1% undecided, but the others may leave 20% of all orders. Nodes that waste CPU on shared cores can make the load late, and so get that limit. No refusal or error is allowed, and every shard must sell while each node is away, which are both new |
| The same: `down` | **Weaker, and listed** | Without `SPARE_CPU`, which CI does not set, the test waits for the backup and then allows `down` to say that it lacks orders. That answered a fault of the system in the test. The fault is now a known issue |
| The same: refusals, the raise, and the counts after the restore | Accepted, with a caveat | A refusal must now fail at every try. The right answer may take five minutes, where it had one try or a minute. A node now stays away until every shard has sold, so no restart follows its stop at once. The wiped node is killed only once it is ready |
| The same: the adapters' roll | Accepted | It ran only from cluster version 5, which neither upgrade starts from |
| `BackupIT` waits for the new base | **Weaker, with a cause** | The manual lets such a stop fail. No process test in CI now demands a clean stop right after a recovery. `BackupTest` still demands clean stops on a simulated clock |
| `demo` and `chaos` drop their record of faults if the load was late | **Weaker, with a cause** | Promises about time assume spare CPU. Without the record, a reason may take 13 s, and a needless `delayed` passes. The journal did not say that `verify` then also drops its two checks of waits that need well nodes, which are a reason in an outage and a timeout on time. P34 also takes any 503 for a lost answer. `DemoIT` passes either way, so CI may never run the strict form |
| `FeedIT`: a second jump | **Weaker, and tightened** | It took any gap between two `order.stuck`, so a lost `order.replayed` would have passed. It now needs a later timeline. It still does not ask whether a leader had changed, so a recovery that begins again for no cause passes. That cause is a guess, and `feed.md` was changed to allow it |
| `FeedIT`: the kills | Accepted, with a caveat | The counts of orders and events are the same. The load need no longer have nine tenths of its orders accepted, and the kills may meet only the test's own trickle |
| `WaitsIT`, `TracesIT` | **Weaker, and tightened** | They repeated refusals too. They now repeat only an undecided order, so they no longer notice a needless 503 |
| `LossAtAStep` | **Weaker, and restored** | It left out the restart if the third machine was being drained, which hid a bug. It now does so only once that machine has left |
| `ShoppersIT` | Accepted | The rejection was B95. The wait must be open, nothing charged, and the next card charged once for the exact total. It no longer sends a card to a rejected order and demands 409 |
| P34 and `cards.py` | Accepted | Each only adds a condition to an excuse. `verify` takes any reason for being held up, where `cards.py` needs `stuck` or `replaying`. Its clause still has no test |
| `DemoIT`, `Run.PATIENCE`, `tests/manual/test` | Accepted, with a caveat | The longer limits only end a hang. The seed and the faults are the same. Neither `chaos` nor the manual's commands now run with the optimizing compiler, as a user's do |
| `.ci/run`, `tests/pages/test`, `clusters.per.core` | Accepted | All 14 lanes still run, and one without a result still fails. Real clusters no longer run beside the lanes that only compute, and fewer run at once |
| `RestoreTest`, `RecoveryTest`: an order that was stuck at its booking gets a replay of its own | Accepted, with a caveat | The bulk replay's charge was the bug. `RestoreTest` replays only if needed, so it accepts both outcomes. It would not notice if the bulk replay left out such an order whose lost replay a call shows |
| `UnclosedKeyTest` | Accepted, with a caveat | It demands `cancelled` and a released hold in four cases, where it asked for 200 in one. Its adapter now also closes the key of a cancellation's note at the warehouse, in every test of the class |
| `WrongAfterARestoreTest`: a pass that a rejection crosses | Accepted, with a caveat | It demands the same state before and after the restore, for three rejections. It no longer names that state or checks the pass's repeat, and its waits are longer. The test beside it demands `passed` |
| `ReturnedRefundsTest`: a list that a restore has shortened | Accepted, with a caveat | It went with a fix that did not work. The node has an hour where it had one round. The contract now asks adapters to number by the time, and `RestoredDatabaseTest` demands that of the library |
| `KafkaSinkTest` | Accepted | The send must end while the old leader still hangs. It has two minutes where it had 20 requests for metadata, and no time-out can end it |
| `StandInTest`, `DeathInADrainTest` | Accepted | The first demanded the wait that was the bug. The second replaces a test that passed without its fix, and demands a leader within 2 s, but no longer a write |
| `unchecked-start.pml` | Accepted | It checks one more property, and now allows an unanswered start after a missed one. `NO_NAME` replaces `NO_REFUSAL`, whose part of the rule is gone |
| `membership.pml` | Accepted | Without `RETURNS`, the changed macros mean what they did. The searches with it add no learner beside three voters |
| `RecoveredVersionsTest`, `MisleadingHealthReportTest`, `WebhookIT`, `SettingsEditorTest`, the tests in `deploy` | Accepted | Each asks for as much or more |

The other edits remove the mark of an expected failure and keep its assertion, add cases, or follow a signature.

The first two rows were then mended. The old seed is back beside the new one, and passes. `FullDiskTest` looks again 20 s later and excuses no order then, which also passes.
