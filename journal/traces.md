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

A model tester then changed the settings of one warm cluster in turn, at 1,000 orders a second for 15 s each, on a busy machine. The figures are the nodes' CPU without their compilers, in µs an order:

| | Three runs | Mean |
|---|---|---|
| No feed, no collector and no header | 1,078, 1,063, 983 | 1,041 |
| Webhooks | 1,099, 1,011, 1,017 | 1,042 |
| A collector, and a `traceparent` that is not sampled | 1,089, 1,069, 1,051 | 1,070 |
| A collector, and every order sampled | 1,131, 1,098, 1,110 | 1,113 |

The first row's own spread is 9%, so only the last row stands out. At this low rate the nodes' fixed costs are most of each figure, and they hide up to about 100 µs.

## What a first use of the guide found

| Fault | Now |
|---|---|
| An order whose wait was passed showed `shipping unbook` before its booking, because a note travels as an undo | Such a span is named `warehouse note` or `payment note` |
| Spans had no `tracestate` | They have the storefront's |
| A dead collector put the SDK's stack traces into the log, and no metric showed it | One line, and `larkspur_spans_total` |

conda-forge's Jaeger is 1.31, which takes no OTLP, so no running collector has received these spans. Spans that the full queue drops are not counted.

## A search for secrets

A cluster ran at the log level `DEBUG`, with a webhook, a receiver of spans and staff tokens. Its 15 sampled orders had marked cards and addresses, and met a decline, a second card, a challenge, a new address, a refund, a poison handler, four kinds of fault at each provider, a replay and an erasure.
Two orders were malformed, two requests had bad credentials, both receivers answered 500 for a while, and a key was added. No API key, secret, token, card, idempotency key or part of an address was in the 100 kB of webhooks, the 46 kB of spans, the nodes' logs or one node's metrics. The customer's id was in the webhooks alone, as it should be.
