# Steady admission, and orders that were not placed

## The problem

A model tester offered three one-core nodes 1.5 to 4 times what they could take. Goodput swung between 3,500 and 17,000 orders a second, reads took up to 2.9 s, and up to 84% of the orders were left undecided.
None of those 1.4 million orders existed. The nodes knew that, and did not say it.

## Why the rate swung

An order costs about a third of its CPU at once, and the rest over four seconds, through its calls and reads. The [old rule](overload.md) multiplied the last second's rate by the loop's headroom.
While the deferred work of a surge kept the loop late, the rate fell each second by a factor of what it had already fallen to. Its reserve of three seconds' orders also let a surge queue seconds of work before any was shed.

## The rule

`Admission` keeps two things apart.

- **A limit** follows *what fits*: the rate whose cost the loop is now bearing, divided by its busy share. That rate is 40% the last half second's and 60% the last two seconds'. The limit rises within half a second, and falls within two.
- **A brake** goes by how long input may have waited, from 60 to 200 ms under heavy overload, and [later otherwise](#a-longer-queue-while-few-are-refused). It has no memory, so a stall costs only its own length.

Before a spell, a loop that lags goes on at its *former* rate for up to 3 s, plus a fixed reserve, which was 2,400 orders and is now 6,000. A stall therefore sheds nobody, and a surge is stopped once that is spent.

| Option | Result |
|---|---|
| A limit that goes by delay, as CoDel does | The tester saw it fall to its floor under stolen CPU: 1,100 to 1,300 orders a second against 4,100 |
| A limit that creeps toward a loop that is 92% busy | The tester's prototype gained 20%. It shed in a hiccup, took 70% of the model's capacity, and failed five of the seven tests in `AdmissionTest` |
| This rule, with the 3 s of patience for any lag | On a real node that was offered 10% too much, the queue crept up to 950 ms before the first shed. A loop that was over 90% busy before it lagged now gets only the reserve |
| **This rule** | It passes those seven tests unchanged. `SteadyAdmissionTest` adds a model with deferred cost. |

## A loop that never sleeps may keep up

That rule was steady, and took far too little. On three nodes with half a core each it accepted 8,100 of 14,000 orders a second, where release 0.5.0 accepted 10,300 on a busy host and all on a quiet one.
On twelve machines it turned orders away while the loop had 45% of its core.

The brake went by how long the loop had not slept, as a bound on how long input had waited. But a fuller loop has longer ticks, and each order costs less in a larger batch. So a loop can stay awake for minutes with no queue at all, and that is where it carries most.
The models have no such gain, so their tests passed.

The poller now reports since when its oldest socket has been waiting to be read, and the brake goes by that. While the loop stays awake and keeps up, the limit grows as if it were 85% busy.
Letting it grow whenever the loop did not lag made it swing against the brake in `SteadyAdmissionTest`.

## A longer queue while few are refused

The nodes still accepted less than release 0.5.0 near their capacity. We guessed that the brake shed too early, and that its short queue made small batches. **For a steady overload that guess was wrong.**
Four clusters of three nodes ran side by side, on half cores, with switches (`experiments/brakes/switches.patch`) for each variant and without `verify`. Each cell has two runs, and only variants in the same group shared their rounds.
All but the first two have a reserve of 6,000 orders, which by itself is worth up to 900 a second in the first column.

| Variant | Accepted a second, of 11,000 | Of 14,000 | In doubt, also at 26,000 |
|---|---|---|---|
| Release 0.5.0 | 10,478; 10,447 | 8,841; 10,055 | 253,953; 246,328 |
| A brake from 60 to 200 ms | 8,537; 9,278 | 7,631; 8,448 | 0; 0 |
| The rule of 0.5.0 in the new build | 8,695; 8,915 | 7,430; 7,769 | 0; 0 |
| A brake from 150 to 500 ms | 8,548; 10,041 | 6,577; 8,641 | 0; 0 |
| **The second group** | | | |
| That, with the optimizing compiler at its usual priority | 10,109; 9,214 | 8,622; 8,461 | 0; 0 |
| That brake, without the cache's profiles | 10,758; 9,706 | 9,246; 8,046 | 35,214; 0 |
| A brake from 300 to 900 ms | 10,238; 9,506 | 9,435; 8,502 | 33,878; 0 |
| That, but shortening to the first as refusals rise | 10,482; 10,152 | 8,202; 8,506 | 9,820; 0 |

The old rule does no better in the new build, so the gap is [what an order costs](cost-of-the-additions.md). A late brake also leaves orders in doubt. On one node, reads then took up to 19 s while little was shed, so much of a long queue stands where the poller can't see it. We did not find where.

**The guess was right for stalls.** Once a spell had begun, each stall of over 60 ms refused somebody, and so prolonged it. One node stood still for 35% of the time, in spells of about 40 ms. Each row is one run on a shared machine.

| Variant | Not placed in 12 s at 5,500 a second, and the median second's p99 | At 7,000 |
|---|---|---|
| A brake from 60 to 200 ms | 825, and 4,388 ms | 2,686, and 9,667 ms |
| From 150 to 500 ms, shortening to that as refusals rise | 0, and 306 ms | 3, and 3,957 ms |
| **That, and the reserve of 6,000 orders** | 0, and 284 ms | 0, and 821 ms |

A second run of the first row turned away far more, but other work disturbed it. The last row is the rule now. In [its three rounds](spikes-measured.md) one heavy overload left 1.3% in doubt, which the short brake had never done in four, so that may be its price.
`oneCustomersTriesFareAlikeAndEveryCustomerGetsATurn` is close to its limit: some neighbouring constants let 514 to 549 customers in, where it allows 499.

## Who gets in

The old rule put keys that had been turned away ahead of all newcomers. Under heavy overload those fill all the room, so every shopper is turned away once, and even the lucky ones wait for seconds.
Now each customer has a rank, and a better rank may overdraw the node's credit further. The credit settles where the ranks above it use the limit, so there is no threshold to tune. Ranks turn once in two minutes.

Ranks alone would shut a customer out for a minute or more beside a flood, which `CrowdTest` forbids. So a tenth of the room still goes to keys that come back.

`Retry-After` reached 15 s, past the Java client's deadline of 10, so many orders got one try. It now ends at 9 s. In a long spell it is at least 5 s, since each try costs the node CPU that orders need.

## Saying that nothing was placed

A 503 has `"not_executed": true` only if the node never sent the request to a leader, or sent one copy and that copy was shed. Leaders' answers don't say which copy they are to, so after a second copy the try stays in doubt.
That costs nothing, unlike [the refusal that was built and undone](refusing-under-overload.md), because it says nothing about the key. `verify`, and so every seed, flags an order all of whose tries said so.

`Placement` is sealed, and programs switch over it and take its records apart. A new case or component would stop them compiling. So `Undecided` got the method `placedNothing`, and its problem the code `not_placed`.
For the same reason the load counts `not_placed` as a part of `unknown`. No script that adds up failures can then miss them.

## Pollers

Shedding reads multiplied them, to 87,000 a second in the tester's run. A node that is over 70% busy now puts `Retry-After: 2` on its 200s. The load's shoppers take that hint only from their third read on, and never for their last, so `flash` is as it was.
