package larkspur.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Reads the body of a batch: a line for each call, with its operation, its own headers as {@code name=value}, and its JSON. */
final class BatchLines {
    static final String PATH = "/v1/batch";

    private static final String PATHS_OF_CALLS = "/v1/";
    private static final String KEY = "idempotency-key";
    private static final String CONTENT_TYPE = "content-type";
    private static final Headers JSON = Headers.of(CONTENT_TYPE, "application/json");
    static final Headers TEXT = Headers.of(CONTENT_TYPE, "text/plain; charset=utf-8");

    private static final Pattern OPERATION = Pattern.compile("[a-z]+");

    private BatchLines() {}

    /**
     * Returns each call as it would have come by itself.
     *
     * @throws IllegalArgumentException with words for the caller, if any line is not a call
     */
    static List<HttpRequest> read(HttpRequest batch) {
        Headers shared = batch.headers()
                .without(CONTENT_TYPE)
                .withoutVarying()
                .without("content-length")
                .without(KEY)
                .with(JSON);
        byte[] bytes = batch.body();
        List<HttpRequest> calls = new ArrayList<>();
        for (int start = 0; start < bytes.length; ) {
            if (calls.size() == Batch.MOST_CALLS) {
                throw new IllegalArgumentException("a batch has at most " + Batch.MOST_CALLS + " lines");
            }
            int end = find(bytes, '\n', start, bytes.length);
            calls.add(readCall(bytes, start, end, shared, calls.size()));
            start = end + 1;
        }
        if (calls.isEmpty()) {
            throw new IllegalArgumentException("a batch needs a line for each of its calls, and has none");
        }
        return calls;
    }

    private static HttpRequest readCall(byte[] bytes, int start, int end, Headers shared, int index) {
        int space = find(bytes, ' ', start, end);
        String operation = new String(bytes, start, space - start, ISO_8859_1);
        Headers headers = shared;
        int at = space + 1;
        for (; at < end && bytes[at] != '{'; at = space + 1) {
            space = find(bytes, ' ', at, end);
            int equals = find(bytes, '=', at, space);
            if (equals == space) {
                throw notACall(index);
            }
            headers = headers.with(
                    new String(bytes, at, equals - at, ISO_8859_1), Arrays.copyOfRange(bytes, equals + 1, space));
        }
        if (at >= end || !headers.has(KEY) || !OPERATION.matcher(operation).matches()) {
            throw notACall(index);
        }
        return new HttpRequest("POST", PATHS_OF_CALLS + operation, "", headers, Arrays.copyOfRange(bytes, at, end));
    }

    private static IllegalArgumentException notACall(int index) {
        return new IllegalArgumentException(
                "line " + index + " of the batch is not like: authorize idempotency-key=KEY {\"order\": ...}");
    }

    /** Returns the end if the character is not there. */
    private static int find(byte[] bytes, char wanted, int from, int end) {
        int at = from;
        while (at < end && bytes[at] != wanted) {
            at++;
        }
        return at;
    }
}
