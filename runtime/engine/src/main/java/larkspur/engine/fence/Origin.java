package larkspur.engine.fence;

/**
 * Who sends a request, and how far that sender had got, as the headers {@code Caller} and {@code Position} spell them. All the
 * requests that follow one commit share one object.
 */
public record Origin(String caller, String position, String answered) {
    /** A position begins with its timeline. */
    private static final int TIMELINE_DIGITS = 8;

    /** Without the position of an earlier call that got a verdict. */
    public Origin(String caller, String position) {
        this(caller, position, "");
    }

    public boolean sharesTimelineWith(String otherPosition) {
        return position.regionMatches(0, otherPosition, 0, TIMELINE_DIGITS);
    }
}
