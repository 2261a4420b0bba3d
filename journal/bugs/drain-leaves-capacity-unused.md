# A drain left over a tenth of a provider's spare capacity unused

**Found by** `OutagesTest.aFragileProviderIsKeptFullAndStanding`, which asked for over 90% on one seed, and got 86%. Release 0.6.0 used 89% on one seed of ten.

**How it showed.** The provider was full but for two or three dips of about six seconds. In the one that was traced, a node's captures stopped although it was authorizing 110 orders a second. It came to the end of its authorizations, and the captures took seconds to pick up.

**Cause.** The gate gives calls of one kind a rate of their own if the last 32 that were throttled are alike and some other call has been served. In a sale most calls are alike, so that happened by chance at a provider that was simply full.
The trace showed only that the captures' 429s no longer reached the shared rate. That a kind's rate took them is inferred from the code, and from what the fix did.

**Fix.** Unless the 429s began at an open gate, 32 calls of other kinds must have been served since one of them last met a 429. A full provider lets so many by once in a thousand times.

| Seeds 1 to 8 | Spare capacity used, % |
|---|---|
| Before | 91, 90, 90, 92, 91, 90, 98, 91 |
| After | 97, 99, 96, 97, 93, 96, 98, 96 |

**Test.** That test again asks for over 90% on each of its three seeds, where it had come to judge only the middle one. Seed 3 used 89.6% before the fix.

**Cost.** A limit on one item that begins while the provider is already full is found later, if few orders lack that item.

**What is left.** Shorter dips remain. They fit a node that ends its backlog while its peers have small shares, which then take a few seconds to grow.
