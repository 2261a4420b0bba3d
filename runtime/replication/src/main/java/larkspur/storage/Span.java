package larkspur.storage;

/** The times from one up to and including another, in milliseconds. It is empty if the first is after the last. */
public record Span(long firstMillis, long lastMillis) {
    public static final Span ALL = new Span(Long.MIN_VALUE, Long.MAX_VALUE);
    static final Span EMPTY = new Span(Long.MAX_VALUE, Long.MIN_VALUE);

    boolean holds(long millis) {
        return firstMillis <= millis && millis <= lastMillis;
    }

    boolean holds(Span other) {
        return firstMillis <= other.firstMillis && other.lastMillis <= lastMillis;
    }

    /** Whether a read of this span must look at rows with these times. Rows without a time are found only by a read of all. */
    boolean reaches(Span rows) {
        return holds(ALL) || (firstMillis <= rows.lastMillis && rows.firstMillis <= lastMillis);
    }

    Span with(long otherFirstMillis, long otherLastMillis) {
        return new Span(Math.min(firstMillis, otherFirstMillis), Math.max(lastMillis, otherLastMillis));
    }
}
