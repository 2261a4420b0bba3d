package larkspur.api;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Buckets;
import larkspur.platform.Loop;
import larkspur.platform.ShardMap;

/** Asks one shard, or all of them. */
final class Shards {
    private final Loop loop;
    private final Cluster cluster;

    Shards(Loop loop, Cluster cluster) {
        this.loop = loop;
        this.cluster = cluster;
    }

    ShardMap map() {
        return cluster.shardMap();
    }

    int count() {
        return cluster.shards();
    }

    Optional<Duration> overloadedFor(Call order) {
        Optional<Duration> spell = cluster.overloadedFor();
        if (spell.isEmpty()) {
            return spell;
        }
        int bucket = Buckets.of(order.customer());
        if (cluster.makesRoomFor(
                bucket, Objects.hash(order.customer(), order.headers().get("idempotency-key")))) {
            return Optional.empty();
        }
        cluster.countRefused(bucket);
        return spell;
    }

    int of(String customer) {
        return map().shardOf(Buckets.of(customer));
    }

    void askShardOf(String customer, Request request, Duration wait, Cluster.Listener listener) {
        cluster.ask(of(customer), request, wait, listener);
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

    /**
     * Calls back once every shard has answered or failed to. Each reply is handed over as it comes and is not kept, since
     * thousands of them may not fit in memory.
     */
    void askAll(Request.Builder request, BiConsumer<Integer, Reply> each, Consumer<Heard> done) {
        Request built = request.build();
        askAll(_ -> built, each, _ -> {}, done);
    }

    /** Gives each shard a request of its own. Also calls back, first, when the last shard is asked. */
    void askAll(
            IntFunction<Request> request,
            BiConsumer<Integer, Reply> each,
            Consumer<Heard> allAsked,
            Consumer<Heard> done) {
        Heard heard = new Heard(count());
        Round.Question question = (shard, ended) -> cluster.ask(shard, request.apply(shard), Duration.ZERO, outcome -> {
            if (outcome instanceof Cluster.Answered(Reply reply)) {
                heard.answered.set(shard);
                each.accept(shard, reply);
            }
            ended.run();
        });
        Round.run(loop, count(), question, () -> allAsked.accept(heard), () -> {
            // A shard that has split off meanwhile was not asked, and its parent may have answered without it.
            heard.shards = count();
            done.accept(heard);
        });
    }

    /** Which shards have answered one request. */
    static final class Heard {
        private static final int MOST_NAMED = 20;

        private final BitSet answered = new BitSet();
        private int shards;

        private Heard(int shards) {
            this.shards = shards;
        }

        boolean complete() {
            return answered.cardinality() == shards;
        }

        IntStream answered() {
            return answered.stream();
        }

        List<Integer> unanswered() {
            return IntStream.range(0, shards)
                    .filter(shard -> !answered.get(shard))
                    .boxed()
                    .toList();
        }

        Problem incomplete(String consequence) {
            List<Integer> silent = unanswered();
            String named = silent.size() <= MOST_NAMED
                    ? silent.toString()
                    : silent.subList(0, MOST_NAMED) + " and " + (silent.size() - MOST_NAMED) + " more";
            return Problem.unavailable("Shards " + named + " did not answer, so " + consequence + ".");
        }
    }
}
