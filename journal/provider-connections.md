# Connections to providers

## The problem

A node had one HTTP/2 connection to one address of each provider. We put nginx 1.22, with its default limits, in front of a server that
never answers, started calls that hang (200 over HTTP/2, 20 over HTTP/1.1), and then sent rounds of 90 ordinary calls.

| nginx speaks | ec5ea85 | With the pool |
|---|---|---|
| HTTP/2 | 0 of 90 answered: all timed out unsent | 5,316 of 5,400 |
| HTTP/2 with TLS | 0 of 90 | 5,372 of 5,400 |
| HTTP/1.1 | 0 of 3,240 | 5,400 of 5,400 |
| HTTP/1.1 with TLS | 0 of 3,420 | 5,400 of 5,400 |
| 503, and then the name moves (in a hosts file) | Still 503 when the run ended after 8 s | Followed after 2.1 s |

The 84 and 28 others were refused streams, which are certainly not executed. We take them for those that crossed the first `GOAWAY`, at
nginx's 1,000 requests, before the client had learned that limit. A node with payment behind nginx's HTTP/2 and the warehouse behind its
HTTP/1.1 settled 2,400 of 2,400 orders, and `verify` passed.

## Choices

The rejected options were reasoned about, not measured.

- **The pool knows no protocol.** `ConnectionPool` and `PooledConnection` see only `ClientConnection`, so the HTTP/2 code can be replaced alone.
  A call still leaves the queue only in the flush that writes it, which keeps "not sent" exact.
- **A server's limit on requests is learned.** Sending a refused stream again would mean keeping every request until its answer, and
  replacing every connection after 1,000 calls would cost handshakes where no limit exists.
- **Plain text is probed with the preface, then `OPTIONS /`.** Falling back on a closed connection alone would send a real call to a TCP proxy
  whose server is down, and turn a certain refusal into a doubt.
- **A call on an HTTP/1.1 connection that closes is in doubt.** Many clients repeat it, but nothing shows that the server did not read it. Closing idle
  connections after a second makes the case rare.
- **A connection resets at most 100 streams.** Later ones are left to end with the connection, so a limit on resets can't take healthy calls down.
- **The JVM's resolver, with its cache cut to a second.** A DNS client of our own would not follow all of the system's settings.
- **An oversized answer is in doubt, never cut short.** A look-up without its last verdict would say that an executed call never ran.

## Cost

CPU time of the client's thread for one HTTP/2 call, with 200 in flight on a shared machine, in nine rounds each: 1,481 to 1,852 ns before
(median 1,697), and 1,455 to 1,917 ns after (median 1,765). These runs can't tell that difference from noise.
