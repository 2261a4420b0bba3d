# One customer's crowd got others' orders refused (B61, the rest)

**Found by** a model tester, on 0.7.0.

**How it showed.** While 18,000 callers repeated one large order, 4 of 78 orders of other customers got 503.

**Cause.** The leader shed only the crowd's requests. But a node that hears of a shed request then [holds back all of that kind](../request-queue.md#the-rule) for that shard, whoever they are for, and the crowd used up what it still let through.

**A wrong guess.** Repeats count as orders taken, so I first had them give their room back to `Admission` (`experiments/brakes/repeats-give-back.patch`). Orders were still refused, 1 of 90 and 3 of 112. A log of each refusal then named the `Throttle` for all four in two runs.

**Fix.** A small request for a bucket that the leader has not shed may overdraw the throttle's credit by 200. Answers pay that back before the crowd gets any more, so the leader's load is bounded as before.

**Test.** `RequestCrowdTest.aNodeThatRefusesOneCustomersCrowdStillForwardsForTheOthers`.

**Afterwards,** `repeats_of_a_grown_order.py` in `experiments/finds/0.7.0/copies` passed in three runs of three, with 260 orders of others. Without the fix it had failed in six of six.

**Cost.** A leader may get 200 more requests of a kind from each node as a crowd begins, and a throttle that has been on keeps up to 16 kB. Wide crowds were not timed again.
