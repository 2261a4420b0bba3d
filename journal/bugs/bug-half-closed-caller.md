# A caller that closed its side of the connection got no answer

**Found by** a model, as a lead that had not been reproduced. It then showed on a real node.

**How it showed.** An HTTP/1.1 caller that shuts its output down after the request, as `nc -N` and some proxies do, got a closed connection and no answer.

**Cause.** The end of input closed the channel, and answers leave only at the next tick.

**Fix.** The connection stays open until the requests that have begun, and the reads behind them, are answered, or for 20 s. A half-close can't be told from a hang-up, so the
handler is still told that the caller may have gone, and a write that has not begun is dropped ([bug 10](bug-10-late-try-after-refusal.md)). It then gets a 503, or nothing if it was pipelined.

**Test.** `HttpServerTest.answersACallerThatHasClosedItsSideAndBeginsNoFurtherWrite`.

**Cost.** The connection of a caller that has hung up stays open until its answer is ready, for 20 s at most.
