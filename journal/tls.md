# TLS under the packing, with the JDK's provider

Keys, addresses and payment tokens crossed the network in plain text. A node is cheap because a tick's frames leave in one write
(`Outflow`), so the question was where TLS could go without undoing that.

## Where it goes

Netty's `SslHandler` sits between the socket and `Outflow`. It is handed packs of up to 64 KiB and one flush a tick, so it makes a few
large records and no more system calls. A plain connection has no such handler, and pays one test of a boolean for each request.

Reading `SslHandler` changed three things. The source at hand was a 4.2.8 snapshot; the tests run on the 4.2.21 that is built with.

| Its source says | So |
|---|---|
| `close` waits up to 3 s for pending writes | A call that has timed out could still have reached a provider. `Outflow` closes from the first handler's context, past TLS |
| `NotSslRecordException` holds a hex dump of the input, and arrives wrapped in an exception that is no `IOException` | A plain request to a peer port would have put its key in the log. Failures are put into our own words, and never logged whole |
| The handshake's timeout is a timer | It would blame a caller for our own pause. It is off, and the limits that count sweeps and beats cover the handshake |

A node checks its files by shaking hands with itself in memory. That finds a wrong name, CA, date or key by the code that a peer would
use, and needs no second validator.

## What it costs

`WARM_S=40 NODE_CORES="3 4 5" taskset -c 6,7 bench/sale flash 3000 40`, and `flash 1500 30`, in this order. The machine is a 32-core AMD
EPYC guest whose other cores were all busy. In the BoringSSL runs (netty-tcnative 2.0.85) only the nodes used it. Every run passed `verify`.

| Orders/s | Nodes' TLS | µs of CPU an order | Accept, median | Accept, p99 | The load's own lag, p99 |
|---|---|---|---|---|---|
| 3,000 | None | 451 | 12.3 ms | 352 ms | 153 ms |
| 3,000 | JDK | 474 | 13.9 ms | 1,761 ms | 893 ms |
| 3,000 | BoringSSL | 448 | 14.4 ms | 3,064 ms | 1,237 ms |
| 3,000 | BoringSSL | 452 | 13.2 ms | 1,827 ms | 410 ms |
| 3,000 | JDK | 414 | 9.1 ms | 451 ms | 266 ms |
| 3,000 | None | 385 | 7.5 ms | 51 ms | 14 ms |
| 1,500 | JDK | 689 | 7.1 ms | 69 ms | 24 ms |
| 1,500 | None | 740 | 7.8 ms | 59 ms | 25 ms |

Neighbouring runs put the JDK's TLS at +5%, +8% and −7%, and two plain runs differ by 17%. BoringSSL fell between the JDK's two runs,
so it has not earned a native library for each platform, and the JDK's provider stays.

At 3,000 a second the p99 was far worse with TLS in all four runs. The load and both simulators shared two cores and fell behind
themselves, which is why the rate was then halved. That points at those two cores, but does not clear the nodes: it wants a run with
cores to spare.

## Wrong at first

- Plain text at a TLS port was to get a 400. A node takes a provider's 400 as final, so one mistyped URL would have made a dead letter of
  every order. It is 426 now, and the caller logs the cause.
- The search for secrets found one on its first run. A payment token sent without its quotes came back in the 400, inside the JSON
  parser's own message.

## The runs of release 0.1.0

Up to 8% more CPU on the nodes in three pairs of runs, which is less than two plain runs differed. Each pair ran back to back on a
busy AMD EPYC guest, with a core for each of three nodes and two for the load and both simulators:

```sh
TLS=1 WARM_S=40 NODE_CORES="3 4 5" taskset -c 6,7 bench/sale flash 3000 40    # and without TLS=1
```

| Orders/s | µs of CPU an order: plain, TLS | Median accept, ms | p99 accept, ms |
|---|---|---|---|
| 3,000 | 451, 474 | 12.3, 13.9 | 352, 1,761 |
| 3,000 | 385, 414 | 7.5, 9.1 | 51, 451 |
| 1,500, for 30 s | 740, 689 | 7.8, 7.1 | 59, 69 |

At 3,000 a second the load itself ran up to 900 ms late at p99, so those tails do not show what the nodes add.
