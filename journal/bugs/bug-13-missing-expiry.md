# Bug 13, in part: a hold without `expires_at` never ended

**Found by** an independent model tester who wrote an adapter from the manual.

**How it showed.** With the field misspelt or null, orders were booked after their hold's end and shipped unpaid. With a time in another format they waited, and nothing named the field.

**Cause.** The reader skipped a missing field, and the rules read 0 as "never".

**Fix.** An `authorized` with no readable time is in doubt, also in a look-up. The error names the field, and is logged once. Other results need no time.
I chose this over parking each order at once, since then a bad release of an adapter is an outage that ends by itself, and only probes make holds.

**Test.** `HttpProviderTest.aHoldWithNoReadableEndIsNotTakenAndTheFieldIsNamed`. Two of our own tests had fake providers that left the field out.

**Cost.** None for an adapter that follows the manual.
