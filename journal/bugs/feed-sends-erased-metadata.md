# B23: the feed sent erased metadata

**Found by** two model testers.

**How it showed.** A receiver was down while a customer was erased. It came back over three minutes after the 202, with `erase-within=1m`, and got that customer's `metadata` and `private_metadata`. The nodes' files were clean by then.

**Cause.** A shard's lane kept a failed page in memory, and sent it again for as long as the outage lasted. The erasure's sweep reaches only stored events.

**Fix.** Each try reads its page anew, and leaves out the events that an earlier try got acknowledged. While a sweep is under way, the read itself takes out what is erased, so the answer does not depend on how far the sweep has come.
A try that is under way at the erasure can still arrive. That lasts at most 30 s for a webhook, and by default two minutes for Kafka.

**Tests.** `ErasureTest.aTryOfTheFeedAfterTheErasureLacksTheMetadata`. D14 of the outside check said only that an event may lack erased metadata, and now demands it.

**Cost.** In an outage of the receiver, each shard reads up to 256 KiB at each try, which is about once a second at most.

**A later case.** A model tester found that one try could last much longer, while a slow receiver took a page in many small batches. Erased metadata went out 65 s after the 202. A webhook's try now hands the rest of its page back at its first success after 3 s, and that is read anew. The test is `WebhookSinkTest.theRestOfAPageThatGoesSlowlyIsHandedBackAtOnce`.
