# When a node lends a fencing token

A caller who sends no `Fencing-Token` gets one from the node ([bug 10](bugs/bug-10-late-try-after-refusal.md)). Model testers found three faults in the rule for that, and all came from one gap: the node knew neither when the key had been refused, nor when the request had been sent.

| Fault | Release 0.3.0 | Now |
|---|---|---|
| A try lies in a node that is paused for 0.5 s, a second try gets `backlog_full`, and room is made | The first made an order, 5 times of 5 | It got `unavailable`, 5 times of 5, and a later retry was accepted |
| For five minutes after refusals, each order on a kept-alive HTTP/1.1 connection waits for a delayed acknowledgement | A median of 48.6 ms, against 11.1 ms before the refusals | 7.7 ms, against 10.4 ms before |
| Without Linux, a caller that has hung up is taken to be there | Always | Never, in `CallerPresenceTest`. No other system was at hand |

The first two rows are from three real nodes that shared three cores, with one run of each.

## The rule

`stale_token` now tells for how long the key's row has not been refused. The connection tells a time after which the request must have been sent: its TLS handshake, the answer to an earlier `POST`, or an answered ping. Failing those, it is five minutes ago.
If the refusal is older than that, the token is lent at once. If it came after the request arrived, none is. Only in between is [the caller asked](bugs/bug-hang-up-trails-its-request.md), and that answer moves the connection's time on, so a connection is asked about once.

An answer to a `GET` doesn't count, since a client may pipeline an order behind it. The limit of one second on a request's age is gone.

## Options

| Option | Why not |
|---|---|
| Never renew a token, and answer `unavailable` | After each spell of refusals, every node turns away one order for each shard. A shard that hovers at its limit changes its token all the time |
| Store the time of the refusal in the fence's row | A shard with a full disk would write for every refusal. The leader keeps it in memory, and a new leader counts from the start of its term |
| Lend only to connections that were opened after the node learned the token, and close the others | This was the plan, and it would have removed the call to the kernel. But a link that is cut just before a handshake's last packet delivers that packet, and the request, when it heals. The node sees a new connection with an old try in it. Every new token would also cost each pooled connection a 503 |
| Without Linux, wait a second for a reset | Silence is also what a cut link gives |

So a system that can't tell what was acknowledged takes no caller to be there. That costs time and no right answer: the request gets `unavailable`, and its retry on the same connection succeeds. A plain-text caller there who opens a connection for each try
must send the header, or wait five minutes.

## Two things that the first version got wrong

- It took a request's arrival from the length of the last pause. `LateRequestTest`'s frozen node then made an order, since a pause is measured from a beat that comes up to 100 ms after it began, and one under 250 ms is not reported. The arrival now counts as 350 ms earlier.
- An order that waits for a loan is refused on trial, and run again. Noting the time at once would have made it its own earlier refusal, which reading the code showed. The time is noted only if the transaction is kept.

## Behind a proxy

A try that a proxy held back is byte for byte an honest retry, on a connection that is alive, so no rule of the node's can tell them apart. `--require-fencing-token` removes the case by refusing both. It is off by default,
since it would stop every program that follows an earlier manual, and the README's `curl`.

From cluster version 5, [a list of refused keys](refusals-that-stand.md) takes the place of lending.
