# Orders that could never finish

**Found by** a model that read the manual and the journal, and shown on real processes by an independent model tester. The unreadable row was only reasoned. The long tracking number,
the time with 12 decimals and the two unusable look-ups have their own entry.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The warehouse refuses an `unbook` for good. The cancelled order kept its hold and its goods | The other undos wait for the unbooking, so it could not be dismissed | A dismissal now stands for the unbooking, and the release and the void follow | `IntakeTest.aDismissedUnbookingLetsTheGoodsAndTheHoldGo` |
| Every authorization arrives 3.5 s late, with a time-out of 1 s. Each replay got stuck again | A key in doubt is closed before the next is used, and closing came first every time | Once keys have been closed, each replay doubles the call's time-out, up to eight times | `RetryBudgetTest.replaysOutwaitAProviderThatIsAlwaysLate` |
| A queued call's row can't be decoded. The scan threw outside any transaction, on each leader in turn | No way to go on without the request | The call is kept with only its key, and looked up. If it has executed it is adopted. Otherwise it is a dead letter, and the order can be cancelled | `UnreadableTaskTest` |

**Wrong guess.** For the late provider I first meant to wait longer before closing a key. That also slows the recovery from an ordinary outage in which calls hang, and the void at the budget's end closes the key anyway.

**Cost.** A replay into a provider that hangs can take up to eight time-outs longer to get stuck.

**A row that is all nonsense** named no order, so it was passed over and its order stayed pending. A queued call's key now ends with its order's, which costs about 20 bytes a row. Only a row that an earlier release queued can still be nameless.
Rows have checksums, so only a bug could write one.

## One service restored alone

With `--service-nodes`, all three replicas of one service go back in time. Its streams stop, and later orders stayed pending. I worked three designs for carrying on through on paper, and wrote none of them.

| Design | Why not |
|---|---|
| Let the sender's numbers jump at a cold start, so that its new events pass the subscriber's mark | The restored service's inbox is still stopped. If it is intake, its new orders would then be booked and never confirmed, which is worse than today |
| Also let the inbox step over the gap | New orders would finish, and the tester's script would pass. But the orders in the gap would hang unseen, and one whose payment row is an old `PARKED` would ship with no capture. A loud stop becomes a silent loss |
| Also have intake go through its unfinished orders and tell the restored step which phase each is in | It must wait for the step's own stale call, must not overtake a real replay, and has no payment token for orders that payment forgot. |

None of them helps if the restored service is intake, whose lost orders the steps would go on to book. So the shard refuses by name instead. A sender stores each subscriber's acknowledged mark, since a new leader named 0 as the
predecessor and so missed the gap. An idle stream between groups is probed once a second. The restored store then learns of its loss, stores that, and says so in its receipts. Intake answers new orders with 503, and `status` and the console give the cause.

**Test.** `BeyondARestoreTest.newOrdersAreRefusedWhileOneServiceAloneIsRestored`, for each service.

**Cost.** With `--service-nodes`, a probe and a receipt a second on each idle stream between groups. Three more stored or sent fields, and one in `/v1/cluster`.

**An attempt at carrying on.** I then built the third design, in about 150 lines. The restored step's inbox stepped over the gap, and its outbox leapt past its subscribers' marks. Intake went through its orders again and again, and asked each
step to look up and finish what the order waited for. A lost token made a dead letter. I restored each step alone, from two copies, in 42 of `RestoreTest`'s pairs of state and ending. Of these 252 runs 233 passed, and 19 left rows behind.

It failed on an order that was waiting in the copy and had got stuck since. The restored step makes its old call before anything can tell it that it is old. With the streams mended, that order was confirmed and charged with no operator,
for each of the three steps. Stopped streams at least keep it from being charged. A sound version would hold every step's calls after every cold start until intake has answered, and needs an index of open orders. It would still do nothing for
intake itself, so I did not keep it.

**Still open.** Orders that were open, or were accepted before the restored service had a leader again, stay pending until every node is restored (`openOrdersFinishAfterOneServiceAloneIsRestored` is expected to fail). No metric or alert names the cause.
