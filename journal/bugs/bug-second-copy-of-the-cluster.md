# A second copy of the cluster books what the first cancelled, or shuts it out (partly fixed)

**Found by** the simulation's twins (K14). [Judging a recovery](../judging-a-recovery.md) has the seed.

**How it showed.** A twin took payment's fence and cancelled an order there. The cluster still had the warehouse's fence, and booked the order. And a cluster that had lost both fences went on answering from its own data for as long as it had no call to make.

**Cause.** A group learnt that it had lost a fence only from a call to that very region.

**Fix.** `RegionFence` reads the region's fence, which changes nothing there, and closes the group if it finds a later one. It does so after 30 s without a call to that region. Before a booking or a capture it does so after 3 s without a call to the *other* provider.
Those calls wait for the answer for at most half a second, and not at all if the last look failed.

**Tests.** `BeyondARestoreTest.theClusterBooksNothingThatItsTwinHasCancelled` and `anIdleClusterThatItsTwinHasShutOutStopsDenyingTheTwinsOrders`. The second is `experiments/finds/old-folders/idle_copy_is_shut_out.py` (at commit 185d7e7a) on real processes.

**Cost.** An idle group makes one `GET /v1/fences` for each region every 30 s, which is 1.6 a second for 24 shards. A busy one makes none. Each booking and capture compares two times.

## What is left, and why

**A booking while payment can't be asked.** In run A payment goes down after it has authorized an order, and the order is booked. In run B a twin has first cancelled it at payment. The cluster and the warehouse see the same in both.
So either A's booking waits for payment, or B's cancellation waits for the warehouse. The twin can't tell itself from a cluster after a power cut, so the second brings back [K126](bug-cancellation-needs-both-providers.md).
The first is possible: it needs a *write* at payment before each booking, since a twin can come between any read and the booking. It would make every booking wait out payment's outages, and was not built.
The same gap is open for the 3 s after a call to payment, and with shipping on nodes of its own, which call only the warehouse. `theClusterBooksNothingThatItsTwinHasCancelledThoughPaymentIsDown` is expected to fail.

**A twin shuts out an idle cluster.** To the twin and the providers, a cluster that has been silent since the copy is one that has lost power, so the twin must get its fence.
I built a way back for the cluster: when a call is refused for a fence of the very next start, it draws a later one that replaces the twin's, which a region takes only if the twin has made no call there.
`aTwinDoesNotShutOutAClusterThatHasBeenIdleSinceTheCopy` then passed. But a twin can serve without any call, as while payment is down. The cluster then never closed, so no recovery raised its versions:
in `aRecoveryRaisesASettledOrdersVersionAboveWhatATwinHasShown` an order fell from version 10 to 4 for good. An idle twin and one that has served leave the same tables at the providers, so the cluster must close for both. The change was undone.

The other way is for a live cluster to write to the providers more often than a twin can start, which is every 3 s. That was not built. One key's free and priced orders were not looked at again.

**Second reading,** by a model that wrote none of it. I could not tell either pair of runs apart with today's messages. But neither argument shows that no fix exists: each names one, and declines its price.
The first covers only an outage of payment. For the 3 s after a call, and for shipping on its own nodes, payment could be asked. One key's free and priced orders have no proof at all.

**An attempt.** I had bookings and captures wait until the other provider had answered a look, however long that took. The expected failure of the booking then passed, as did `CostOfAnOutageTest` and `HoldExpiryTest`.
It was undone. By the code, an outage of payment would then stop every booking in every cluster, and one of the warehouse every capture, with no attempt shown and no order reading `stuck`. A twin could also still come between the look and the booking.
So a fix exists for this corner, and we decline its price. An id that the twin made is [mostly no longer denied](../gaps-in-a-history.md).
