# One event that the topic refused held up its shard's feed

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The topic had `max.message.bytes=16384`, and one order had 100 lines with long names. None of that shard's later events was sent.

**Cause.** A shard's events were deleted up to one number, so `Feed` repeated a page until all of it was acknowledged.

**Fix.** The sink tells a refusal of the event itself from any other failure. The leader reports such events with the page, and the shard moves them, and their orders' later events, to
rows by order (`SetAside`). Those are offered again every 5 s, and count in the backlog and its lag.

Sending the event without its lines would have broken the promise that a repeat has the same bytes. Setting aside whatever fails would have rewritten the whole backlog in every outage.

**Tests.** `FeedTest.anEventThatIsAlwaysRefusedHoldsUpNoOtherOrder`, and `FeedIT` with a real broker.

**Cost.** While any event is set aside, one more read of a row for each event that is sent. Those that were set aside leave at about 1,000 a second and shard.
