package larkspur.api;

import java.util.OptionalLong;
import larkspur.transport.Headers;

/**
 * Reads a request's Fencing-Token. A shard takes a try of a refused key only with a token that it issued after the refusal, so a try that
 * a proxy has held up can't undo that refusal.
 */
final class FencingTokens {
    static final String HEADER = "fencing-token";

    private static final String NAME = "Fencing-Token";

    private boolean required;

    void require(boolean required) {
        this.required = required;
    }

    OptionalLong readForOrder(Headers headers) {
        OptionalLong token = read(headers);
        if (token.isEmpty() && required) {
            throw Problem.invalid(NAME, "is missing, and this cluster requires it: send 0 at first");
        }
        return token;
    }

    static OptionalLong read(Headers headers) {
        String text = headers.get(HEADER);
        if (text == null || text.isEmpty()) {
            return OptionalLong.empty();
        }
        long token = Query.wholeNumber(text);
        if (token < 0) {
            throw Problem.invalid(NAME, "must be 0, or the number that an answer gave");
        }
        return OptionalLong.of(token);
    }
}
