# Ordinary storefronts: nginx, TLS and large baskets

The sale is measured with a client that keeps one HTTP/2 connection to each shard's leader. Most shops will instead send HTTP/1.1 over TLS through a load balancer.
`bench/cost --nginx` puts Debian's nginx 1.22 between the load and the nodes, hides the routing map and drops `Fencing-Token`.

## The worst gap is a storm of handshakes

We expected a higher cost for each order. What we found was a collapse. With no limit on its connections, nginx opens one for each request that finds none free. Cold nodes are slow, so it opens thousands.
The handshakes then take the core, requests time out, and each request that times out takes its connection with it.

Three nodes had a core each. The load began at 666 orders a second on nodes that had served no TLS yet, and rose to 2,000. OpenSSL on that machine prefers P-384, which the JDK computes slowly, and nginx spoke TLS 1.2.

In the first profile the handshakes' thread had 42% of the node's CPU, and all of it went into *first* steps. The queue held 4,096 steps in order of arrival, and a second step joined its end, so no handshake ended before its caller had given up.

| Change | Why |
|---|---|
| A handshake that has begun goes first | Its first step is otherwise wasted |
| Of the others, the newest goes first | Its request has the most time left, and the proxy keeps the connection afterwards |
| A connection that closes takes its step out of the queue | It took time, and room for which live ones were refused. nginx answers a refusal by taking the node for dead |
| The thread has the priority of checkpoints | A slower loop makes the proxy open more connections. This was not timed by itself |

| One run of each, after 65 s | Before | With the first three changes |
|---|---|---|
| Orders accepted, of 112,650 | 2,587, and none after the 20th second | 6,336, and rising |
| The handshakes' share of the node's CPU | 48% | 22% |
| nginx's "no live upstreams" | 209,984 | 0 |

**So this helps, and does not cure it.** The one nginx process also ran out of its 16,000 connections, and the load resets its own connection to a proxy that stalls, which closes every busy connection behind it. We did not separate those from the nodes' part.
A balancer must limit its connections to each node, and the manual now says so. With `max_conns=300`, one node took all 8,040 orders at 120 a second, and `verify` passed. Three nodes took all 80,660 at up to 1,000 a second, with a p99 near 31 ms once warm; that run was stopped before `verify`. No run has shown that this limit is enough at 2,000 a second.

Two things are left to try: a rehearsal that includes handshakes, and BoringSSL for callers, which needs no compiler to be fast. [The earlier comparison](tls.md) timed only connections that were open already.

## Runs that told nothing

- nginx first allowed 1,000 streams on a connection. The rest queued in the load, and left when their time was nearly up, so nothing could have recovered.
- Four runs on two cores collapsed too. The load, both simulators and nginx shared one of them, and filled it.
- So did one with `max_conns=300` at 2,000 a second, but the whole test suite was running on the same cores.

## Smaller gaps

- **Accepts after a refusal** no longer wait for a delayed acknowledgement ([the rule](lending-a-token.md)). The median was 10.6 ms after 300 refusals, and 18.2 ms before them on colder nodes.
- **HTTP/1.1 itself** costs the loop about 17 µs for a read in plain text, over a fake cluster with 50 connections. System calls are a third of that, and Netty's decoder and encoder about an eighth each. A writer of our own might save 1.5 µs, and was not built.
- **Baskets of 1,000 lines** held the limits at 15 orders a second on one node, with a median accept of 5.5 ms, and `verify` passed. JSON took 1.5 ms of each order, for one reading and about eight writings. Confirming an order had
  parsed all its lines to find the currency, and now passes over them. The highest rate was not sought.

## A rolling restart behind a stock nginx

nginx has no health checks, so failing `/healthz` ahead of a stop does nothing for it. It tries another node if a connection is refused, but not if a POST has been sent. So a stop must refuse a connection or answer it, and never reset it.

Closing a listener resets the connections that the kernel has queued. Worse, Java closes a socket only when its selector next runs, and it queues more until then. A stopping server now takes the listener out of the selector, accepts all that is queued, and closes it at once.
A handshake that is under way at that instant can still be reset, and no Java call prevents that. With `proxy_next_upstream error timeout non_idempotent`, nginx would cover that too, which is safe since each order has a key.

`bench/sick-node/run.py rolling rolling --nginx` restarted each of three nodes twice, at 150 orders a second on two cores. Half of the requests used kept connections. All 17,493 placings got 202, none took over 0.21 s during the restarts, and `verify` passed.
The code from before the change was not run behind nginx, so only `HttpServerTest` has shown the reset.

## Health checks in a crowd

| The crowd | Before | Now |
|---|---|---|
| Holds every connection, with requests that wait or arrive slowly | A new connection was closed unread, a health check's too | A sixteenth more are read, and the oldest of those makes way. They get health and metrics, and 503 `overloaded` for anything else |
| Has no keys, and has used up the strangers' tenth of the loop | A checker's kept connection waited its turn, for up to 10 s | A connection that has only asked for health and metrics draws on a tenth of its own |

A port of their own would do both, but every balancer and scraper would have to be told of it, and a check there would not show that the real port works.
