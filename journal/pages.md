# Pages, and the tokens that they need

A shopper's browser must read orders without the storefront's key, and an operator must see the cluster without slowing it.
Only the options under "Measurements" were measured. The others were weighed on paper.

## Tokens

- **A key of their own, not the storefront's.** Signing with the storefront's key needs no new option. But every shopper would then
  hold a value against which to guess, offline, the key that places orders.
- **HS256, not a public key.** With a public key a node could not forge tokens. A node already holds the orders and the
  storefront's key, so that protects nothing, and a signature would be verified on the loop at every read.
- **No key ids, and no cache.** A token is tried against each key, and there are two only during a rotation. It adds about
  6 µs to a read, which is too little for a cache and its expiry.
- **Keys are replaced by rolling restarts**, like every other option. On four nodes, one of them a joiner, two rounds replaced all three keys
  while a caller used them on every node. It got 1,454 answers, all 200; 358 more requests went to a node as it restarted and got
  none. The old keys then got 401 everywhere.

## Latency for the console

`/metrics` has histograms, but of one node, and a page can't read other nodes under its policy. Counters in each node's report would
make every reader keep the last values and notice restarts. So a node reports a histogram of its last five seconds, and the node that
answers `/v1/cluster` adds them up.

## Measurements

`RequestCost`, for the API's two cases and with 3 s rounds, on three cores of a shared virtual AMD EPYC at a load average near 22. The
builds before and after tokens and the latency histograms ran in turn. Server CPU in µs a request, three rounds each:

| Build | Place | Read | Read with a token |
|---|---|---|---|
| Before | 10.8, 5.8, 6.6 | 3.2, 3.3, 3.1 | |
| After | 9.1, 6.2, 6.9 | 3.6, 4.6, 4.2 | 9.9, 10.5, 9.7 |
| Before | 6.7, 6.1, 5.7 | 3.4, 3.6, 3.5 | |
| After | 5.8, 5.6, 5.6 | 3.3, 3.4, 3.4 | 9.1, 8.5, 9.3 |

The difference for keys is within the noise. A node's first token took 24 to 34 ms, against 2 to 3 ms for its second.

One `/v1/cluster` cost three idle nodes 4.1, 5.6 and 3.7 ms together, in three runs of 100. It was not measured at the peak. Its
work doesn't grow with the load, since each shard answers from counters.

## What went wrong

- The shop drew its button before its cookie had arrived. A quick click placed the order for a guest whom nobody would see again.
  Now an order without the cookie is refused, and the page waits for it.
- Playwright for Java brings a 204 MB jar, which every first build would have downloaded, even without tests. So the browser tests
  are in JavaScript, outside Maven.

## The runs of release 0.1.0

A tab that is not in view starts no requests. A console reads `GET /v1/cluster`, and what its open view needs, about every 2 s and one
round at a time. That request asks every node and shard, so past 100 of them it waits 20 ms for each.

| | CPU | How it was measured |
|---|---|---|
| One `GET /v1/cluster`: 3 idle nodes, 24 shards | 4 to 6 ms in all, so 0.3% of one core for each console | The nodes' CPU time over 100 requests, less that of an idle spell, without the optimizing compiler |
| A read with the storefront's key | 3.3 to 4.6 µs | The API and HTTP/2 alone, by the `api` module's test class `RequestCost` |
| A read with a token | 8.5 to 10.5 µs | The same |

The machine was a shared virtual AMD EPYC.
