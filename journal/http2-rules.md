# HTTP/2, where Netty leaves it to us

Streams and windows have since [become ours](http2-streams.md). The cases below still run.

## The problem

The codec is put together by hand, and small bodies go past Netty's flow controller. A mistake there makes a call doubtful that need
not be, or takes a whole connection down in an outage. The code was read beside the source of Netty's `Http2ConnectionHandler`,
`DefaultHttp2ConnectionDecoder`, `DefaultHttp2FrameReader` and parts of `DefaultHttp2Connection`. That source was 4.2.8 and the build has 4.2.21, so each
suspicion became a case in `Http2RulesTest`. All seven failed before their fixes. Of RFC 9113, the requirements
on streams, flow control, `GOAWAY`, `PING`, fields and connections were read, in the working group's source (`httpwg/http2-spec`).

## What was wrong

| Section | What happened | Now |
|---|---|---|
| 5.1, 5.4.2 | Each frame of an answer that crossed our reset drew another reset. Servers close a connection that resets too often | They are discarded |
| 5.1.2 | Netty forgets a stream that it refuses for the limit, so that stream's body closed the connection with its 100,000 others | The stream is opened, and then refused |
| 6.5.2 | A head over the server's advised size was never sent, and its call did not end with the server's answer | It is sent, and the server says 431 if it minds |
| 6.9.1 | A small body was counted only against the connection's window. A server with the widest stream window that gave the bytes back overflowed it, and the call was in doubt | Both windows count it |
| 8.2.3 | A cookie in several fields was joined by commas | By semicolons |
| 8.3.1 | A request without a scheme was served | It gets 400 |
| 10.5 | An idle client sent a `PING` every 2 s for ever | It pings only while a call is unanswered, and closes after 20 s without one |

The last has a price: a server that dies while the connection is idle is noticed only by the next call, which is then in doubt.

## What was right

`GOAWAY` and `REFUSED_STREAM` give *not sent* only for a stream that has had no answer. Stream ids that run out move the client to a new
connection. No call starts before the server's settings, or over its limit on streams. A connection's window is given back once in 32 MiB,
in a flush that leaves anyway.

## Where we differ on purpose

- A server stops reading from a caller whose socket takes no answers, though section 5.2.2 wants frames read at once. Otherwise that
  caller could queue work without bound.
- There is no limit on resets, which section 10.5 advises, since in an outage every call ends in one.
- A connection that is given up for silence or for not reading gets no `GOAWAY` (6.8): nothing that waits in it may leave late.
- Netty accepts an answer that states a length and has no body at all, as if to `HEAD` (8.1.1). A verdict without a body is in doubt anyway.
- A client opens no second connection when the server's streams run out. [providers.md](../docs/providers.md#connections) says what limit to set.
