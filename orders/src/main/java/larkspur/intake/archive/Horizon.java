package larkspur.intake.archive;

import java.util.NavigableSet;

/**
 * Which orders a sweep takes, by the times of their acceptance. Sweeps keep in step with the runs of sealed files, so that a run's orders
 * leave together, and its files are dropped and not rewritten. See journal/archiving-sealed-orders.md.
 *
 * @param throughMillis this sweep takes the orders up to this time
 * @param nextMillis the next sweep should begin when the orders of this time are due
 */
public record Horizon(long throughMillis, long nextMillis) {
    /**
     * Takes the latest end of a run that is due and at most a period old, or else all that is due.
     *
     * @param dueMillis orders up to this time are old enough
     * @param periodMillis the longest that a due order may wait for its sweep
     */
    public static Horizon of(NavigableSet<Long> endsOfRuns, long dueMillis, long periodMillis) {
        long through = latestEnd(endsOfRuns, dueMillis - periodMillis, dueMillis);
        return new Horizon(through, latestEnd(endsOfRuns, dueMillis, through + periodMillis));
    }

    /** The latest end after one time and up to another, or else the latter. */
    private static long latestEnd(NavigableSet<Long> ends, long afterMillis, long throughMillis) {
        Long end = ends.floor(throughMillis);
        return end != null && end > afterMillis ? end : throughMillis;
    }
}
