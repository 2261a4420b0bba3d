package larkspur.engine.calls;

/** Bounds on the trouble and the deadlines of some waiting calls. They may include calls that have left, so they can only rule out that one is overdue. */
final class OverdueBounds {
    private long leastOutageMillis = Long.MAX_VALUE;
    private long leastFailingSince = Long.MAX_VALUE;
    private long leastDeadline = Long.MAX_VALUE;

    void include(Task task) {
        include(task.call.deadline(), task.trouble, task.outageMillis);
    }

    /** @param deadline or 0 */
    void include(long deadline, CallTrouble trouble, long outageMillis) {
        if (deadline != 0) {
            leastDeadline = Math.min(leastDeadline, deadline);
        }
        if (trouble.isFailing()) {
            leastFailingSince = Math.min(leastFailingSince, trouble.failingSince());
        } else {
            leastOutageMillis = Math.min(leastOutageMillis, outageMillis);
        }
    }

    boolean mayHaveExpired(long providerMillis) {
        return leastDeadline != Long.MAX_VALUE && leastDeadline <= providerMillis;
    }

    /** No call has been failing for longer, whether by its own failures or by the outage clock. */
    long mostFailingMillis(long elapsedMillis, long outageClockMillis) {
        return Math.max(0, Math.max(elapsedMillis - leastFailingSince, outageClockMillis - leastOutageMillis));
    }
}
