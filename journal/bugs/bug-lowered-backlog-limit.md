# After the backlog limit was lowered, an empty shop answered `backlog_full`

**Found by** a model tester of the core, by reading. It was then reproduced in the simulation.

**How it showed.** One busy customer's shard borrowed in an outage, and the backlog drained. The nodes were restarted with a hundredth of the limit, and the first order was refused.

**Cause.** Loans are counted in orders, and a lender stops asking for its own back once it lacks a 64th of its share. That can be more than the whole of the new share.

**Fix.** A shard always takes orders up to a twentieth of its share, which it never lends anyway. That lasts it until it has borrowed back.

**Test.** `BacklogLimitTest.bothBoundsHoldOnceTheLimitIsLoweredAfterAnOutage`.

**Cost.** A cluster whose backlog is already past the lowered limit can take up to a twentieth of that limit more.

## That fix let the backlog pass a lowered limit

A model tester saw that a backlog just under the limit can pass it too. With 2,397 orders waiting, nearly all in one shard, and the limit lowered to 2,400, the backlog rose to 2,530.

A shard with no orders can't tell from its own rows whether the others are empty or hold the whole new limit. Refusing is the bug above, and accepting is this one. It was left open at first, since a shard that had to hear
from every other before it took an order would let one that is down close the shop.

**Fix.** Nobody has to know, if allowance is only ever given up by the shard that has it. Each shard stores its share in force. When the limit is lowered, that falls only as far as the shard's orders and its kept twentieth allow.
It borrows the rest, and hands back each loan as it arrives. The limit that is shown is the sum of those shares, so it is true at every moment, and a shard that is down only keeps it higher.

| Option | Result for the case above |
|---|---|
| Hand back only what ordinary loans bring | 23 idle shards keep 5 orders each, so the limit in force stays near 2,515 until the outage ends (worked out, not run) |
| Let the lenders give up their twentieth too | A shard has only 5 lenders, so 18 still keep theirs (worked out, not run) |
| **A shard that owes asks every other, and may take the twentieth of one that has nothing else** | The backlog stops at 2,400 |

Taking the twentieth at the first question would empty some shards while others still had plenty, so it goes only in a second round.

**Tests.** `BacklogLimitTest.aBacklogThatIsJustUnderALoweredLimitDoesNotPassIt` and `aLimitThatIsLoweredUnderTheBacklogTakesNoOrderAndShowsWhatIsStillInForce`. The simulation's judge had held every refusal against the limit that a run began with,
and so flagged the first right one. It now goes by the limit that is set.

**Cost.** One more field in a row that every order writes. While a shard owes, it asks one other several times a second. Orders that come in the seconds before the allowance is back can still pass the new limit, but not the one that is shown.

**On real processes**, with 8 shards, payment down, 790 orders of one customer waiting and the limit lowered to 800 by a rolling restart: release 0.3.0 took 40 more orders, and this takes 10.

## The change was confirmed before it held

`settings` answered as soon as the directory had the new limit, while idle shards still had allowance (K46). It now answers only once every shard has heard of the limit, and either their shares in force add up to no more or none has room.
After 5 s it answers 503, and the request can be repeated. Having each shard hold its orders until then would have let one that is down close the shop.

**Test.** `BacklogLimitTest.aLimitThatIsLoweredToTheBacklogHoldsAtOnce`. On real processes, in `experiments/finds/refusals/lowered_limit.py` (at commit 185d7e7a), release 0.4.0 accepted 83 of 300 orders after the answer, and this accepts none.

**Cost.** While a shard is down, a lower or unchanged limit is stored but not confirmed. The same can happen while a backlog that is past the new limit drains.

## That fix never confirmed some limits, and claimed too much for others

A model tester lowered the limit from 12,000 to 2,400 on real processes, with 12 shards and 6,000 orders waiting, and then sent 600 more.

| The backlog | Release 0.4.0 | That fix | Now |
|---|---|---|---|
| Is one customer's, and payment is down | Confirmed, and 90 accepted | `settings` fails after 20 s with every node up, and 110 are accepted | Confirmed, and none accepted |
| Is even, and drains | Confirmed, and 57 accepted | Confirmed, and 56 accepted | Confirmed, and 22 accepted |

**Causes.** A shard that had lent more than its new share kept its twentieth for the whole outage, so it always had room. And a shard that drained gave its room to new orders before its next upkeep could hand it back.

**Fix.** A shard that owes, and has asked every other in vain, gives up its twentieth too. One that is down gives no answer, so it still can't close the shop. Room that is about to be handed back takes no orders.

**Tests.** `BacklogLimitTest.aLimitFarUnderOneCustomersBacklogIsConfirmedAndHolds` and `noOrderIsAcceptedWhileAnEvenBacklogDrainsTowardsALowerLimit`, and `experiments/finds/late-tries/limit_in_an_outage.py` (at commit 185d7e7a).

### Uneven drains

We expected that to end all acceptances during a drain, and it did not. A shard that owes nothing gains room as its orders settle, and new orders can take that before a shard that owes asks for it. The backlog stays within the limit in force, which only falls, but it gets there later.
To stop that, a shard must know of the others' debts, and forget them in time if a debtor goes down. Each question of a debtor already names its debt, so the lender's leader only has to remember it (`OthersDebts`).

| A lender takes no order for 350 ms after | Result in the simulation, with 24 shards and a new limit of 2,400 |
|---|---|
| Any question that it can't satisfy | No order gets into a drain. But an empty shop refuses after 66 and after 283 orders, since old loans take a few rounds to come back |
| **The same debtor's fourth such question** | No order gets into a drain, and the empty shop takes over 90% of its limit |

**Test.** `noOrderIsAcceptedWhileAnUnevenBacklogDrainsTowardsALowerLimit` was an expected failure. On real processes, `limit_in_an_outage.py --draining` had 3 of 600 orders accepted before, and none now, in one run each.

**Cost.** The shop opens up to 350 ms after the last debt is paid. Nothing is stored, so a new leader needs four rounds to learn of a debt. A lone debtor asks 80 shards a second, so by the code it keeps only about 30 closed all the time. One simulation with 72 shards, and 70% of the backlog in one, still accepted no order. With each node restarted in turn, 2 of 1,080 orders were accepted in two seeds of four, so `noOrderIsAcceptedIfLeadersChangeWhileABacklogDrainsTowardsALowerLimit` is expected to fail.

**In 0.6.0** what was left here is [fixed by another design](../auditing-the-backlog-limit.md).
