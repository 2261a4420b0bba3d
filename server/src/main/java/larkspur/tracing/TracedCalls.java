package larkspur.tracing;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.function.Consumer;
import larkspur.spi.TraceContext;
import larkspur.transport.ForwardingClient;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Gives each attempt of a sampled order's calls a span, and makes that the parent of whatever the adapter records. Such calls are in no batch. */
public final class TracedCalls extends ForwardingClient {
    private static final String TRACEPARENT = "traceparent";

    private final Tracing tracing;
    private final String provider;
    private final HttpClient next;

    public TracedCalls(Tracing tracing, String provider, HttpClient next) {
        this.tracing = tracing;
        this.provider = provider;
        this.next = next;
    }

    @Override
    public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
        String parent = tracing.isOn() ? request.headers().get(TRACEPARENT) : null;
        RunningSpan span = parent == null || !TraceContext.isSampled(parent) ? null : begin(request, parent);
        if (span == null) {
            next.send(request, timeout, callback);
            return;
        }
        span.with("http.request.method", request.method())
                .with("larkspur.provider", provider)
                .with("larkspur.order.id", wordIn(request.body(), "order"));
        Headers headers = withParent(request.headers(), span.context());
        next.send(
                new HttpRequest(request.method(), request.path(), request.query(), headers, request.body()),
                timeout,
                result -> {
                    switch (result) {
                        case HttpResponse answer ->
                            span.with("larkspur.result", answer.status() == 200 ? wordIn(answer.body(), "result") : "")
                                    .end(answer.status(), answer.status() >= 400);
                        case NotSent _ -> span.fail("not_sent");
                        case InDoubt _ -> span.fail("no_answer");
                    }
                    callback.accept(result);
                });
    }

    @Override
    protected HttpClient next() {
        return next;
    }

    /** A note travels as an undo, but undoes nothing, so it must not be named like one. */
    private @Nullable RunningSpan begin(HttpRequest request, String parent) {
        String note = wordIn(request.body(), "reason");
        String state = requireNonNullElse(request.headers().get("tracestate"), "");
        RunningSpan span = tracing.begin(
                note.isEmpty() ? nameOf(request) : provider + " note", false, TraceContext.of(parent, state));
        return span == null ? null : span.with("larkspur.note", note);
    }

    /** The saga's step, and its operation. */
    private String nameOf(HttpRequest request) {
        String operation = request.path().substring(request.path().lastIndexOf('/') + 1);
        String step = switch (operation) {
            case "check", "reserve", "release" -> "stock";
            case "book", "unbook", "dispatch" -> "shipping";
            default -> provider;
        };
        return step + " " + operation;
    }

    private static Headers withParent(Headers headers, String parent) {
        Headers changed = Headers.NONE;
        for (int index = 0; index < headers.size(); index++) {
            changed = changed.with(
                    headers.name(index), headers.name(index).equals(TRACEPARENT) ? parent : headers.value(index));
        }
        return changed;
    }

    /** An id or a verdict of the protocol. Whatever else an adapter may put there is left out. */
    private static String wordIn(byte[] json, String field) {
        try {
            String text = JsonMapper.shared().readTree(json).path(field).asString("");
            return text.matches("ord_\\w{1,40}|[a-z_]{1,24}") ? text : "";
        } catch (JacksonException _) {
            return "";
        }
    }
}
