package larkspur.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

/** A whole response. The server adds the date, and the length where it is needed. Nobody changes the body once it is handed over. */
@SuppressWarnings("ArrayRecordComponent")
public record HttpResponse(int status, Headers headers, byte[] body) implements HttpClient.Result {
    public static final int NOT_MODIFIED = 304;

    public static HttpResponse notModified(Headers headers) {
        return new HttpResponse(NOT_MODIFIED, headers, HttpRequest.NO_BODY);
    }

    public static HttpResponse of(int status, String contentType, byte[] body) {
        return new HttpResponse(status, Headers.of("content-type", contentType), body);
    }

    public HttpResponse with(String name, String value) {
        return new HttpResponse(status, headers.with(name, value), body);
    }

    public String text() {
        return new String(body, UTF_8);
    }
}
