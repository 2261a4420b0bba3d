# An order whose timeout, pass or renewal waited for a provider said nothing

**Found by** a model tester (B29).

**How it showed.** Several retry budgets into an outage of payment, a pre-order whose wait had timed out read `pending`, `attempt: 1` and no reason. So did an order whose hold was due for renewal.

**Cause.** Each begins with a note, which is a follow-up. Follow-ups have no budget and report no delay, and the order did not count as moving.

**Fix.** After a second the other provider is asked for the note too, so the order goes on and meets the outage like any other. An order that is still held up counts its attempts on a timer, and a challenge is given up with the budget. See [one activity](../one-activity.md).

**Tests.** `HeldUpWaitsTest`.

**Cost.** A note that takes over a second costs a second call. Each pass writes and deletes one more row. It needs cluster version 7. A restore now also parks a waiting order whose note was under way in the backup.

**What was left** is in [a later entry](held-up-wait-never-reads-stuck.md).
