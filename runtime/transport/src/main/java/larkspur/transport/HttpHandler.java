package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

/** What a server does with its requests. Called on the loop. */
public interface HttpHandler {
    /** A HEAD request arrives as one: answer it like a GET, and the server leaves the body out. */
    void handle(Exchange exchange);

    /**
     * Words the answer to a request that was not read to its end.
     *
     * @param status 400 malformed, 408 too slow, 413 body too large, 414 or 431 head too large, 503 no room for its connection
     */
    default HttpResponse refuse(int status, String cause) {
        return HttpResponse.of(status, "text/plain; charset=utf-8", (cause + "\n").getBytes(UTF_8));
    }
}
