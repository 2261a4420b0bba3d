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
- **A brake** goes by how long input may have waited, from 60 to 200 ms. It has no memory, so a stall costs only its own length.

Before a spell, a loop that lags goes on at its *former* rate for up to 3 s, plus a fixed reserve of 2,400 orders. A stall therefore sheds nobody, and a surge is stopped after 2,400 orders.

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
