# Auditing the backlog limit

## The problem

Each shard holds its orders to an *allowance*: its share of the limit, plus what it has borrowed, less what it has lent. The allowances add up to the limit, which bounds the backlog only while every shard's orders fit into its allowance.
Two known bugs broke that, and each had a test that was expected to fail.

- [After a lower limit](bugs/bug-lowered-backlog-limit.md), a busy shard is in debt while idle ones have room. Release 0.5.0 had lenders remember debtors' questions for 350 ms, in memory. A new leader had heard none, and one debtor could keep only about 30 shards closed.
- [After a restore](bugs/bug-restore-makes-backlog-allowance.md), a lender can have forgotten a loan, and used it again until its borrower was recovered too.

The first had had four fixes. Each tried to keep the shop open while a shard is down, and each left a smaller corner.

## The rule

A shard stores the limit that it goes by. After a lower limit or a recovery, it takes no new order until one round over all shards has found none in debt. Debtors borrow as before.
The round needs no common moment: a shard that has stored the limit and is out of debt stays so, because it takes no order and makes no loan beyond its allowance.

After a recovery there is one step before that. The auditor reads all shards' books, and tells each what the other side of a loan remembers. Totals only rise, so the higher one is true, and such a repair is safe to send at any time and any number of times.
Closed shards answer and are repaired too, so a partial recovery does not keep the recovered shards waiting.

This replaced `OthersDebts`, the share in force with its hand-back, the message that no shard has anything, and each recovered shard's own check of its loans.

## Options

Only the last was built. The others were turned down by argument.

| Option | Why not |
|---|---|
| Store the others' debts, as lenders hear them | A lender that no debtor has reached yet still accepts, and a stored debt needs a rule for a debtor that is down |
| A recovered shard uses only the twentieth that it never lends | A lender gives that up to a debtor, so a restore after a lower limit would pass the limit again. It is also a second rule |
| Take a smaller share for the sign of a lower limit | Lowering 2,400 to 2,399 changes one share of 24, and the other 23 shards would not wait |
| Compare the limit with the stored one | A shard that is down through 100, 1,000 and 100 again sees no change, while another has filled 1,000 |
| Audit after every change | A raise is what an operator does in an outage, and it must not need every shard |
| Each shard runs its own round | The questions grow with the square of the shards. One round serves all the shards that a node leads |
| **Store the limit, the setting's revision, and the highest limit since the last audit** | A missed revision counts as any limit. A raise, or taking a lower limit back, needs no round |

A new leader's node may not have heard of the last change, so the stored limit wins if its revision is later. That would pin a shard for good to a setting that a directory on old folders has lost.
So such a node asks the directory, and resets the shard if the directory confirms the older setting.

While an audit is due, a new order waits for up to 2 s and then gets `unavailable`. That alone would have turned a drain of minutes into minutes without a decision. So each round also adds up the backlog, and while that is at the limit the answer is `backlog_full`.

## Beside 0.5.0

The audit's steps ride on the request that reads a shard's backlog, which a leader of 0.5.0 answers with its counts. Those show its debt. Such a leader does not wait for an audit, so the old corners last until every node is upgraded.
New leaders remove the stored share in force, from which an old one works out its debt anew.

## Runs

- The two tests that were expected to fail pass. Both failed on the commit before. The tests that demand 90% of a lowered limit before the first refusal pass unchanged, though shards no longer keep a twentieth through a lowering. We had expected those to need more work.
- A new test has 120 shards, and restarts each node during the drain. Its first version hung one busy shard for 10 s, also on the commit before. That was the simulation's log of 512 KiB, shared by 120 groups, and it passes with the real sizes.
- On three real nodes with six shards, payment down and 1,500 orders of one customer waiting, the limit was lowered from 6,000 to 600. All of 100 further orders got `backlog_full`, and so did 100 more with a node frozen. At a limit of 2,000 the backlog stopped at 1,997.
- With one node of this release beside two of 0.5.0, the same lowering was confirmed, and none of 138 further orders was accepted.

## Cost

An order reads one more cell, which its leader keeps decoded, and the row of totals that it writes is about 5 bytes shorter. There is no further call or commit.
A lower limit and a recovery hold new orders for a round or two. If a shard goes down in that time, the shards that wait take no order until it is back or the former limit is set again. So `settings` refuses to lower the limit while a shard is down.
While a backlog drains, each node asks every shard once in 100 ms plus 2 ms for each shard. That was not run with more than 120 shards.

## A very hot shard asks everybody

A shift of a millisecond in the founding made `aLoweredLimitHoldsIfASaleInASingleShardBeginsAtOnce` fail, with 2,127 orders answered before the first refusal, where 2,160 of 2,400 are promised.
The shard asked only its five usual lenders, which had to borrow in their turn. With the sale's start at six offsets from 0 to 330 ms, that gave 2,127 to 2,197 orders, and the backlog ended at 2,256.
A shard that holds more than four shares now asks every shard in turn, which gave 2,180 to 2,242 and a backlog of 2,285, the most that the kept parts allow.
At most a quarter of the shards can hold so much, so the loan books of a large fleet stay short in an even sale.
