package larkspur.storage;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Sorts one table's rows by key. Comparing two rows would miss the CPU's cache twice, so a few bytes of each key are put
 * beside its row's number, the numbers are sorted, and only ties are looked at again.
 */
final class KeyOrder {
    private static final int DIGITS = 3;
    /** A digit is a byte plus one, or zero past the key's end. */
    private static final int DIGIT_BITS = Byte.SIZE + 1;

    /** Rows whose keys are equal before {@code depth}. */
    private record Tie(int from, int to, int depth) {}

    private KeyOrder() {}

    /** Each row is in the low half of a long, and the high halves are overwritten. No two keys may be equal. */
    static void sort(Arena arena, long[] rows) {
        Deque<Tie> ties = new ArrayDeque<>();
        for (Tie tie = new Tie(0, rows.length, 1); tie != null; tie = ties.poll()) {
            for (int i = tie.from; i < tie.to; i++) {
                if ((i - tie.from) % Arena.PREFETCHED_ROWS == 0) {
                    arena.prefetch(rows, i, Math.min(tie.to, i + Arena.PREFETCHED_ROWS), 1);
                }
                int row = (int) rows[i];
                rows[i] = digits(arena, row, tie.depth) << Integer.SIZE | row;
            }
            Arrays.sort(rows, tie.from, tie.to);
            int start = tie.from;
            for (int i = start + 1; i <= tie.to; i++) {
                if (i == tie.to || rows[i] >> Integer.SIZE != rows[start] >> Integer.SIZE) {
                    if (i - start > 1) {
                        ties.push(new Tie(start, i, tie.depth + DIGITS));
                    }
                    start = i;
                }
            }
        }
    }

    private static long digits(Arena arena, int row, int depth) {
        int length = arena.keyLength(row);
        long digits = 0;
        for (int at = depth; at < depth + DIGITS; at++) {
            digits = digits << DIGIT_BITS | (at < length ? arena.keyByte(row, at) + 1 : 0);
        }
        return digits;
    }
}
