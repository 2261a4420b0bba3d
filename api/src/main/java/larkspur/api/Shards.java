package larkspur.api;

import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Buckets;

/** Asks one shard, or all of them. */
final class Shards {
    private final Cluster cluster;

    Shards(Cluster cluster) {
        this.cluster = cluster;
    }

    int count() {
        return cluster.shards();
    }

    int of(String customer) {
        return Buckets.shardOf(Buckets.of(customer), count());
    }

    /** Whatever is not a proper reply goes to {@code failed}. */
    void ask(int shard, Request.Builder request, Duration wait, Consumer<Problem> failed, Consumer<Reply> replied) {
        cluster.ask(shard, request.build(), wait, outcome -> {
            switch (outcome) {
                case Cluster.Answered(Reply reply)
                when reply.hasRefusal() -> failed.accept(Problem.of(reply.getRefusal()));
                case Cluster.Answered(Reply reply) -> replied.accept(reply);
                case Cluster.Undecided undecided -> failed.accept(Problem.of(undecided));
            }
        });
    }

    /** Calls back once every shard has answered or failed to. The result fills up until then. */
    Answers askAll(Request.Builder request, Consumer<Answers> done) {
        Answers answers = new Answers(count());
        Request built = request.build();
        for (int shard = 0; shard < answers.shards; shard++) {
            int asked = shard;
            cluster.ask(shard, built, Duration.ZERO, outcome -> {
                if (outcome instanceof Cluster.Answered(Reply reply)) {
                    answers.byShard.put(asked, reply);
                }
                if (++answers.ended == answers.shards) {
                    done.accept(answers);
                }
            });
        }
        return answers;
    }

    /** What the shards said to one request. */
    static final class Answers {
        private final SortedMap<Integer, Reply> byShard = new TreeMap<>();
        private final int shards;
        private int ended;

        private Answers(int shards) {
            this.shards = shards;
        }

        SortedMap<Integer, Reply> byShard() {
            return byShard;
        }

        <T> List<T> all(Function<Reply, List<T>> items) {
            return byShard.values().stream()
                    .flatMap(reply -> items.apply(reply).stream())
                    .toList();
        }

        boolean complete() {
            return byShard.size() == shards;
        }

        List<Integer> unanswered() {
            return IntStream.range(0, shards)
                    .filter(shard -> !byShard.containsKey(shard))
                    .boxed()
                    .toList();
        }

        Problem incomplete(String consequence) {
            return Problem.unavailable("Shards " + unanswered() + " did not answer, so " + consequence + ".");
        }
    }
}
