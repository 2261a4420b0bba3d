package larkspur.api;

import java.util.HexFormat;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.spi.TraceContext;
import larkspur.transport.Headers;

/** Reads the headers of W3C Trace Context. */
final class Traceparent {
    /** A repeated header arrives joined by a comma, and so is invalid. */
    private static final Pattern VALID =
            Pattern.compile("(?!ff)([0-9a-f]{2})(-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-)([0-9a-f]{2})(-[^,]*)?");

    private static final int SAMPLED = 1;

    /** The standard has a vendor pass on at least this much. */
    private static final int MOST_STATE_CHARACTERS = 512;

    private static final Pattern MEMBER = Pattern.compile("[a-z0-9][a-z0-9_*/@-]{0,255}=[ -+\\--<>-~]{1,256}");

    private Traceparent() {}

    /** Adds the first members of {@code tracestate} to a sampled parent. The order keeps them in memory and in its log, which others need not pay for. */
    static String withState(String parent, Headers headers) {
        String given = TraceContext.isSampled(parent) ? headers.get("tracestate") : null;
        if (given == null) {
            return parent;
        }
        StringJoiner state = new StringJoiner(",");
        for (String part : given.split(",", -1)) {
            String member = part.strip();
            if (MEMBER.matcher(member).matches() && state.length() + member.length() < MOST_STATE_CHARACTERS) {
                state.add(member);
            }
        }
        return TraceContext.of(parent, state.toString());
    }

    /** In version 00, or empty if there is no valid one. A bad trace must never cost an order. */
    static String read(Headers headers) {
        String value = headers.get("traceparent");
        if (value == null) {
            return "";
        }
        Matcher fields = VALID.matcher(value);
        if (!fields.matches()) {
            return "";
        }
        if (fields.group(1).equals("00")) {
            return fields.group(4) == null ? value : "";
        }
        // Of a later version only the ids and one flag can be understood.
        return "00" + fields.group(2) + "0" + (HexFormat.fromHexDigits(fields.group(3)) & SAMPLED);
    }
}
