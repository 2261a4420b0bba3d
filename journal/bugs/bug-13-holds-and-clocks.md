# Holds were judged by the node's own clock

**Found by** a model that read the simulation's excuses, and shown on real processes by an independent model tester.

**How it showed.** A node two minutes behind booked and confirmed on expired holds, and those orders shipped unpaid. One an hour ahead parked good orders, again after each replay. A booking that was sent in time
and took ten seconds executed after a short hold's end.

**Cause.** `expires_at` is a time by the provider's clock, and was compared with the node's time of day. Nothing told the warehouse when a call stops being wanted.

**Fix.** `ProviderClock` takes the `Date` of payment's answers and counts on by steady time. Every comparison with an expiry uses it. A node with no calls for payment probes it twice a minute. A `reserve` or `book`
carries the hold's end as `Execute-Before`, a header, so that an adapter which checks its bodies strictly still takes the call.

**Wrong guesses.**

- Counting on the store's elapsed time, as budgets do. That clock stops while a shard has no leader, which makes a hold look younger than it is. And a hold's life can't be had from `expires_at` without a second reading of the same clock.
- A margin longer than `--call-timeout`. No order with an 8 s hold could confirm, and a request can be later than any time-out. Only the side that executes a call can refuse it in time.

**Tests.** Three in `HoldExpiryTest`, and `ProviderClockTest`. Seeds now have short holds together with stepped clocks, and the excuses for a late booking and for blaming a good hold are gone.

**Cost.** One header on two calls, and two probes a minute from an idle node.

## A warehouse that ignores the header

It could still execute a call that was later than the margin, since a key was closed only after the time-out and a back-off, and only if the gate let the look-up out.

**Fix.** `LateCalls` closes the key of a call that is open or in doubt 1.5 s after its deadline, which is at least 1.5 s before the hold's end. It doesn't ask the gate, and ignores the answer.

**Test.** `HoldExpiryTest.aSlowBookingDoesNotExecuteLateAtAWarehouseThatIgnoresItsDeadline`. On real processes, with holds of 9 s and a proxy that dropped the header and held each booking for 9.7 s, 12 of 12 were booked before and none after.

**Cost.** At most one look-up for each call that leaves within five minutes of its deadline and gets no clear answer. A slow call is closed although its margin may have had room for it.

**What can't be had.** If that look-up doesn't get through either, the warehouse has the call and nothing else, exactly as when the call is in time, so it must book. Only sending no booking would prevent that, or a capture before it, which
would charge stuck orders. `aSlowBookingDoesNotExecuteLateAtAWarehouseThatIgnoresItsDeadlineAndRefusesLookUps` is expected to fail. The look-up is also sent only once, by the process that sent the call, and for at most 16 MiB of orders at a time. Other keys are closed by their next attempt.

## Regions, and a node that has not heard payment

Two gaps were [left open](bug-proxy-sets-the-clock.md): one time stood for all regions, and a node that started while payment was silent went by its own clock.

**Fix.** Each order's time is that of its region (`PaymentClocks`). Until that region has answered, a call with a deadline counts as one that needs a look-up. The look-up's answer brings the time, and its budget, its back-off
and its blame of payment were there already. News of a booking waits in the same way. What is only shown, a version after a cold start and the end of `held`, goes by the warehouse's `Date` meanwhile.

**Wrong guess.** Sending the call unjudged, and leaving it to `Execute-Before`. That loses the margin, and everything at a warehouse that ignores the header.

**Tests.** `UncheckedClockTest`, `ProviderClockTest`, and `AcrossRestoresTest.norDoesItWhilePaymentIsSilent`.

**Cost.** A node that starts in a whole outage of payment reserves and books nothing until it ends, and its orders can get stuck. Each node probes every region and not one in turn, and the warehouse once at its start.

**What the fix broke.** An independent model tester of this change found that a call which was given up while it waited for the time counted as one from before a cold start. After one node's restart its order read 503 and could not be cancelled. Only a step that
is behind now says so (`UncheckedClockTest.aCallThatWaitedOnlyForTheTimeCastsNoDoubtOnItsOrder`). And a booking that had waited five minutes for the time was parked. It is now judged by the estimate (`aBookingThatWaitsForTheTimeNeedsNoOperator`).

**A lead that did not hold.** A `Date` that is an hour behind `expires_at` gets nothing booked on an ended hold, since the warehouse refuses by `Execute-Before` (`UncheckedClockTest`). The margin is lost.

**A lead that is not reproduced.** A tester once saw `held` 2 to 5 s past a hold's end. By the code, a simulator that has stalled dates its first answers from before the stall, and a node follows that `Date` back until the next answer.

## A node that has heard neither provider

It went by its own clock. One that was behind showed `held` for a hold that had ended. One that was wrong either way gave a version that another start on the same copy could not follow.

**Fix.** Such a node claims nothing that needs the time. A hold that can expire reads `unknown`, and `held` again once a provider has answered. After a cold start an order's version owes its leap, also through the changes that its
failing attempts make, and the order answers 503 until it can take it. Any answer of the warehouse now sets its clock, and not only that to a probe.

**Wrong guess.** I had argued that this can't be had, since two starts on one copy differ only in their clocks. That shows only that no version can be given, and a 503 needs none.

**Tests.** `UncheckedClockTest.aNodeThatHasHeardNoProviderClaimsNoHold` and `AcrossRestoresTest.norWhileBothProvidersAre`. The seeds' excuse for a version that falls with a stepped clock is gone.

**What the fix broke.** An independent model tester found that the feed gave an event of that time a version by the node's own clock, which the order never reached. It now gives the stored version, which is below the leap (`FeedTest.noEventHasAVersionByTheClock…`).

**Cost.** After a restart of all nodes with both providers down, older unfinished orders and their customers' lists answer 503, where those that were moving showed the copy. New orders can be read by their ids. An order that
finishes in that time is not archived until it has been read once. Two more flags in an order's row.

## A delay behind the adapter (K15)

**Cause.** The adapter read its clock only before it passed a booking on.

**Fix.** `KeyProtocol` reads it again when the warehouse has answered. If the hold has ended by then, it calls the booking off and answers `blocked`. No node has heard of that booking, so the order is parked like any other whose hold has ended.
The contract now asks the same of other adapters. A late reservation ships nothing, and is kept.

**Test.** `WarehouseBackendTest.aBookingThatIsMadeAfterItsHoldsEndIsTakenBack`. The project has no program that runs a warehouse's adapter, so this was not shown on real processes.

**Cost.** A booking that was made just in time, and answered late, is taken back too.

**A lost answer.** The adapter stores a booking's deadline with its plan. A look-up that finds the booking asks the warehouse when it was made, and calls a late one off (`aBookingWhoseAnswerWasLostStandsOnlyIfItWasMadeInTime`).
Calling off every booking that is found late would need no such time. But after a long outage nearly all of those were made in time, and their parcels may have left.

**What is left.** A warehouse that tells no time keeps such a booking. And the nodes can't stand in for an adapter that ignores the header and answers no look-up.
Besides a look-up, only an `unbook` closes a booking's key. A node that has had no answer can't tell a booking that is still to come from one that was made in time, so it would send the `unbook` in both cases.
In the second, the order must then be booked again or never ship, and each breaks a promise. `RenewalTest` demands that such a booking is kept, with the origin `BOOKED_IN_DOUBT`. 
It was then tried, in its simplest form: a node sent the `unbook` when its closing look-up at the deadline failed, and told the step nothing. The expected failure passed, and 33 of `RenewalTest`'s 255 cases failed, with breaches of "all or nothing" and of the safe sequence.
A step that was told would still have to book twice or cancel unasked, so the change was undone. Renewing the hold beforehand does not help, since the card can be declined, and an `unbook` afterwards comes when the booking has been made.
