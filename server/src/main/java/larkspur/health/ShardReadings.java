package larkspur.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import larkspur.api.Cluster;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;

/** The backlogs of the shards that this node leads. A majority confirms each reading, so a fresh one also shows that its shard can answer. */
final class ShardReadings {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    /** Each reading costs a round of Raft, which would keep an idle shard awake. But a disk can fill without a commit. */
    private static final Duration PERIOD_WHEN_IDLE = Duration.ofSeconds(10);

    private static final Duration PATIENCE = Duration.ofSeconds(4);

    private static final Request READ_BACKLOG =
            Request.newBuilder().setReadBacklog(true).build();

    private static final class Shard {
        @Nullable
        Reply reply;

        long askedNanos;
        long askedAtCommit = -1;
        boolean asking;

        /** Whether the last question got no answer, or has not got it yet. */
        boolean unanswered;

        long unansweredSinceNanos;
    }

    private final Loop loop;
    private final Cluster cluster;
    private final LatencyHistory history;
    private final Map<Integer, Shard> shards = new HashMap<>();

    ShardReadings(Loop loop, Cluster cluster, LatencyHistory history) {
        this.history = history;
        this.loop = loop;
        this.cluster = cluster;
    }

    void keepOnly(Set<Integer> led) {
        shards.keySet().retainAll(led);
    }

    void askIfDue(int number, long commit) {
        Shard shard = shards.computeIfAbsent(number, _ -> new Shard());
        long now = loop.nanoTime();
        boolean idle = shard.reply != null && isEmpty(shard.reply) && shard.askedAtCommit == commit;
        if (shard.asking
                || (shard.reply != null
                        && !shard.unanswered
                        && now - shard.askedNanos < (idle ? PERIOD_WHEN_IDLE : PERIOD).toNanos())) {
            return;
        }
        shard.unansweredSinceNanos = shard.unanswered ? shard.unansweredSinceNanos : now;
        shard.unanswered = true;
        shard.asking = true;
        shard.askedNanos = now;
        shard.askedAtCommit = commit;
        cluster.ask(number, READ_BACKLOG, Duration.ZERO, outcome -> {
            shard.asking = false;
            history.note("shard_answer", "shard " + number, (loop.nanoTime() - shard.unansweredSinceNanos) / 1000);
            if (outcome instanceof Cluster.Answered(Reply reply) && reply.hasBacklog()) {
                shard.reply = reply;
                shard.unanswered = false;
                history.note("oldest_pending", "shard " + number, reply.getOldestPendingMillis() * 1000);
            }
        });
    }

    /** Whether the shard has left a question unanswered for too long. */
    boolean isSilent(int number) {
        Shard shard = shards.get(number);
        return shard != null && shard.unanswered && loop.nanoTime() - shard.unansweredSinceNanos >= PATIENCE.toNanos();
    }

    Optional<Reply> latest(int number) {
        return Optional.ofNullable(shards.get(number)).map(shard -> shard.reply);
    }

    private static boolean isEmpty(Reply reply) {
        Backlog backlog = reply.getBacklog();
        return backlog.getMoving()
                        + backlog.getShardsStorageFull()
                        + backlog.getShardsBacklogFull()
                        + reply.getFeedBacklog().getEvents()
                == 0;
    }
}
