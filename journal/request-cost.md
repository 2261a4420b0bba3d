# What an HTTP request costs

## The problem

A `flash` order is about four requests served and four provider calls made, out of 440 µs of CPU for everything. A packet
costs over 100 µs on a small node, so requests must share them. During an outage a client holds 75,000 calls, and each
timeout is a stream reset. The aim was under 10 µs a request.

## What was built

- Netty's HTTP/2 codec at the level of frames, with no channel for each stream. The codec is put together by hand: in
  Netty's source the builder adds a guard that closes a server's connection after 200 resets in 30 s.
- `Outflow` packs a connection's writes into one buffer and sends it in the tick's flush. It ignores every other flush,
  since Netty's HTTP/2 handler flushes after each read.
- Calls with the same timeout share one queue and one timer.
- JSON is read and written as a stream, straight to and from the protobuf messages.

Child channels and bound JSON were not built, so there are no figures for them.

## Measured

`RequestCost`, in the `api` module's tests, runs a client and a server on two loops over loopback and reads each thread's CPU
time, which leaves out the collector's threads. Bodies are about 240 bytes, and the cluster behind the API answers at once. The
machine was a 32-core AMD EPYC, shared with builds, at load averages of 15 to 43. Each range covers two runs of three 4 s rounds,
one before and one after the fix under "What went wrong".

| Case | In flight | Server, µs | Client, µs |
|---|---|---|---|
| Transport alone | 500 | 8.0 to 14.0 | 8.0 to 13.7 |
| Transport alone | 1 | 111 to 173 | 138 to 191 |
| Answers after 0 to 2 s, with a timer each in the server | 75,000 | 13.6 to 16.4 | 12.0 to 17.6 |
| All time out | 75,000 | 3.6 to 4.2 | 7.7 to 8.3 |
| Placing an order through the API | 500 | 17.9 to 18.4 | 8.3 to 8.8 |
| Reading one | 500 | 8.2 to 10.8 | 4.4 to 5.7 |

So the aim is only just met, and is missed with 75,000 in flight. Sharing packets matters far more than anything else: a lone
request costs over ten times as much. Lone requests also come at only 740 a second. The likely cause is that NIO rounds the
ticker's short gaps up to a millisecond. HTTP/1.1 was not measured.

A profile of placing was flat, with no method over 3%. Four variants of the transport alone, run side by side once:

| Variant | Server, µs |
|---|---|
| Defaults | 7.6 to 8.7 |
| Netty's pooled allocator | 7.3 to 8.8 |
| Leak detection off | 6.4 to 7.1 |
| Serial collector | 6.5 to 7.1 |

The last two are flags for whoever starts the JVM, and worth about a microsecond, which is within the spread between runs.

## What went wrong

The client first started calls for as long as its channel was writable. That doesn't count bodies that wait in HTTP/2's flow
controller. In a test with a server that stops reading, the connection was not dropped as intended: every call had been started,
and so was in doubt, with no body complete. The client now starts none while 256 KiB wait there, and those that stay in its
queue are reported as certainly not sent.

## The second round

In a sale, HTTP/2, JSON and the API took 21% of a node. What changed:

- A head or body that fits one frame is written straight into the connection's buffer. Netty's writer took three pooled buffers
  and four promises for the same bytes, and its flow controller a queue for each body. HPACK, stream states and windows are still Netty's.
- Calls wait and time out in linked queues instead of hash sets.
- An order's field names are encoded once, times go through the ITU library, and verdicts are read as a stream instead of bound.

`RequestCost` with 500 in flight, each JVM on one core, old and new side by side on a busy machine. The range of six rounds, in
µs. The new code ran with less inlining, as [nodes do](jvm-on-one-core.md), though at depth 9.

| | Before | After |
|---|---|---|
| Transport alone, server | 3.4 to 5.6 | 2.7 to 4.4 |
| Transport alone, client | 3.5 to 5.7 | 2.5 to 4.2 |
| Placing an order | 7.7 to 15.1 | 5.7 to 12.4 |
| Reading one | 4.9 to 6.8 | 3.3 to 4.3 |

That is a quarter to a third off, and the aim was half. **In a sale's profile no gain could be told from the noise**: these parts
still took about a quarter of a node, or some 17 µs for each request or call. The likely cause is that a tick's dozen orders
allocate over a megabyte, so little stays in the core's cache; the guests have no counters to confirm it. Of the 110 KB that an
order allocates, HTTP and JSON account for a quarter and the peers' frames for 9%.
