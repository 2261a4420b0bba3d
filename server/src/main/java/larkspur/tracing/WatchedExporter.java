package larkspur.tracing;

import io.opentelemetry.exporter.internal.FailedExportException.HttpExportException;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.logging.Level;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the spans that the collector takes and those that it does not, and logs one line when that changes. */
final class WatchedExporter implements SpanExporter {
    private static final Logger LOG = LoggerFactory.getLogger(WatchedExporter.class);

    /** Held here, since the JDK forgets the level of a logger that nobody holds. */
    private static final java.util.logging.Logger SDK_LOG = java.util.logging.Logger.getLogger("io.opentelemetry");

    static {
        // The SDK logs a stack trace for each batch, outside the node's format, and quotes answers that may echo a key.
        SDK_LOG.setLevel(Level.OFF);
    }

    private final SpanExporter next;
    private final LongAdder sent;
    private final LongAdder failed;
    private final AtomicBoolean isFailing = new AtomicBoolean();

    WatchedExporter(SpanExporter next, LongAdder sent, LongAdder failed) {
        this.next = next;
        this.sent = sent;
        this.failed = failed;
    }

    @Override
    public CompletableResultCode export(Collection<SpanData> spans) {
        int count = spans.size();
        CompletableResultCode result = next.export(spans);
        return result.whenComplete(() -> record(result, count));
    }

    @Override
    public CompletableResultCode flush() {
        return next.flush();
    }

    @Override
    public CompletableResultCode shutdown() {
        return next.shutdown();
    }

    private void record(CompletableResultCode result, int spans) {
        boolean fails = !result.isSuccess();
        (fails ? failed : sent).add(spans);
        if (isFailing.getAndSet(fails) == fails) {
            return;
        }
        if (fails) {
            LOG.warn(
                    "Spans are being dropped, since the collector at otlp-endpoint {}",
                    causeOf(result.getFailureThrowable()));
        } else {
            LOG.info("The collector takes spans again");
        }
    }

    private static String causeOf(@Nullable Throwable failure) {
        if (failure instanceof HttpExportException http && http.getResponse() != null) {
            return "answered " + http.getResponse().getStatusCode();
        }
        Throwable cause = failure == null ? null : failure.getCause();
        return "gave no answer in OTLP over HTTP"
                + (cause == null ? "" : ": " + cause.getClass().getSimpleName());
    }
}
