package larkspur.tracing;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;

/** The span of one HTTP request. Give it nothing that names a customer, or that a key or a token could be in. */
public final class RunningSpan {
    private final Span span;
    private final String context;

    RunningSpan(Span span, String context) {
        this.span = span;
        this.context = context;
    }

    /** The {@code traceparent} for whatever follows from the request. */
    public String context() {
        return context;
    }

    /** An empty value is left out. */
    public RunningSpan with(String attribute, String value) {
        if (!value.isEmpty()) {
            span.setAttribute(attribute, value);
        }
        return this;
    }

    public void end(int status, boolean failed) {
        span.setAttribute("http.response.status_code", status);
        if (failed) {
            fail(Integer.toString(status));
        } else {
            span.end();
        }
    }

    void fail(String type) {
        span.setAttribute("error.type", type).setStatus(StatusCode.ERROR).end();
    }
}
