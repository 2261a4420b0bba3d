package larkspur.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import larkspur.intake.orders.RefusedKeys;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.transport.Headers;

/**
 * A shard takes a try of a refused key only with a token that it issued after the refusal. From cluster version 5 it lists those keys,
 * and their callers must bring the token themselves. Before that, and for five minutes after, it can't tell them from others. So to a caller
 * that sent no token the node lends one, by when the key may last have been refused:
 *
 * <ul>
 *   <li>Before the request was sent: at once.
 *   <li>While it may have been on its way: once the caller has shown that it still waits.
 *   <li>After it may have arrived: not at all.
 * </ul>
 */
final class FencingTokens {
    static final String HEADER = "fencing-token";

    private static final String NAME = "Fencing-Token";
    private static final Duration LONGEST_ROUND_TRIP = Duration.ofSeconds(1);

    /** Every refusal that the token overrides came before this node first learned it. */
    private record Known(long token, long learnedNanos) {}

    private final Loop loop;
    private final Cluster cluster;
    private final Map<Integer, Known> byShard = new HashMap<>();
    private boolean required;

    FencingTokens(Loop loop, Cluster cluster) {
        this.loop = loop;
        this.cluster = cluster;
    }

    void require(boolean required) {
        this.required = required;
    }

    OptionalLong readForOrder(Headers headers) {
        OptionalLong token = read(headers);
        if (token.isEmpty() && required) {
            throw Problem.invalid(NAME, "is missing, and this cluster requires it: send 0 at first");
        }
        return token;
    }

    static OptionalLong read(Headers headers) {
        String text = headers.get(HEADER);
        if (text == null || text.isEmpty()) {
            return OptionalLong.empty();
        }
        long token = Query.wholeNumber(text);
        if (token < 0) {
            throw Problem.invalid(NAME, "must be 0, or the number that an answer gave");
        }
        return OptionalLong.of(token);
    }

    /** Whether the request makes something under a key, and came without a token. */
    static boolean needsOne(Request request) {
        return (request.hasPlace() && !request.getPlace().hasFencingToken())
                || (request.hasRefund() && !request.getRefund().hasFencingToken())
                || (request.hasAddShipment() && !request.getAddShipment().hasFencingToken());
    }

    /** Asks for a caller that sent no token. The outcome is a stale token only if this very key was refused. */
    void askFor(Call call, int shard, Request.Builder request, Cluster.Listener then) {
        Placing placing = new Placing(call, shard, request.setTokenIsLent(true), then);
        Known known = byShard.get(shard);
        // Token 0 overrides no refusal, so any request may carry it.
        placing.ask(known != null && known.learnedNanos - placing.sentAfterNanos <= 0 ? known.token : 0);
    }

    private Known learn(int shard, long token) {
        return byShard.compute(
                shard, (_, old) -> old != null && old.token == token ? old : new Known(token, loop.nanoTime()));
    }

    private final class Placing implements Cluster.Listener {
        /** At the earliest, since it may have lain in its socket. */
        private final long arrivedNanos;

        private final long sentAfterNanos;
        private final Call call;
        private final int shard;
        private final Request.Builder request;
        private final Cluster.Listener then;
        private int doubts;

        Placing(Call call, int shard, Request.Builder request, Cluster.Listener then) {
            this.arrivedNanos = loop.nanoTime()
                    - call.heldNanos()
                    - cluster.recentPause().plus(LoadMonitor.UNNOTICED_PAUSE).toNanos();
            this.sentAfterNanos = call.sentAfterNanos().orElse(arrivedNanos - RefusedKeys.LONGEST_TRANSIT.toNanos());
            this.call = call;
            this.shard = shard;
            this.request = request;
            this.then = then;
        }

        void ask(long token) {
            switch (request.getKindCase()) {
                case REFUND -> request.setRefund(request.getRefund().toBuilder().setFencingToken(token));
                case ADD_SHIPMENT ->
                    request.setAddShipment(request.getAddShipment().toBuilder().setFencingToken(token));
                default -> request.setPlace(request.getPlace().toBuilder().setFencingToken(token));
            }
            cluster.ask(shard, request.build(), Duration.ZERO, this);
        }

        @Override
        public void forwardedTo(int leader) {
            then.forwardedTo(leader);
        }

        @Override
        public boolean isGone() {
            return then.isGone();
        }

        @Override
        public void accept(Cluster.Outcome outcome) {
            if (!(outcome instanceof Cluster.Answered(Reply reply) && reply.getRefusal() == Refusal.STALE_TOKEN)
                    || reply.getKeyWasRefused()) {
                then.accept(outcome);
                return;
            }
            Known known = learn(shard, reply.getFencingToken());
            long unrefusedNanos =
                    Math.max(MILLISECONDS.toNanos(reply.getUnrefusedMillis()), loop.nanoTime() - known.learnedNanos);
            long refusedNanos = loop.nanoTime() - unrefusedNanos;
            if (refusedNanos - sentAfterNanos < 0) {
                ask(known.token);
            } else if (refusedNanos - arrivedNanos < 0) {
                askIfCallerIsThere(known.token);
            } else {
                then.accept(Cluster.Undecided.UNAVAILABLE);
            }
        }

        /** A hang-up may be any distance behind its request, so the caller has to answer. */
        private void askIfCallerIsThere(long token) {
            doubts = 2;
            Loop.Timer silence = loop.schedule(LONGEST_ROUND_TRIP, () -> {
                doubts = Integer.MAX_VALUE;
                then.accept(Cluster.Undecided.UNAVAILABLE);
            });
            Runnable lift = () -> {
                if (--doubts == 0) {
                    silence.cancel();
                    ask(token);
                }
            };
            call.whenCallerAnswers(lift);
            LateWrites.afterHangUps(loop, lift);
        }
    }
}
