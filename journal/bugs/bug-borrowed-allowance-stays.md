# While a shard was down, the others refused orders well before the backlog limit

**Found by** a model, among the causes of [bug 46](bug-46-limits-at-the-peak.md).

**How it showed.** One busy customer's shard borrowed most of the limit in an outage. Minutes after the backlog had gone, its nodes went down, and in the next outage the other shards refused orders
before 90% of their shares.

**Cause.** A lender borrowed back only while it was short, so it stopped at about four fifths of its share. The idle borrower kept the rest.

**Fix.** A shard goes on asking until it has all but a 64th of its share. Such a request only evens out what the two can spare, so allowance doesn't circle among shards that all lack a little.
Loans are made as before, and so still never add up to more than the limit.

**Test.** `BacklogLimitTest.aBorrowerThatIsDownLeavesTheOtherShardsTheirShares`.

**What can't be had.** A shard that goes down while it still needs its loans keeps them. The others can't know how many orders it took, and any that they took in its place could pass the limit.

**Cost.** While the allowance that a shard lacks is in use or out of reach, it asks another shard a few times a second.

## Why a dead shard's loans stay, in 0.5.0

The live shards can't tell a dead borrower from one that is cut off together with its customers. That one has its majority, so it must go on accepting orders up to its allowance. If the others took the same allowance back, the backlog would pass the limit.
Loans that expire would not help, since the borrower may fill its loan just before it falls silent. So the limit and the others' full shares can't both be kept, and the limit is.
