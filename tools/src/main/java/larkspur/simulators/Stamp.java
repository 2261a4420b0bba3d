package larkspur.simulators;

import org.jspecify.annotations.Nullable;

/** The {@code Caller}, {@code Position} and {@code Answered} of a call. A simulator only compares them as text. */
record Stamp(String caller, String position, @Nullable String answered) {
    static final String FORM = "1 to 255 printable ASCII characters without spaces";
    private static final int LONGEST = 255;

    /** Whether the text can be a caller, a fence or a position. A space parts those in an index, and sorts before them. */
    static boolean isWellFormed(@Nullable String text) {
        if (text == null || text.isEmpty() || text.length() > LONGEST) {
            return false;
        }
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) <= ' ' || text.charAt(i) > '~') {
                return false;
            }
        }
        return true;
    }

    boolean hasFence(String fence) {
        return position.startsWith(fence) && position.startsWith("-", fence.length());
    }
}
