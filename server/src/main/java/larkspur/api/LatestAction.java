package larkspur.api;

import java.time.Duration;
import java.util.function.LongConsumer;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;

/** Finds the sequence number of the latest action in any shard, so that the next can sort after it whatever the clocks do. */
final class LatestAction {
    private static final Request READ = Request.newBuilder().setReadActions(1).build();
    /** An action on one order must not wait for other shards that are down. */
    private static final Duration PATIENCE = Duration.ofMillis(250);

    private final LongConsumer then;
    private long sequence;
    private boolean ended;

    private LatestAction(LongConsumer then) {
        this.then = then;
    }

    static void find(Loop loop, Shards shards, LongConsumer then) {
        LatestAction search = new LatestAction(then);
        shards.askAll(
                _ -> READ,
                (_, reply) -> reply.getActions().getActionsList().forEach(search::see),
                _ -> loop.schedule(PATIENCE, search::end),
                _ -> search.end());
    }

    private void see(Action action) {
        sequence = Math.max(sequence, action.getSequence());
    }

    private void end() {
        if (!ended) {
            ended = true;
            then.accept(sequence);
        }
    }
}
