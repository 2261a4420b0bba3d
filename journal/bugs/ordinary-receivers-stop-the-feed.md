# B72, and a part of B76: ordinary receivers stopped a shard's feed for good

**Found by** model testers, after public reports of other products.

| How it showed | Cause | Fix |
|---|---|---|
| A receiver that needed 70 ms for each event was sent the same 512 events for good, and each try timed out | A batch was halved only on 413 and 422 | A time-out, a broken connection or a 5xx halves the most events in a batch, and each success adds an eighth |
| A 204 with `Transfer-Encoding` or `Content-Length` counted as no answer | The JDK's client gives no status if the rest of the exchange fails | The status stands, and the connection is dropped |
| A name whose first address was down never reached its second | The JDK's client tries only the first | Every address is tried |
| A `Retry-After` that is a date was ignored | Only digits were read | A date counts from the answer's own `Date` |

The last three are one class, `Poster`, on Apache's HttpClient, which the nodes already had for buckets. The spans use it too.

Doubling the size after each success was the first idea. By arithmetic, that slow receiver would then spend 30 s of every 48 on a batch that fails. With an eighth, about one batch in seven fails, and 45 successes take the size from 1 back to 512.

**Tests.** `WebhookSinkTest.aBatchThatFailsForItsSizeGetsSmallerAndNoEventIsSetAside`, `aStatusCountsWhateverFollowsIt` and `aRetryAfterMayBeADate`. The second address has no Java test, since a test can't give a name two addresses without changing its whole JVM. The tester's `receiver_has_two_addresses.py` shows it.

**Cost.** After an outage, a receiver gets a few dozen small batches before it gets full ones. I did not time the feed again.

**What is left.** A joining node and the commands still use the JDK's client, and so try only the first address of a node's name.

**What the fix broke.** A model tester found two things. The size was one for the whole node, so a receiver that failed on one shard's event held the other shards to 17 events a second, where 0.6.0 sent 247. Each shard now has its own size (`oneShardsFailuresLeaveAnothersBatchesWhole`).
And Apache's client threw on a repeated `Content-Length` or on `Transfer-Encoding: identity`, before it gave the status. Such an answer now counts as having no body, and both are cases of `aStatusCountsWhateverFollowsIt`.
