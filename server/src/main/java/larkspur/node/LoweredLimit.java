package larkspur.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.intake.v1.AuditStep;
import larkspur.intake.v1.Backlog;
import larkspur.platform.Loop;

/** What the command that lowers the backlog limit asks the shards, before and after the change. */
record LoweredLimit(Loop loop, BacklogSurvey survey) {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(200);

    /** Calls back with why the limit must not be lowered now. The audit that follows needs every shard. */
    void probe(Consumer<Optional<String>> then) {
        survey.askAll(
                AuditStep.getDefaultInstance(),
                answers -> then.accept(
                        answers.silent().stream()
                                .findFirst()
                                .map(
                                        shard -> "shard " + shard
                                                + " does not answer, and under a lower limit no shard would take orders until it does")));
    }

    /** Calls back with whether every shard was seen in time to keep to the limit. */
    void await(long limit, Consumer<Boolean> then) {
        poll(limit, loop.nanoTime() + PATIENCE.toNanos(), then);
    }

    private void poll(long limit, long deadlineNanos, Consumer<Boolean> then) {
        survey.askAll(AuditStep.getDefaultInstance(), answers -> {
            boolean holds = holds(limit, answers);
            if (holds || loop.nanoTime() - deadlineNanos >= 0) {
                then.accept(holds);
            } else {
                loop.schedule(PAUSE, () -> poll(limit, deadlineNanos, then));
            }
        });
    }

    /**
     * A shard that has stored the limit keeps to it. One under a leader of 0.5.0 does not wait for an audit, so it must have no room while
     * any shard is in debt.
     */
    private static boolean holds(long limit, BacklogSurvey.Answers answers) {
        return answers.silent().isEmpty()
                && answers.sum(Backlog::getConfiguredLimit) == limit
                && (answers.sum(Backlog::getLimit) == limit
                        || answers.replies().values().stream()
                                .allMatch(reply ->
                                        reply.hasAudit() || reply.getBacklog().getShardsBacklogFull() > 0));
    }
}
