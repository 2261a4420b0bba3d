# HTTP/2 without Netty's stream objects

## The problem

A `flash` order is about four requests served and 3.7 calls made. HTTP/2 took about 40 µs of it on three nodes, where a prototype
that kept no streams took 11.6. Netty's connection makes nine objects for each stream and a hash table for each head, and in a node
each is touched with cold caches. [Earlier rounds](request-cost.md) had taken what could be had around them.

## What was built

- **Streams, windows, resets and `GOAWAY` are ours.** A stream is one object, in a table where streams opened together lie side by side.
  A body that fits the windows is written at once. Others take turns in `FlowControl`, where a call that times out can still drop its body.
- **Netty still does HPACK**, and is spared what repeats. A field that it has encoded as one byte is that byte until its table changes.
  Its decoder fills one array for each connection, and a name is checked only when it differs from the last head's.
- **Netty still reads frames**, apart from whole heads and pieces of bodies with no padding or priority.
- A request whose body is the next frame is no longer counted in the memory budget and released again within one read.

A call is *not sent* only after `REFUSED_STREAM` or past a `GOAWAY`, and only if no answer has begun, as before. The server refuses every
stream past its own last `GOAWAY`. One limit is new: a peer can no longer raise our HPACK table above 4 KiB.

## Measured

`bench/cost` with `flash` at 4,000 orders/s, on a shared machine at load averages of 9 to 31, in µs an order. The machine's speed
moved by a fifth between runs. So the last column sets HTTP/2 and the loop against five parts that the step did not touch: the engine,
rules, rows, replication and JSON. Those changed between the groups, so compare only within one. These are all the timed runs at that rate.

| Step | HTTP/2 | Loop | Against the untouched parts |
|---|---|---|---|
| Netty's streams | 39.5, 41.2 | 18.7, 21.2 | 0.303, 0.314 |
| **Our streams, and heads that skip what repeats** | 23.1, 22.7 | 20.0, 19.8 | 0.207, 0.212 |
| With probing past a collision among the fields; then with digits read by hand too | 20.4; 22.4 | 15.5; 18.7 | 0.199; 0.204 |
| | | | |
| Every frame through Netty's reader | 22.1, 20.2 | 21.3, 16.3 | 0.268, 0.250 |
| **Plain frames past it** | 15.2, 16.6 | 17.8, 18.0 | 0.242, 0.243 |
| | | | |
| Deadlines in a linked list, as now | 19.2 | 20.9 | 0.271 |
| Deadlines in a ring | 15.8 | 16.9 | 0.245 |

The first step gains about 19 µs. Streams and heads were not measured apart. The probing gains about 1, and the frames 2 to 3.
In most of these runs the bench counted the table of streams and flow control as the loop's, which is why the two are added.

At 6,250 orders/s the release's code was overloaded on this machine, with HTTP/2 at 39.1. The code of the last group took 16.7 there, and
17.2 for sockets and 6.6 for waking, peers' traffic included. **So the prototype's 11.6 and 12.7 were not reached.** HTTP and the loop
allocate about 5.7 KB an order, by a coarse sample.

## What did not help

- **The ring.** `Http2Client.finish` had 5 µs of its own, and a call that leaves a linked list writes to two cold neighbours. With a ring
  it had 0.7, but 4 µs appeared in the parsing of three digits just before. The linked list's next run, at 6,250/s, gave 0.239. The time is
  probably the first touch of a call that has waited for its provider, charged to whatever runs next. The list is simpler and stays.
- **Reading digits by hand**, for the same reason: the samples there were not the parser's. It stays because it refuses a sign.

## Sockets and packets

Half a second of a node's system calls showed nothing to remove: one read for each ready socket, and one write for each socket and flush.
A window is given back once in 32 MiB, and a busy connection sends no `PING`. One node's packets a second, at 4,000 orders/s on loopback:

| With | In | Out, with data | Out, only TCP's acknowledgements |
|---|---|---|---|
| Each of the two providers | 189 | 77 | 74 |
| The load | 285 | 144 | 76 |

The node writes to a provider once a tick. What comes in is the other side's choice: a simulator flushes every 5 ms, and the load
whenever it has something. Those packets also cause most of the acknowledgements and of the waking.

## How it is checked

`Http2StreamsTest` breaks the rules of RFC 9113 one at a time, against both ends. `Http2InteropTest` runs nghttp2 1.52's three programs and
Node 20's client with narrow windows, small tables, padding and trailers. It also puts nginx 1.22 between our client and our server, ending each
connection after 70 requests: every call is answered, or is *not sent* and never arrives. h2spec is in neither Debian nor conda-forge, and was not run.

Frames that come for a closed stream are discarded even where they can't have crossed a reset, apart from a request's head. Section 5.1 allows that.
