# B46: spans that arrived empty or were rejected counted as sent

**Found by** a model tester, after public reports of other products.

**How it showed.** A collector on uvicorn got only empty bodies, and another rejected every span in OTLP's `partial_success`. Each time the metric showed six spans as `sent`, and the log had no line.

**Cause.** The SDK's exporter used the JDK's client, which offers an upgrade to HTTP/2 on plain HTTP, and some servers then drop the body. That exporter also ignores the body of a 2xx.

**Fix.** The SDK still encodes the spans, and the feed's `Poster` sends them. Rejected spans count as `failed`, and cause the log's line. The SDK's exporter and its sender are no longer shipped.

**Test.** `SpanExportTest`.

**Cost.** A batch is tried three times, where the SDK tried five. The encoder is in a package that the SDK calls internal, so an upgrade of the SDK may need a change here.
