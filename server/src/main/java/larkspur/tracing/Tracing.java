package larkspur.tracing;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import larkspur.platform.Releases;
import larkspur.spi.TraceContext;
import larkspur.transport.Trust;
import org.jspecify.annotations.Nullable;

/**
 * A node's spans. The storefront decides what is sampled, so anything else costs one look at a flag. Spans wait in a bounded queue and
 * are dropped when that is full, so no collector can hold up an order. Use it on the loop.
 */
public final class Tracing {
    private static final int MOST_QUEUED = 8192;
    private static final Duration BETWEEN_BATCHES = Duration.ofSeconds(1);

    private final int node;
    private final Trust trust;
    /** The SDK's classes take too long to load for the loop. */
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("tracing").daemon().factory());

    private final LongAdder sent = new LongAdder();
    private final LongAdder failed = new LongAdder();

    private Collector collector = Collector.NONE;
    /** Only that thread touches it. */
    private @Nullable SdkTracerProvider provider;

    private volatile @Nullable Tracer tracer;

    public Tracing(int node, Trust trust) {
        this.node = node;
        this.trust = trust;
    }

    /** Takes the cluster's setting, which may be unchanged. */
    public void follow(Collector next) {
        if (!next.equals(collector)) {
            collector = next;
            thread.execute(() -> switchTo(next));
        }
    }

    public void report(MeterRegistry registry) {
        Map.of("sent", sent, "failed", failed)
                .forEach((result, spans) -> FunctionCounter.builder("larkspur.spans", spans, LongAdder::doubleValue)
                        .description("Spans that this node has offered to the collector")
                        .tag("result", result)
                        .register(registry));
    }

    public boolean isOn() {
        return tracer != null;
    }

    /**
     * Returns null unless the parent is sampled and there is a collector.
     *
     * @param parent see {@link TraceContext}
     */
    public @Nullable RunningSpan begin(String name, boolean serves, String parent) {
        Tracer used = tracer;
        if (used == null || !TraceContext.isSampled(parent)) {
            return null;
        }
        Span span = used.spanBuilder(name)
                .setParent(W3CTraceContextPropagator.getInstance().extract(Context.root(), parent, new Parts()))
                .setSpanKind(serves ? SpanKind.SERVER : SpanKind.CLIENT)
                .startSpan();
        return new RunningSpan(
                span,
                TraceContext.withSpan(
                        TraceContext.parentIn(parent), span.getSpanContext().getSpanId()));
    }

    private void switchTo(Collector next) {
        SdkTracerProvider former = provider;
        provider = next.endpoint().isEmpty() ? null : open(next);
        tracer = provider == null ? null : provider.get("larkspur", Releases.CURRENT.getName());
        if (former != null) {
            former.close();
        }
    }

    private SdkTracerProvider open(Collector to) {
        return SdkTracerProvider.builder()
                .addResource(Resource.builder()
                        .put("service.name", "larkspur")
                        .put("service.version", Releases.CURRENT.getName())
                        .put("service.instance.id", "node-" + node)
                        .build())
                .addSpanProcessor(BatchSpanProcessor.builder(new OtlpExporter(to, trust, sent, failed))
                        .setMaxQueueSize(MOST_QUEUED)
                        .setScheduleDelay(BETWEEN_BATCHES)
                        .build())
                .build();
    }

    /** Reads a {@link TraceContext} as its two headers. */
    private static final class Parts implements TextMapGetter<String> {
        @Override
        public Iterable<String> keys(String context) {
            return List.of("traceparent", "tracestate");
        }

        @Override
        public @Nullable String get(@Nullable String context, String header) {
            if (context == null) {
                return null;
            }
            return header.equals("traceparent") ? TraceContext.parentIn(context) : TraceContext.stateIn(context);
        }
    }
}
