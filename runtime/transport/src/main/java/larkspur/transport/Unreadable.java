package larkspur.transport;

/** Why the server did not read a request to its end. */
record Unreadable(int status, String cause) {
    static final Unreadable TOO_SLOW =
            new Unreadable(408, "The request did not arrive within " + Caller.REQUEST_SECONDS + " seconds.");
    static final Unreadable LINE_TOO_LONG =
            new Unreadable(414, "The request line is longer than " + Http2Endpoint.MAX_HEAD_BYTES + " bytes.");
    static final Unreadable HEAD_TOO_LARGE =
            new Unreadable(431, "The headers are larger than " + Http2Endpoint.MAX_HEAD_BYTES + " bytes.");
    /** The decoder's own message may quote a header's value, and so a key. */
    static final Unreadable MALFORMED =
            new Unreadable(400, "The request is not valid HTTP: check its request line, headers and chunk sizes.");

    static final Unreadable NO_HOST = new Unreadable(400, "The request must have exactly one Host header.");

    static final Unreadable PLAIN_TEXT =
            new Unreadable(HttpServer.NEEDS_TLS, "This port speaks only TLS: use https://, with the cluster's CA.");

    static final Unreadable NO_ROOM = new Unreadable(503, "The server has too many connections.");

    static Unreadable bodyOver(int maxBytes) {
        return new Unreadable(413, "The body is larger than " + maxBytes + " bytes.");
    }
}
