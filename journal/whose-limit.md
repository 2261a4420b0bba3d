# Whose limit a 429 is

A provider may limit all its calls together, or one operation apart. A 429 does not say which. [The gate](gate.md) took it for the first, so [throttled refunds stopped every order](bugs/bug-throttled-refunds-stop-orders.md).

## The rule

The gate does not try to tell. The operations that meet 429s share one rate, and each other operation has its own. Under a shared limit every busy operation soon meets a 429, and the gate works as before.
Under a limit of one operation, the others never join it. An operation leaves again once its run of answers would have had a chance of under 2% at the shared rate's part of 429s.

One rate for each operation would have been simpler. We did not build it, since captures would lose their priority under a shared limit, and a large fleet's smallest rates would add up.

## What failed

All figures are from the gate's test model.

| Try | Result |
|---|---|
| An operation that returns from an outage joins the shared rate, and leaves after 16 answers | With voids limited to 5 a second, authorizations waited 55 s for those answers. With all voids throttled they had not left after 60 s |
| The same, but it leaves by the chance of its run | Orders still waited after 30 s in one case, and 12 nodes collapsed a provider that takes 100 calls a second |
| Each operation starts slowly by itself | The backlog of orders was gone within 5 s. But 500 nodes offered a provider of 1,000 a second 1.8 times that, where the test allows 1.6, since each operation on each node had to meet a 429 of its own |
| The same, with half the starting rate for each | 1.67 times. A lower start only moves the peak |
| **Each starts by itself, unless a node's share is under 6 calls a second** | Built. The large fleet offers what it did before, second by second |
| An operation that has met no 429 is not paced at all | Its backlog hit a provider that was known to be full. In `RestartTest` 20.1% of all calls were throttled, where the test allows 20%. While another operation is throttled, a rate is now at most four times its last second's traffic |
| Turns counted as fractions | Replaced by whole numbers, on the guess that rounding gave authorizations only an eighth of a shared limit. The guess was wrong: they share their quarter with the second tries of throttled follow-ups |

Starting apart raised the peak that 3 to 24 nodes offer a returning provider by about 5%. Of 80 such runs, 4 collapsed the provider, against 8 with the old gate.
Nearly all of those had 6 nodes and a provider that takes 30 calls a second, which is less than the gates' first rate. That is open.

## Strays

A model tester broke the first fix. Beside 600 throttled refunds, 2% of the other calls got a 429 at random. Each such stray tied its operation to the refunds' rate, and 1,348 of 1,600 orders were left pending.

| Try | Result |
|---|---|
| An operation joins only if it loses half as much as the worst, counted over 30 calls | Ten cases of `CapacityTest` failed. 429s come in bursts, so under one shared limit the parts differ widely for a moment |
| The same, counted over three seconds | A provider that counts by the calendar second was only 71% used |
| **An operation has a limit of its own once it has lost over a quarter of its calls for 3 s.** The 429s of an operation that loses under a fifth as much then lower no rate | Built. The longest wait of an authorization at 40 orders a second fell from 45 s to 0.6 s |
| The same, but those 429s lower the operation's own rate | A rate that had just branched off had no traffic to go by, and fell to almost nothing |

## What is left

In a fleet of over 50 nodes all operations share the rate after an outage, until each has shown that it is spared, and strays are not told apart.
