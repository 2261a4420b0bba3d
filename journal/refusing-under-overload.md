# Refusing orders under overload

These refusals were built in commit 9c1f63b3, and [then undone](#why-it-was-undone).

## The problem

A node [sheds](overload.md) an order before it reads it, so `overloaded` can't say whether an earlier try made one. Every order that an overloaded or cold cluster did not take therefore ended undecided (K49, K50).
A refusal that is true needs the key looked up, and [made to stand](refusals-that-stand.md) against late tries. We estimate that at up to half the cost of an order.

## Options

| Option | Verdict |
|---|---|
| Call `overloaded` a refusal if every try of a call got it | Not built. An earlier call with the same key may have made the order |
| Refuse every order that is shed | Not built. A short spell would refuse orders that a resend gets through, and every retry without a token would meet `stale_token` |
| Answer `backlog_full` | Not built. It would be untrue |
| **Refuse only a try whose caller says that it is the last** | Built, and undone. Older callers send no `Last-Try`, and so never meet the new code `too_busy`. An older leader ignores the field |

The Java client sends that try at once when it would otherwise give up on `overloaded`. The leader finds the key's order if it has one. A shard that may be an old copy refuses nothing this way, since that would deny an order.

## How many refusals

Three nodes shared one core, and were offered 11,000 orders a second for 25 s. Then each had its core back, and all were killed at 6,250 a second (`bench/sick-node/run.py crowded:25:20 blackout:50:5`).
Each row is one run. `verify` passed in the two with refusals.

| Refusals for each order taken | Shared core: settled a second | Undecided | After the kill: undecided | Orders were left undecided for | And turned away for |
|---|---|---|---|---|---|
| None, as before | 5,559 | 97,892 | 149,082 | 33 s | 33 s |
| Three | 2,944 | 51,256 | 120,934 | 35 s | 41 s |
| One, on a machine that was a third slower by then | 3,101 | 116,717 | 157,169 | 41 s | 45 s |

So refusals took much from orders. Last tries also counted as returning shoppers, and went ahead of newcomers, who were then all turned away and came back too. They no longer do.
With that change and one refusal for each order, `experiments/finds/load/cost_of_refusals.sh` (at commit 185d7e7a) offered 9,000 a second to one cluster on a shared core, with the old client and the new in turn:

| Of 225,000 orders, in two runs each | Accepted | Refused | Undecided |
|---|---|---|---|
| Without last tries | 159,586; 145,566 | 0 | 65,414; 79,434 |
| **With them** | 165,547; 136,840 | 17,875; 44,867 | 41,578; 43,293 |

With either client the rate swung between about 1,000 and 10,000 a second.

Milder overload is nearly all decided. These are the first 30 s of a sale on newly started nodes with 60% of a core each, before that last change:

| Build | Refused | Undecided |
|---|---|---|
| Before, in two runs | 0 | 5,300; 1,800 |
| Three refusals for each order | 9,600 | 0 |
| One | 18,800 | 1,000 |

## Cost

**Cold nodes accepted fewer orders, and needed up to 12 s longer to take them all.** We suspect that the first refusal throws compiled code away, and did not profile it. A rehearsal that includes refusals is untried.
After a refusal, other orders of that shard can meet `stale_token`, and cost one more request. An order that is taken pays for one more look at its headers.

## Why it was undone

A model tester killed all nodes at 6,250 orders a second, with and without that commit in turn. [The report](../experiments/finds/last-tries/REPORT.md) has each run.
It accepted fewer orders in two pairs of three. The median run left 120,000 unaccepted with it and 95,000 without, and about as many undecided.
The machine was shared, and the worst run of all was one without it, so this is no proof. But it agrees with the runs above, and shows no gain in the restart that the commit was meant to help.

Refusing nothing in a node's first minute was not tried. It would not help a sale that starts later on code that is still cold, where the table above shows the same loss.
Whoever tries again should keep that design, whose answers held through every fault, and first profile a cold node.

## What is left

- An overloaded node decides nothing about the orders that it turns away (`CrowdTest.aCrowdThatAllComesBackGetsDecisions`).
- Nobody can decide an order while all of its shard's nodes are down, which was about 13 s of each run above. Cold nodes then answer too slowly for another 15 s. **So K49 is not mended.**
