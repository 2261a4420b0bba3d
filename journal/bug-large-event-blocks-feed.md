# One event that the topic refuses holds up its shard's feed

**Found by** an independent model tester of the clients and connectors. It is open.

**How it showed.** The topic had `max.message.bytes=16384`, and one order had 100 lines with long names. None of that shard's later events was sent. Kafka's default of 1 MB is safe,
nothing is lost, and raising the topic's limit mends it.

**Cause.** A shard's events are deleted up to one number, so `Feed` repeats a page until all of it is acknowledged.

**Fix.** None yet. It needs a table for the events of orders that are set aside, so that the rest can go on. Sending the event without its lines would break the promise
that a repeat has the same bytes.

**Test.** `FeedTest.anEventThatIsAlwaysRefusedHoldsUpNoOtherOrder` is expected to fail.
