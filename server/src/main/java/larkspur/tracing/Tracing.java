package larkspur.tracing;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import larkspur.platform.Releases;
import larkspur.spi.TraceContext;
import larkspur.transport.Trust;
import larkspur.transport.Urls;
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
        SpanContext remote = SpanContext.createFromRemoteParent(
                TraceContext.traceIdIn(parent),
                TraceContext.spanIdIn(parent),
                TraceFlags.getSampled(),
                TraceState.getDefault());
        Span span = used.spanBuilder(name)
                .setParent(Context.root().with(Span.wrap(remote)))
                .setSpanKind(serves ? SpanKind.SERVER : SpanKind.CLIENT)
                .startSpan();
        return new RunningSpan(
                span, TraceContext.withSpan(parent, span.getSpanContext().getSpanId()));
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
        OtlpHttpSpanExporter exporter = OtlpHttpSpanExporter.builder()
                .setEndpoint(Urls.forJdk(URI.create(to.url())).toString())
                .setHeaders(to::headersByName)
                .setSslContext(trust.jdkContext(), trust.manager())
                .build();
        return SdkTracerProvider.builder()
                .addResource(Resource.builder()
                        .put("service.name", "larkspur")
                        .put("service.version", Releases.CURRENT.getName())
                        .put("service.instance.id", "node-" + node)
                        .build())
                .addSpanProcessor(BatchSpanProcessor.builder(exporter)
                        .setMaxQueueSize(MOST_QUEUED)
                        .setScheduleDelay(BETWEEN_BATCHES)
                        .build())
                .build();
    }
}
