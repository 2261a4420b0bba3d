package larkspur.spi;

/**
 * A W3C trace context, as {@link Subject#traceparent} holds it: a {@code traceparent} of version 00, or nothing. From cluster version 6 a
 * space and a {@code tracestate} may follow.
 */
public final class TraceContext {
    private static final int SPAN_ID = 36;
    private static final int FLAGS = 53;
    private static final int LENGTH = 55;

    private TraceContext() {}

    public static String of(String parent, String state) {
        return state.isEmpty() ? parent : parent + " " + state;
    }

    public static String parentIn(String context) {
        return context.length() > LENGTH ? context.substring(0, LENGTH) : context;
    }

    /** Empty if there is none. */
    public static String stateIn(String context) {
        return context.length() > LENGTH ? context.substring(LENGTH + 1) : "";
    }

    public static boolean isSampled(String context) {
        return context.length() >= LENGTH && (Character.digit(context.charAt(LENGTH - 1), 16) & 1) == 1;
    }

    public static String withSpan(String context, String spanId) {
        return context.substring(0, SPAN_ID) + spanId + context.substring(FLAGS - 1);
    }
}
