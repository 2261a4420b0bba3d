# Each 429 to a confirmation made the order's next try longer

**Found by** a model tester, in [the fix of long lists](bug-restored-adapter-charges-twice.md#long-lists-and-voids).

**How it showed.** Under Stripe's rate limit, an order's fifth try made seven requests, where its first made three. Any of them could get the next 429.

**Cause.** A throttled confirmation leaves an intent that holds nothing. The search for lost holds had stopped looking at the status in the list, and read each of the order's intents by its id.

**Fix.** An intent that this very reading of the list shows to hold nothing is passed over. One that is only in the stored copy of a long list is still read, since the copy has no status.

**Tests.** `LastGuardTest.theIntentsThatThrottledConfirmationsLeaveAreNotRead`. On real processes, `holds-and-claims/throttled_confirmations.py`.
