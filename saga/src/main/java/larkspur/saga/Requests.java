package larkspur.saga;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import larkspur.platform.Loop;
import larkspur.replication.StoreId;
import larkspur.replication.Stores.Leadership;
import larkspur.rules.Answerer;
import larkspur.rules.Bytes;
import larkspur.saga.v1.Question;
import larkspur.saga.v1.Response;
import larkspur.saga.v1.Response.Trouble;
import larkspur.saga.v1.SagaMessage;

/**
 * Takes requests to the leader of a service's shard, here or on another node. While the leader changes it holds them, and
 * then sends again those that may be repeated, so that a failover costs clients time rather than an error.
 */
public final class Requests<Q extends MessageLite, R extends MessageLite> {
    /** Longer than a failover. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final Duration SWEEP_PERIOD = Duration.ofMillis(20);
    private static final Duration SUSPICIOUS_SILENCE = Duration.ofMillis(200);
    private static final int MOST_PENDING = 200_000;

    /** Why a request has no reply. It may have had its effect all the same. */
    public enum Failure {
        OVERLOADED,
        UNAVAILABLE
    }

    private final Surroundings world;
    private final Loop loop;
    private final Post post;
    private final Answerer<Q, R> service;
    private final Desk<Q, R> desk;
    private final Map<Integer, Route> routes = new HashMap<>();
    /** Starts at random, so that a reply to this node's previous life matches nothing. */
    private long lastId;

    private int pendingCount;

    Requests(Surroundings world, Post post, Answerer<Q, R> service, Desk<Q, R> desk) {
        this.world = world;
        this.loop = world.loop();
        this.post = post;
        this.service = service;
        this.desk = desk;
        this.lastId = world.random().nextLong();
    }

    /** Calls one of the two callbacks, once. {@code wait} is how long the request may wait for a change. */
    public void ask(int shard, Q request, Duration wait, Consumer<R> onReply, Consumer<Failure> onFailure) {
        if (pendingCount >= MOST_PENDING) {
            onFailure.accept(Failure.OVERLOADED);
            return;
        }
        Route route = routes.computeIfAbsent(shard, Route::new);
        route.add(new Pending(route, request, wait, onReply, onFailure));
    }

    void serve(int fromNode, StoreId store, Question question) {
        Consumer<Response.Builder> respond = response ->
                post.send(fromNode, store, SagaMessage.newBuilder().setResponse(response.setId(question.getId())));
        desk.serve(
                store,
                Bytes.decode(service.requests(), question.getRequest()),
                Duration.ofMillis(question.getWaitMillis()).toNanos(),
                reply -> respond.accept(Response.newBuilder().setReply(reply.toByteString())),
                trouble -> respond.accept(Response.newBuilder().setTrouble(trouble)));
    }

    void take(int shard, Response response) {
        Route route = routes.get(shard);
        Pending pending = route == null ? null : route.pending.get(response.getId());
        if (pending == null) {
            return;
        }
        if (response.hasReply()) {
            pending.reply(Bytes.decode(service.replies(), response.getReply()));
        } else {
            pending.trouble(response.getTrouble());
        }
    }

    /** The requests on their way to one shard, and the leader that they were sent to. */
    private final class Route {
        final StoreId store;
        final Map<Long, Pending> pending = new LinkedHashMap<>();
        final List<Pending> turnedAway = new ArrayList<>();
        Leadership leader;
        long heardNanos;
        boolean sweeping;

        Route(int shard) {
            store = new StoreId(service.name(), shard);
            leader = post.leadership(store);
        }

        void add(Pending request) {
            if (!sweeping) {
                sweeping = true;
                leader = post.leadership(store);
                heardNanos = loop.nanoTime();
                loop.schedule(SWEEP_PERIOD, this::sweep);
            }
            pendingCount++;
            pending.put(request.id, request);
            request.send();
        }

        private void sweep() {
            Leadership now = post.leadership(store);
            List<Pending> again = new ArrayList<>(now.equals(leader) ? turnedAway : pending.values());
            if (!turnedAway.isEmpty() || loop.nanoTime() - heardNanos > SUSPICIOUS_SILENCE.toNanos()) {
                heardNanos = loop.nanoTime();
                post.doubt(store);
            }
            leader = now;
            turnedAway.clear();
            again.forEach(Pending::sendAgain);
            sweeping = !pending.isEmpty();
            if (sweeping) {
                loop.schedule(SWEEP_PERIOD, this::sweep);
            }
        }
    }

    private final class Pending {
        final long id = ++lastId;
        private final Route route;
        private final Q request;
        private final long waitUntilNanos;
        private final Consumer<R> onReply;
        private final Consumer<Failure> onFailure;
        private final Loop.Timer deadline;
        private boolean mayHaveBeenServed;

        Pending(Route route, Q request, Duration wait, Consumer<R> onReply, Consumer<Failure> onFailure) {
            this.route = route;
            this.request = request;
            this.waitUntilNanos = wait.isZero() ? 0 : loop.nanoTime() + wait.toNanos();
            this.onReply = onReply;
            this.onFailure = onFailure;
            this.deadline = loop.schedule(PATIENCE.plus(wait), () -> fail(Failure.UNAVAILABLE));
        }

        void send() {
            mayHaveBeenServed = true;
            long waitNanos = waitUntilNanos == 0 ? 0 : Math.max(0, waitUntilNanos - loop.nanoTime());
            if (route.leader.node() == world.node()) {
                desk.serve(route.store, request, waitNanos, this::reply, this::trouble);
            } else {
                Question.Builder question = Question.newBuilder()
                        .setId(id)
                        .setRequest(request.toByteString())
                        .setWaitMillis((int) (waitNanos / 1_000_000));
                post.send(
                        route.leader.node(),
                        route.store,
                        SagaMessage.newBuilder().setQuestion(question));
            }
        }

        void sendAgain() {
            if (mayHaveBeenServed && !service.isRepeatable(request)) {
                fail(Failure.UNAVAILABLE);
            } else if (route.pending.containsKey(id)) {
                send();
            }
        }

        void reply(R reply) {
            route.heardNanos = loop.nanoTime();
            if (finish()) {
                onReply.accept(reply);
            }
        }

        void trouble(Trouble trouble) {
            switch (trouble) {
                case NOT_LEADER -> {
                    if (mayHaveBeenServed) {
                        mayHaveBeenServed = false;
                        route.turnedAway.add(this);
                    }
                }
                case OVERLOADED -> fail(Failure.OVERLOADED);
                case FAILED, UNRECOGNIZED -> fail(Failure.UNAVAILABLE);
            }
        }

        private void fail(Failure failure) {
            if (finish()) {
                onFailure.accept(failure);
            }
        }

        private boolean finish() {
            if (route.pending.remove(id) == null) {
                return false;
            }
            pendingCount--;
            deadline.cancel();
            return true;
        }
    }
}
