package larkspur.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import larkspur.api.Round;
import larkspur.engine.routing.Requests;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;

/** Finds out when a lower backlog limit holds. Until then a shard with few orders may take more, though the others have filled the limit. */
record LoweredLimit(Loop loop, IntSupplier shardCount, Requests<Request, Reply> intake) {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final Request READ =
            Request.newBuilder().setReadBacklog(true).build();

    /** Calls back with whether it was seen to hold in time. */
    void await(long limit, Consumer<Boolean> then) {
        poll(limit, loop.nanoTime() + PATIENCE.toNanos(), then);
    }

    private void poll(long limit, long deadlineNanos, Consumer<Boolean> then) {
        List<Backlog> shards = new ArrayList<>();
        Round.Question question = (shard, ended) -> intake.ask(
                shard,
                READ,
                Duration.ZERO,
                reply -> {
                    shards.add(reply.getBacklog());
                    ended.run();
                },
                _ -> ended.run());
        Round.run(loop, shardCount.getAsInt(), question, () -> {}, () -> {
            boolean holds = shards.size() == shardCount.getAsInt() && holds(limit, shards);
            if (holds || loop.nanoTime() - deadlineNanos >= 0) {
                then.accept(holds);
            } else {
                loop.schedule(PAUSE, () -> poll(limit, deadlineNanos, then));
            }
        });
    }

    /** A backlog that is past the limit keeps the shares in force above it, and then no shard may have room. */
    private static boolean holds(long limit, List<Backlog> shards) {
        return shards.stream().mapToLong(Backlog::getConfiguredLimit).sum() <= limit
                && (shards.stream().mapToLong(Backlog::getLimit).sum() <= limit
                        || shards.stream().allMatch(shard -> shard.getShardsBacklogFull() > 0));
    }
}
