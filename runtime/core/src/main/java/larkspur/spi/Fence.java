package larkspur.spi;

import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Names one run of a Raft group, from a cold start or a recovery to the next. A provider takes the group's calls only under the
 * fence that was last installed there. The text has a fixed width, so it sorts as the numbers do.
 *
 * @param timeline rises with each recovery, from 0
 * @param starts rises with each fence that the group draws
 * @param random tells apart the fences that two copies of one group draw
 */
public record Fence(int timeline, int starts, long random) {
    private static final Pattern FORM = Pattern.compile("[0-7][0-9a-f]{7}-[0-7][0-9a-f]{7}-[0-9a-f]{16}");
    private static final long RECOVERY_BITS = -1L << 40;
    private static final HexFormat HEX = HexFormat.of();

    /** Throws {@link IllegalArgumentException} if the text is not that of a fence. */
    public static Fence parse(String text) {
        if (!FORM.matcher(text).matches()) {
            throw new IllegalArgumentException("not a fence");
        }
        return new Fence(
                HexFormat.fromHexDigits(text, 0, 8),
                HexFormat.fromHexDigits(text, 9, 17),
                HexFormat.fromHexDigitsToLong(text, 18, 34));
    }

    /** The fence that follows this one. Within a timeline it keeps the bits that tell which recovery began that timeline. */
    public Fence next(int nextTimeline, RandomGenerator draws) {
        long kept = nextTimeline == timeline ? RECOVERY_BITS : 0;
        return new Fence(nextTimeline, starts + 1, (random & kept) | (draws.nextLong() & ~kept));
    }

    /** Whether both descend from one recovery. Two copies of a cluster may each have reached the same timeline by a recovery of its own. */
    public boolean sharesRecoveryWith(Fence other) {
        return timeline == other.timeline && ((random ^ other.random) & RECOVERY_BITS) == 0;
    }

    public String text() {
        return HEX.toHexDigits(timeline) + '-' + HEX.toHexDigits(starts) + '-' + HEX.toHexDigits(random);
    }

    /** Of two fences that copies of a group drew at the same count, neither is older. */
    public boolean isOlderThan(Fence other) {
        return timeline != other.timeline ? timeline < other.timeline : starts < other.starts;
    }

    @Override
    public String toString() {
        return text();
    }
}
