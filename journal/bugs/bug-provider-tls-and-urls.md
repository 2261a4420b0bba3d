# Three small faults in reaching a provider

**Found by** an independent model tester of the connectors, with a stock Caddy.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Every handshake with `https://payment:8443` failed | The JDK sends no server name without a dot | The node sets it | `TlsTest.aHostNameIsSentInTheHandshakeEvenWithoutADot` |
| A provider that wanted a client's certificate left orders at `hold: unknown` | Under TLS 1.3 the refusal comes after the client's handshake, and HTTP/1.1 sent the call at once | `OPTIONS /` goes first | `TlsTest.aServerOfHttp1ThatWantsAClientsCertificateIsSentNoCall` |
| A secret in a URL's query was logged, and never sent | Only a user and password were refused | A query is refused, and not quoted | `PlainProvidersTest` |

The tester's scripts were not run again. The cost is one more connection a minute to a provider on TLS and HTTP/1.1.
