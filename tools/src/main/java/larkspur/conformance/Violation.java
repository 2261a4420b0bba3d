package larkspur.conformance;

import org.jspecify.annotations.Nullable;

/** What an adapter did that breaks a rule, in words for its author. */
final class Violation extends RuntimeException {
    private static final long serialVersionUID = 1;

    Violation(String message) {
        super(message);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static void require(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            throw new Violation(format.formatted(arguments));
        }
    }
}
