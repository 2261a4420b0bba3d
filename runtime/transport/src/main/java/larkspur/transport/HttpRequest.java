package larkspur.transport;

/**
 * A whole request. Nobody changes the body once it is handed over.
 *
 * @param path as on the wire, still percent-encoded
 * @param query likewise, without the question mark; empty if there is none
 */
@SuppressWarnings("ArrayRecordComponent")
public record HttpRequest(String method, String path, String query, Headers headers, byte[] body) {
    static final byte[] NO_BODY = {};

    /** The target is a path, with a query or without. */
    public static HttpRequest of(String method, String target, Headers headers, byte[] body) {
        int mark = target.indexOf('?');
        return mark < 0
                ? new HttpRequest(method, target, "", headers, body)
                : new HttpRequest(method, target.substring(0, mark), target.substring(mark + 1), headers, body);
    }

    public static HttpRequest get(String target, Headers headers) {
        return of("GET", target, headers, NO_BODY);
    }

    public static HttpRequest post(String target, Headers headers, byte[] body) {
        return of("POST", target, headers, body);
    }

    public String target() {
        return query.isEmpty() ? path : path + '?' + query;
    }
}
