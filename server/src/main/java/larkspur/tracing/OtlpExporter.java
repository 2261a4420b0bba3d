package larkspur.tracing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.opentelemetry.exporter.internal.otlp.traces.TraceRequestMarshaler;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Level;
import larkspur.outbound.Poster;
import larkspur.transport.Trust;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends spans by OTLP over HTTP, counts those that the collector takes and those that it does not, and logs one line when that changes.
 * The SDK's own exporter takes any 2xx for a success, whatever its body says. For the SDK's one thread that exports.
 */
final class OtlpExporter implements SpanExporter {
    private static final Logger LOG = LoggerFactory.getLogger(OtlpExporter.class);

    /** Held here, since the JDK forgets the level of a logger that nobody holds. */
    private static final java.util.logging.Logger SDK_LOG = java.util.logging.Logger.getLogger("io.opentelemetry");

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int MOST_TRIES = 3;
    /** Those after which the protocol has a sender try again. */
    private static final Set<Integer> PASSING = Set.of(429, 502, 503, 504);

    private static final int PARTIAL_SUCCESS_FIELD = 1;
    private static final int REJECTED_SPANS_FIELD = 1;

    static {
        // The SDK would log outside the node's format.
        SDK_LOG.setLevel(Level.OFF);
    }

    private final Poster poster;
    private final Map<String, String> headers;
    private final LongAdder sent;
    private final LongAdder failed;
    private boolean isFailing;

    OtlpExporter(Collector to, Trust trust, LongAdder sent, LongAdder failed) {
        this.poster = new Poster(URI.create(to.url()), trust, TIMEOUT);
        this.headers = new LinkedHashMap<>(to.headersByName());
        this.sent = sent;
        this.failed = failed;
        headers.put("content-type", "application/x-protobuf");
    }

    @Override
    public CompletableResultCode export(Collection<SpanData> spans) {
        int count = spans.size();
        switch (post(encode(spans))) {
            case Poster.Answered answer
            when answer.isSuccess() -> record(count, Math.clamp(rejectedBy(answer.body()), 0, count), "rejects them");
            case Poster.Answered answer -> record(count, count, "answered " + answer.status());
            case Poster.Unanswered(String cause) -> record(count, count, cause);
        }
        return isFailing ? CompletableResultCode.ofFailure() : CompletableResultCode.ofSuccess();
    }

    @Override
    public CompletableResultCode flush() {
        return CompletableResultCode.ofSuccess();
    }

    @Override
    public CompletableResultCode shutdown() {
        poster.close();
        return CompletableResultCode.ofSuccess();
    }

    private Poster.Result post(byte[] body) {
        for (int tries = 1; ; tries++) {
            Poster.Result result = poster.post(headers, body);
            if (tries == MOST_TRIES
                    || (result instanceof Poster.Answered answer && !PASSING.contains(answer.status()))) {
                return result;
            }
            LockSupport.parkNanos(PAUSE.multipliedBy(tries).toNanos());
        }
    }

    private static byte[] encode(Collection<SpanData> spans) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            TraceRequestMarshaler.create(spans).writeBinaryTo(body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return body.toByteArray();
    }

    private static long rejectedBy(ByteString answer) {
        try {
            long rejected = 0;
            for (ByteString partial : UnknownFieldSet.parseFrom(answer)
                    .getField(PARTIAL_SUCCESS_FIELD)
                    .getLengthDelimitedList()) {
                for (long spans : UnknownFieldSet.parseFrom(partial)
                        .getField(REJECTED_SPANS_FIELD)
                        .getVarintList()) {
                    rejected = spans;
                }
            }
            return rejected;
        } catch (InvalidProtocolBufferException _) {
            // Some collectors answer a success in JSON, or with a word.
            return 0;
        }
    }

    private void record(int spans, int lost, String cause) {
        sent.add(spans - lost);
        failed.add(lost);
        if (lost > 0 && !isFailing) {
            LOG.warn(
                    "Spans are being dropped, since the collector {}. Its address is the setting otlp-endpoint", cause);
        } else if (lost == 0 && isFailing) {
            LOG.info("The collector takes spans again");
        }
        isFailing = lost > 0;
    }
}
