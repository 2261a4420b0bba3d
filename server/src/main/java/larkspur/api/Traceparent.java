package larkspur.api;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.transport.Headers;

/** Reads W3C Trace Context's header. Nodes record no spans, so they pass it on as a proxy would. */
final class Traceparent {
    /** A repeated header arrives joined by a comma, and so is invalid. */
    private static final Pattern VALID =
            Pattern.compile("(?!ff)([0-9a-f]{2})(-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-)([0-9a-f]{2})(-[^,]*)?");

    private static final int SAMPLED = 1;

    private Traceparent() {}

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
