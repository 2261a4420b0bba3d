# The client

`load` had its own routing and retries, and a storefront had none. They are now one `Router`, which lives on a loop and tells of
every try, so `load` can record them. `OrderClient` wraps it in blocking calls. With futures the storefront's code would run on the
client's thread, and virtual threads make blocking cheap.

**A silent node.** A machine that loses power resets no connection, so each request used to wait out its 5 s. Shorter timeouts
would resend to a node that is only slow. Instead, half a second of silence starts a probe, and if the node answers nothing at all
for a second more, its open requests go elsewhere.

**`overloaded`** used to be resent through another node after 20 ms. That node only forwards to the same leader, so the client
now keeps to the leader and waits for `Retry-After`. It makes a brief shedding cost those requests 1 to 3 s.

**A refusal after a try in doubt** is reported as undecided. The refusal says that no order exists now, and the earlier try may
still arrive.

One run, of `flash` at 500 orders/s for 120 s from two parts, with four nodes and everything else crowded on four cores:

| Event | Requests resent | Slowest request |
|---|---|---|
| A fourth node joins; the first is drained and switched off | 0 | Not recorded. The worst second had an accept p99 of 295 ms |
| A node is frozen | 786 | 1.7 s |
| It wakes 10 s later, and sheds load | 64 | 3.1 s |
| A node is killed | 88 | 1.3 s |

All 60,000 orders were accepted and settled, no request needed a third try, and `verify` passed.
