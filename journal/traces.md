# Traces

[The guide](../docs/traces.md) lists the spans.

| Choice | Why |
|---|---|
| Only the storefront samples | An order that is not sampled then costs one look at a flag, and a trace never begins in the middle |
| Every call's parent is the request that placed the order | That context was already stored with the order. A span for the whole order would have to stay open through outages and changes of leader |
| Spans begin and end around the provider's client | The state machine stays free of them, so recovery repeats none |
| OpenTelemetry's SDK, with a bounded queue, loaded off the loop | A slow collector costs spans, and never an order |
| Attributes come from a fixed list | A path has the customer's id, so a span has only the route |

conda-forge has no collector, so `TracesIT` reads what the nodes send with the protocol's own classes.

## What an order without any of this costs

Commit 218fb1b4 added traces, references and authors to an order's path. Three nodes shared three cores with the simulators and the load, at 1,000 plain orders a second for 20 s after 40 s of warming.
The nodes' CPU without their compilers was 820, 931 and 934 µs an order before that commit, and 877, 913 and 957 µs with it. So no difference shows, but one of under a tenth would not.
No collector was set in these runs.
