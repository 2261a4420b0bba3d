package larkspur.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import larkspur.transport.Headers;

/**
 * A shard takes an order only with a token that it issued after it last refused that key. A caller may carry the token itself.
 * For one that doesn't, the node does, and comes back with a new token only while that caller is still there.
 */
final class FencingTokens {
    static final String HEADER = "fencing-token";

    private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");
    /** A caller behind a proxy may have gone unseen, and been refused elsewhere, once its request is this old. */
    private static final Duration YOUNG = Duration.ofSeconds(1);
    /** For this long after a refusal a try from before it may still arrive, since TCP goes on sending for a closed socket. */
    private static final Duration STRAGGLING = Duration.ofMinutes(5);

    private static final Duration LONGEST_ROUND_TRIP = Duration.ofSeconds(1);

    private record Known(long token, long learnedNanos) {}

    private final Loop loop;
    private final Cluster cluster;
    private final Map<Integer, Known> byShard = new HashMap<>();

    FencingTokens(Loop loop, Cluster cluster) {
        this.loop = loop;
        this.cluster = cluster;
    }

    static OptionalLong read(Headers headers) {
        String text = headers.get(HEADER);
        if (text == null || text.isEmpty()) {
            return OptionalLong.empty();
        }
        if (!NUMBER.matcher(text).matches()) {
            throw Problem.invalid("Fencing-Token", "must be 0, or the number that an answer gave");
        }
        return OptionalLong.of(Long.parseLong(text));
    }

    /** Places an order for a caller that sent no token. The outcome is never a stale token. */
    void placeFor(Call call, int shard, PlaceOrder.Builder order, Consumer<Cluster.Outcome> then) {
        Known known = byShard.get(shard);
        Placing placing = new Placing(call, shard, order.setFencingToken(known == null ? 0 : known.token), then);
        if (known != null && loop.nanoTime() - known.learnedNanos < STRAGGLING.toNanos()) {
            placing.runIfCallerIsThere();
        } else {
            placing.run();
        }
    }

    private final class Placing implements Runnable, Consumer<Cluster.Outcome> {
        private final long sentNanos = loop.nanoTime() - cluster.recentPause().toNanos();
        private final Call call;
        private final int shard;
        private final PlaceOrder.Builder order;
        private final Consumer<Cluster.Outcome> then;
        private int doubts;

        Placing(Call call, int shard, PlaceOrder.Builder order, Consumer<Cluster.Outcome> then) {
            this.call = call;
            this.shard = shard;
            this.order = order;
            this.then = then;
        }

        /** A hang-up may be any distance behind its request, so the caller has to answer. Not every system can tell that. */
        void runIfCallerIsThere() {
            doubts = 2;
            Loop.Timer silence = loop.schedule(LONGEST_ROUND_TRIP, () -> {
                doubts = Integer.MAX_VALUE;
                then.accept(Cluster.Undecided.UNAVAILABLE);
            });
            Runnable lift = () -> {
                if (--doubts == 0) {
                    silence.cancel();
                    run();
                }
            };
            call.whenCallerAnswers(lift);
            LateWrites.afterHangUps(loop, lift);
        }

        @Override
        public void run() {
            cluster.ask(shard, Request.newBuilder().setPlace(order).build(), Duration.ZERO, call::isAbandoned, this);
        }

        @Override
        public void accept(Cluster.Outcome outcome) {
            if (!(outcome instanceof Cluster.Answered(Reply reply) && reply.getRefusal() == Refusal.STALE_TOKEN)) {
                then.accept(outcome);
                return;
            }
            // The requests that are still to be read from before a long pause must not get this token.
            if (cluster.recentPause().compareTo(YOUNG) < 0) {
                byShard.put(shard, new Known(reply.getFencingToken(), loop.nanoTime()));
            }
            if (loop.nanoTime() - sentNanos < YOUNG.toNanos()) {
                order.setFencingToken(reply.getFencingToken());
                runIfCallerIsThere();
            } else {
                then.accept(Cluster.Undecided.UNAVAILABLE);
            }
        }
    }
}
