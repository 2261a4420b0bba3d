package larkspur.engine.gate;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the latest calls in some trouble have in common. A call's mark is the set of its traits that are frequent among them, and
 * another call is like it if it has all of those. So an order that shares only a card with them is unlike orders that also share an item.
 */
final class Likeness {
    static final int MOST_CALLS = 32;

    /** A trait or a mark is frequent if one call in so many has it. That finds up to three troubles at a time. */
    private static final int ONE_IN = 4;

    private final long lastsNanos;
    private final ArrayDeque<int[]> calls = new ArrayDeque<>();
    private final Map<Integer, Integer> counts = new HashMap<>();
    private long addedAt;

    /** Null until it is asked for. A mark has a bit for each of these. */
    private int @Nullable [] frequent;

    private long[] marks = {};
    private int alike;

    /** @param lastsNanos after so long without a new call, all are forgotten */
    Likeness(long lastsNanos) {
        this.lastsNanos = lastsNanos;
    }

    /** An outage begins with thousands of failures in code that is not compiled yet, so most must cost little. */
    void add(Traits traits, long now) {
        boolean full = size(now) == MOST_CALLS;
        boolean crossed = count(traits.hashes(), 1);
        if (full) {
            crossed |= count(calls.getFirst(), -1);
            calls.removeFirst();
        }
        calls.addLast(traits.hashes());
        addedAt = now;
        if (!full || crossed) {
            frequent = null;
        } else if (frequent != null) {
            System.arraycopy(marks, 1, marks, 0, MOST_CALLS - 1);
            marks[MOST_CALLS - 1] = markOf(traits.hashes(), frequent);
            countAlike();
        }
    }

    /** Returns whether any of the traits has become frequent, or ceased to be. */
    private boolean count(int[] traits, int change) {
        boolean crossed = false;
        for (int trait : traits) {
            int before = counts.getOrDefault(trait, 0);
            if (before + change == 0) {
                counts.remove(trait);
            } else {
                counts.put(trait, before + change);
            }
            crossed |= Math.max(before, before + change) == least();
        }
        return crossed;
    }

    void clear() {
        calls.clear();
        counts.clear();
        frequent = null;
    }

    int size(long now) {
        if (now - addedAt >= lastsNanos && !calls.isEmpty()) {
            clear();
        }
        return calls.size();
    }

    /** Whether at least this part of the calls are alike, and there are any. */
    boolean explains(double part, long now) {
        if (size(now) == 0) {
            return false;
        }
        var _ = frequent();
        return alike >= part * calls.size();
    }

    boolean includes(Traits traits) {
        int[] common = frequent();
        return common.length > 0 && isFrequent(markOf(traits.hashes(), common));
    }

    private int[] frequent() {
        if (frequent == null) {
            int[] common = counts.entrySet().stream()
                    .filter(entry -> entry.getValue() >= least())
                    .mapToInt(Map.Entry::getKey)
                    .sorted()
                    .limit(Long.SIZE)
                    .toArray();
            marks = calls.stream().mapToLong(call -> markOf(call, common)).toArray();
            countAlike();
            frequent = common;
        }
        return frequent;
    }

    private void countAlike() {
        alike = 0;
        for (long mark : marks) {
            alike += mark != 0 && isFrequent(mark) ? 1 : 0;
        }
    }

    private boolean isFrequent(long mark) {
        int within = 0;
        for (long other : marks) {
            within += other != 0 && (other & ~mark) == 0 ? 1 : 0;
        }
        return within >= least();
    }

    private int least() {
        return Math.min(calls.size(), Math.max(2, calls.size() / ONE_IN));
    }

    private static long markOf(int[] traits, int[] common) {
        long mark = 0;
        for (int trait : traits) {
            int index = Arrays.binarySearch(common, trait);
            mark |= index < 0 ? 0 : 1L << index;
        }
        return mark;
    }
}
