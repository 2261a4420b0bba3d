package larkspur.intake.letters;

import larkspur.intake.tables.Tables;
import larkspur.intake.v1.LetterCounts;
import larkspur.spi.Transaction;

/**
 * Numbers a shard's dead letters as they are filed, so that a preview can name those that it saw. A cold start may be a restore,
 * which would hand the same numbers out again. So the numbers then jump at random, and the gaps are remembered.
 */
public final class LetterNumbers {
    /** More letters than a shard files between a backup and its restore. */
    private static final long SHORTEST_JUMP = 1L << 32;

    private static final long LONGEST_JUMP = 1L << 40;
    private static final int GAPS_KEPT = 100;

    private LetterNumbers() {}

    /** Every letter that is filed from now on has a higher number. */
    public static long last(Transaction tx) {
        return Tables.LETTER_COUNTS.get(tx).getLastNumber();
    }

    /** False for a number from a history that a restore has undone. */
    public static boolean wasIssued(Transaction tx, long number) {
        LetterCounts counts = Tables.LETTER_COUNTS.get(tx);
        return number <= counts.getLastNumber()
                && counts.getGapsList().stream().noneMatch(gap -> gap.getAfter() < number && number < gap.getBefore());
    }

    static long next(Transaction tx) {
        LetterCounts.Builder counts = Tables.LETTER_COUNTS.get(tx).toBuilder();
        long number = counts.getLastNumber() + 1;
        if (tx.starts() != Math.max(1, counts.getStarts())) {
            number += tx.random().nextLong(SHORTEST_JUMP, LONGEST_JUMP);
            counts.setStarts(tx.starts())
                    .addGapsBuilder()
                    .setAfter(counts.getLastNumber())
                    .setBefore(number);
            if (counts.getGapsCount() > GAPS_KEPT) {
                // Two gaps become one, so a preview from a hundred cold starts ago takes nothing.
                counts.getGapsBuilder(1).setAfter(counts.getGaps(0).getAfter());
                counts.removeGaps(0);
            }
        }
        Tables.LETTER_COUNTS.set(tx, counts.setLastNumber(number).build());
        return number;
    }
}
