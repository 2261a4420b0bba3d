# After a jump, the feed gave two events of an order the same number

**Found by** an independent model tester of the clients and the feed, on real processes with a Kafka broker: 56 and 3 of 1,500 orders in two runs.

**How it showed.** The topic was replaced during a restart, so open orders' `ordersequence` jumped. It was replaced again while they finished. `order.confirmed` and `payment.captured` then had one number, and a consumer skipped the second.

**Cause.** A read-back notes what the topic has of an order, which need not include its last events. The order's own count is therefore a floor for the next number. But a fresh note counted from 0 and not from the jump, so that floor was far too low.

**Fix.** `ToldEvents` adds the jump to the floor unless the note's shift has it already. Nothing stored changes. The tester's script then lost no event in two runs.

**Test.** `FeedTest.afterAJumpAnotherReadBackUsesNoNumberTwice`, in which a second restart and a late repeat do the same.

**Cost.** None.
