package larkspur.engine.routing;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.engine.flow.Admission;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.Question;
import larkspur.engine.v1.Response;
import larkspur.engine.v1.Response.Trouble;
import larkspur.engine.v1.SagaMessage;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
import larkspur.platform.RequestQueue;
import larkspur.replication.Stores.Leadership;
import larkspur.spi.Bytes;
import larkspur.spi.RequestHandler;
import org.jspecify.annotations.Nullable;

/**
 * Takes requests to the leader of a service's shard, here or on another node. While the leader changes it holds them, and
 * then sends again those that may be repeated, so that a failover costs clients time rather than an error.
 *
 * <p>A refusal promises that a write had no effect, so no stray copy of the write may be served after it. A write is
 * therefore addressed to one term, which takes it at most once, and only the reply of the latest term that was asked counts.
 * By the time that term replies, no earlier one can commit.
 */
public final class Requests<Q extends MessageLite, R extends MessageLite> {
    /** How long a request waits for its reply. It is longer than a failover. */
    static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final Duration SWEEP_PERIOD = Duration.ofMillis(20);
    private static final Duration SUSPICIOUS_SILENCE = Duration.ofMillis(200);
    /** A node that hears none of a shard's replicas for this long is cut off, and its clients had better try another. */
    private static final Duration CUT_OFF = Duration.ofSeconds(1);
    /** The same if only the leader is silent. Had it died, the others would have named another by now. */
    private static final Duration LINK_CUT = Duration.ofSeconds(2);

    /** How often a route with waiting requests looks for lost messages. A lost one would leave its request asleep. */
    private static final Duration LOSS_CHECK_PERIOD = Duration.ofMillis(500);

    /** How long a forwarded request may wait for the loop. Its refusal must be back well within its asker's patience. */
    private static final Duration PATIENCE_IN_QUEUE = Duration.ofSeconds(1);

    /** Another node has spent time on a forwarded request, which would be lost. */
    private static final int FORWARDED_WEIGHT = 4;

    /** An allowance for the objects of a forwarded request that waits. */
    private static final int FORWARDED_BYTES = 512;

    private static final int MOST_HURRIED = 200_000;

    /** Bounds a node's requests that wait for a change, both sent and served. They have a bound of their own, so that they crowd out no order. */
    public static final int MOST_WAITING = 100_000;

    /** Why a request has no reply. It may have had its effect all the same, unless the asker has heard {@link Asker#tookNoEffect}. */
    public enum Failure {
        OVERLOADED,
        UNAVAILABLE,
        /** The shard serves nobody until it has been recovered. */
        CLOSED,
        /** The request needs old rows, whose file is still on its way to the leader. */
        FILE_ABSENT
    }

    private final NodeContext world;
    private final Loop loop;
    private final LeaderRouter router;
    private final RequestHandler<Q, R> service;
    private final RequestServer<Q, R> server;
    private final RequestQueue queue;
    private final Map<Integer, RequestQueue.Lane> lanesByKind = new HashMap<>();
    private final Admission admission;
    private final LoadMonitor load;
    private final Map<Integer, Route> routes = new HashMap<>();
    private final Map<Integer, Duration> longWaits = new HashMap<>();
    /** Differs for each process of the node. Request ids count on from it, so a reply to an earlier process matches nothing. */
    private final long life;

    private long lastId;

    private int hurriedCount;
    private int waitingCount;
    private boolean sweeping;
    private boolean stopping;

    public Requests(
            NodeContext world,
            LeaderRouter router,
            RequestHandler<Q, R> service,
            RequestServer<Q, R> server,
            RequestQueue queue,
            Admission admission) {
        this.queue = queue;
        this.world = world;
        this.loop = world.loop();
        this.router = router;
        this.service = service;
        this.server = server;
        this.admission = admission;
        this.load = loop.load();
        this.life = world.random().nextLong();
        this.lastId = life;
    }

    /** Calls one of the two callbacks, once. {@code wait} is how long the request may wait for a change. */
    public void ask(int shard, Q request, Duration wait, Consumer<R> onReply, Consumer<Failure> onFailure) {
        ask(shard, request, wait, Asker.of(onReply, onFailure));
    }

    public void ask(int shard, Q request, Duration wait, Asker<R> asker) {
        ask(shard, request, wait, asker, true);
    }

    /** @param isFirst no copy of the request has gone to another shard */
    private void ask(int shard, Q request, Duration wait, Asker<R> asker, boolean isFirst) {
        if (wait.isZero() ? hurriedCount >= MOST_HURRIED : waitingCount >= MOST_WAITING) {
            if (isFirst) {
                asker.tookNoEffect();
            }
            asker.failed(Failure.OVERLOADED);
            return;
        }
        Route route = routes.computeIfAbsent(shard, Route::new);
        Pending pending = new Pending(route, request, wait, asker, isFirst);
        if (!wait.isZero()) {
            asker.mayEndWait(pending::endWait);
        }
        route.add(pending);
        if (!sweeping) {
            sweeping = true;
            sweepLater();
        }
    }

    /**
     * Lets a caller turn new work away before it spends anything on reading it.
     *
     * @return for how long this node has been overloaded, or nothing if the caller may {@link #ask}
     */
    public Optional<Duration> overloadedFor() {
        return admission.hasRoom() ? Optional.empty() : Optional.of(admission.spell());
    }

    /** See {@link Admission#expectColdCode}. */
    public void expectColdCode(int perSecond) {
        admission.expectColdCode(perSecond);
    }

    /** See {@link Admission#makesRoomFor}. */
    public boolean makesRoomFor(int bucket, int keyHash) {
        return admission.makesRoomFor(bucket, keyHash);
    }

    /** A caller has turned a request away for want of time. It is part of its shard's load all the same. */
    public void countRefused(int bucket) {
        server.countRefused(new StoreId(service.name(), router.shardMap().shardOf(bucket)), bucket);
    }

    /** Whether this node leads a shard that could only hold requests for now, as it does while a cold start checks its lease. */
    public boolean leadsAShardThatIsAboutToServe() {
        return IntStream.range(0, router.shardMap().count())
                .anyMatch(shard -> server.isAboutToServe(new StoreId(service.name(), shard)));
    }

    /** See {@link LoadMonitor#recentPause}. */
    public Duration recentPause() {
        return load.recentPause();
    }

    /** By shard, the longest that it has kept a request waiting since the last call. It leaves out waits that are ordinary. */
    public Map<Integer, Duration> takeLongWaits() {
        Map<Integer, Duration> taken = Map.copyOf(longWaits);
        longWaits.clear();
        return taken;
    }

    /** Where callers' requests wait for the loop, beside those that other nodes have forwarded. */
    public RequestQueue queue() {
        return queue;
    }

    public MemoryBudget budget() {
        return world.budget();
    }

    /** The node is about to stop. Requests that wait for a change get the answer of this moment, and so do later ones. */
    public void stopWaiting() {
        stopping = true;
        for (Route route : List.copyOf(routes.values())) {
            route.waiting.toList().forEach(Pending::stopWaiting);
        }
    }

    public void serve(int fromNode, StoreId store, Question question) {
        RemoteRequester requester = new RemoteRequester(fromNode, store, question);
        if (question.hasTerm() && !leads(store, question.getTerm())) {
            requester.trouble(Trouble.NOT_LEADER);
            return;
        }
        if (question.hasTerm() && server.isRepeat(store, question)) {
            return;
        }
        if (question.hasTerm() && load.recentPause().compareTo(PATIENCE) >= 0) {
            // The node that asked has probably given it up.
            requester.trouble(Trouble.FAILED);
        } else if (!server.hasStore(store)) {
            // A write must not wait for the store, which alone could tell it from a repeat.
            requester.trouble(Trouble.NOT_LEADER);
        } else {
            lanesByKind
                    .computeIfAbsent(
                            service.kindOf(requester.request), _ -> queue.newLane(FORWARDED_WEIGHT, PATIENCE_IN_QUEUE))
                    .submit(requester);
        }
    }

    /** The node that forwarded this question wants its answer now. */
    public void endWait(long questionId) {
        server.endWait(questionId);
    }

    public void take(int shard, Response response) {
        router.hearOfShards(response.getShards());
        Route route = routes.get(shard);
        Pending pending = route == null ? null : route.forwarded.get(response.getId());
        if (pending == null || !pending.heeds(response.getTerm())) {
            return;
        }
        if (response.getShed()) {
            pending.route.throttleOf(pending.request).shed(service.bucketOf(pending.request), loop.recentNanos());
            pending.shed();
        } else if (response.hasReply()) {
            pending.route.throttleOf(pending.request).answered();
            pending.asker.forwardedTo(pending.route.leader.node());
            pending.reply(response.getTerm(), Bytes.decode(service.replies(), response.getReply()));
        } else {
            pending.trouble(response.getTrouble());
        }
        // Replies come in batches, one for each commit, so their answers need not wait for a tick to share a packet.
        world.ticker().hurry();
    }

    private void sweepLater() {
        long stalledBefore = load.stalledNanos();
        loop.schedule(SWEEP_PERIOD, () -> sweep(load.stalledNanos() - stalledBefore));
    }

    private void sweep(long stalledNanos) {
        List.copyOf(routes.values()).forEach(route -> route.sweep(stalledNanos));
        sweeping = hurriedCount + waitingCount > 0;
        if (sweeping) {
            sweepLater();
        }
    }

    private boolean leads(StoreId store, int term) {
        Leadership leader = router.leadership(store);
        return leader.node() == world.node() && leader.term() == term;
    }

    /** The node that forwarded a request. */
    private final class RemoteRequester implements RequestServer.Requester<R>, RequestQueue.Request {
        private final int node;
        private final StoreId store;
        private final Response.Builder response;
        private final Question question;
        private final Q request;
        private boolean confirmed;

        RemoteRequester(int node, StoreId store, Question question) {
            this.node = node;
            this.store = store;
            this.response = Response.newBuilder()
                    .setId(question.getId())
                    .setTerm(question.getTerm())
                    .setShards(router.shardMap().count());
            this.question = question;
            this.request = Bytes.decode(service.requests(), question.getRequest());
        }

        @Override
        public int sender() {
            int bucket = service.bucketOf(request);
            return bucket == RequestHandler.NO_BUCKET ? Long.hashCode(id()) : bucket;
        }

        @Override
        public int bytes() {
            return FORWARDED_BYTES + 2 * question.getRequest().size();
        }

        @Override
        public void serve(long waitedNanos) {
            response.setShards(router.shardMap().count());
            if (question.hasTerm() && !leads(store, question.getTerm())) {
                trouble(Trouble.NOT_LEADER);
                return;
            }
            confirmed = router.isConfirmed(node, store, question);
            long waitNanos = Duration.ofMillis(question.getWaitMillis()).toNanos();
            server.serve(store, request, question.getTerm(), waitNanos, this);
        }

        @Override
        public void refuse() {
            server.countRefused(store, service.bucketOf(request));
            shed();
        }

        @Override
        public void shed() {
            response.setShed(true);
            trouble(Trouble.OVERLOADED);
        }

        @Override
        public void whenConfirmed(ServiceStore leader, Runnable reply) {
            if (confirmed) {
                leader.whenCommitted(reply);
            } else {
                leader.whenConfirmed(reply);
            }
            leader.hurry();
        }

        @Override
        public long id() {
            return response.getId();
        }

        @Override
        public boolean isGone() {
            return false;
        }

        @Override
        public void reply(int term, R reply) {
            router.send(node, store, SagaMessage.newBuilder().setResponse(response.setReply(reply.toByteString())));
        }

        @Override
        public void trouble(Trouble trouble) {
            router.send(node, store, SagaMessage.newBuilder().setResponse(response.setTrouble(trouble)));
        }
    }

    /** The requests on their way to one shard, and the leader that they were sent to. */
    private final class Route {
        final StoreId store;
        /** Oldest first. All have the same patience, so the sweep stands in for a timer for each. */
        final IntrusiveList<Pending> hurried = new IntrusiveList<>();
        /** The requests that may wait for a change, and have timers. */
        final IntrusiveList<Pending> waiting = new IntrusiveList<>();
        /** The requests of either kind that were sent to another node, by id. */
        final Map<Long, Pending> forwarded = new HashMap<>();

        final List<Pending> turnedAway = new ArrayList<>();
        final Map<Integer, Throttle> throttlesByKind = new HashMap<>();
        Leadership leader;
        long heardNanos;
        long inTouchNanos;
        long leaderInTouchNanos;
        /** Until then a new request gets no patience of its own. */
        long cutOffUntilNanos = loop.nanoTime();

        long lossCheckedNanos = loop.nanoTime();
        long lostWithLeader;
        boolean inUse;

        long oldestId;
        Duration oldestWait = Duration.ZERO;

        Route(int shard) {
            store = new StoreId(service.name(), shard);
            leader = router.leadership(store);
        }

        void add(Pending request) {
            if (!inUse) {
                inUse = true;
                leader = router.leadership(store);
                lostWithLeader = router.lostWith(leader.node());
                heardNanos = loop.nanoTime();
                if (heardNanos - cutOffUntilNanos >= 0) {
                    inTouchNanos = heardNanos;
                    leaderInTouchNanos = heardNanos;
                }
                if (leader.term() == 0) {
                    router.doubt(store);
                }
            }
            request.count(1);
            request.list().addLast(request);
            request.send();
        }

        Throttle throttleOf(Q request) {
            return throttlesByKind.computeIfAbsent(service.kindOf(request), _ -> new Throttle());
        }

        boolean throttles(Q request) {
            Throttle throttle = throttleOf(request);
            long now = loop.recentNanos();
            return throttle.isOn(now) && !throttle.allows(service.bucketOf(request), service.weightOf(request), now);
        }

        private List<Pending> all() {
            return Stream.concat(hurried.toList().stream(), waiting.toList().stream())
                    .toList();
        }

        /** While this node was stalled, as one that is starting can be, it could hear nobody. That is not held against them. */
        void sweep(long stalledNanos) {
            if (!inUse) {
                return;
            }
            inTouchNanos += Math.min(stalledNanos, loop.nanoTime() - inTouchNanos);
            leaderInTouchNanos += Math.min(stalledNanos, loop.nanoTime() - leaderInTouchNanos);
            noteWait();
            for (Pending oldest = hurried.first(); oldest != null && oldest.isOverdue(); oldest = hurried.first()) {
                oldest.fail(Failure.UNAVAILABLE);
            }
            if (!router.isUnanswered(store)) {
                inTouchNanos = loop.nanoTime();
            }
            long silenceNanos = Math.min(
                    loop.nanoTime() - leaderInTouchNanos,
                    router.silenceNanos(router.leadership(store).node()));
            if (loop.nanoTime() - inTouchNanos > CUT_OFF.toNanos() || silenceNanos > LINK_CUT.toNanos()) {
                cutOffUntilNanos = loop.nanoTime() + CUT_OFF.toNanos();
                router.doubt(store);
                all().forEach(request -> request.fail(Failure.UNAVAILABLE));
            }
            Leadership now = router.leadership(store);
            List<Pending> again = now.equals(leader) ? List.copyOf(turnedAway) : all();
            if (!turnedAway.isEmpty() || loop.nanoTime() - heardNanos > SUSPICIOUS_SILENCE.toNanos()) {
                heardNanos = loop.nanoTime();
                router.doubt(store);
            }
            if (!now.equals(leader)) {
                lostWithLeader = router.lostWith(now.node());
                throttlesByKind.clear();
            }
            leader = now;
            turnedAway.clear();
            again.forEach(Pending::sendAgain);
            resendWaitsAfterALoss();
            inUse = !hurried.isEmpty() || !waiting.isEmpty();
        }

        /** It counts sweeps, so that a stall of this node is not held against the shard. */
        private void noteWait() {
            Pending oldest = hurried.first();
            long id = oldest == null ? 0 : oldest.id;
            oldestWait = id != 0 && id == oldestId ? oldestWait.plus(SWEEP_PERIOD) : Duration.ZERO;
            oldestId = id;
            if (oldestWait.compareTo(SUSPICIOUS_SILENCE) >= 0) {
                longWaits.merge(store.shard(), oldestWait, BinaryOperator.maxBy(Duration::compareTo));
            }
        }

        private void resendWaitsAfterALoss() {
            if (waiting.isEmpty()
                    || leader.node() == world.node()
                    || loop.nanoTime() - lossCheckedNanos < LOSS_CHECK_PERIOD.toNanos()) {
                return;
            }
            lossCheckedNanos = loop.nanoTime();
            router.doubt(store);
            if (lostWithLeader != router.lostWith(leader.node())) {
                lostWithLeader = router.lostWith(leader.node());
                waiting.toList().forEach(Pending::sendAgain);
            }
        }
    }

    private final class Pending extends IntrusiveList.Element<Pending> implements RequestServer.Requester<R> {
        final long id = ++lastId;
        private final long askedNanos = loop.recentNanos();
        private final Route route;
        private final Q request;
        private long waitUntilNanos;
        private final Asker<R> asker;
        private final boolean writes;
        private Loop.@Nullable Timer deadline;
        /** A guess at the leader has term 0, which is not enough for a write. */
        private int latestTerm = 1;

        /** Answers don't say which copy they are to, so after a second one none shows that the request took no effect. */
        private int copiesSent;

        private boolean mayHaveBeenServed;
        private boolean wasForwarded;
        private boolean finished;

        Pending(Route route, Q request, Duration wait, Asker<R> asker, boolean isFirst) {
            this.copiesSent = isFirst ? 0 : 1;
            this.route = route;
            this.asker = asker;
            this.request = request;
            this.writes = service.isWrite(request);
            this.waitUntilNanos = wait.isZero() ? 0 : askedNanos + wait.toNanos();
            this.deadline = wait.isZero() ? null : failAfter(stopping ? PATIENCE : PATIENCE.plus(wait));
        }

        private Loop.Timer failAfter(Duration delay) {
            return loop.schedule(delay, () -> fail(Failure.UNAVAILABLE));
        }

        void stopWaiting() {
            if (deadline != null && !finished) {
                deadline.cancel();
                deadline = failAfter(PATIENCE);
                sendAgain();
            }
        }

        void endWait() {
            if (finished) {
                return;
            }
            waitUntilNanos = 0;
            if (route.leader.node() == world.node()) {
                server.endWait(id);
            } else {
                router.send(
                        route.leader.node(),
                        route.store,
                        SagaMessage.newBuilder().setEndWait(id));
            }
        }

        @Override
        public long id() {
            return id;
        }

        IntrusiveList<Pending> list() {
            return deadline == null ? route.hurried : route.waiting;
        }

        void count(int change) {
            if (deadline == null) {
                hurriedCount += change;
            } else {
                waitingCount += change;
            }
        }

        boolean isOverdue() {
            return loop.nanoTime() - askedNanos >= PATIENCE.toNanos();
        }

        @Override
        public boolean isGone() {
            return finished || asker.isGone();
        }

        void send() {
            if (isGone()) {
                fail(Failure.UNAVAILABLE);
                return;
            }
            int term = route.leader.term();
            if (writes && term < latestTerm) {
                route.turnedAway.add(this);
                return;
            }
            if (copiesSent == 0 && route.leader.node() != world.node() && route.throttles(request)) {
                fail(Failure.OVERLOADED);
                return;
            }
            latestTerm = term;
            mayHaveBeenServed = true;
            copiesSent++;
            long waitNanos = waitUntilNanos == 0 || stopping ? 0 : Math.max(0, waitUntilNanos - loop.nanoTime());
            if (route.leader.node() == world.node() && (!writes || leads(route.store, term))) {
                server.serve(route.store, request, term, waitNanos, this);
            } else {
                wasForwarded = true;
                route.forwarded.put(id, this);
                Question.Builder question = Question.newBuilder()
                        .setId(id)
                        .setRequest(request.toByteString())
                        .setWaitMillis((int) (waitNanos / 1_000_000));
                if (writes) {
                    question.setTerm(term).setAsker(life);
                }
                router.ask(route.leader.node(), route.store, question);
            }
        }

        boolean heeds(int term) {
            return !writes || term == latestTerm;
        }

        void sendAgain() {
            if (mayHaveBeenServed && !service.isRepeatable(request)) {
                fail(Failure.UNAVAILABLE);
            } else {
                send();
            }
        }

        @Override
        public void reply(int term, R reply) {
            if (!heeds(term)) {
                return;
            }
            route.heardNanos = loop.recentNanos();
            route.inTouchNanos = route.heardNanos;
            route.leaderInTouchNanos = route.heardNanos;
            if (finish()) {
                asker.answered(reply);
            }
        }

        @Override
        public void trouble(Trouble trouble) {
            switch (trouble) {
                case NOT_LEADER -> {
                    if (mayHaveBeenServed) {
                        mayHaveBeenServed = false;
                        route.turnedAway.add(this);
                    }
                }
                case NOT_OWNER -> askOwner();
                case OVERLOADED -> fail(Failure.OVERLOADED, copiesSent == 1 && service.isSheddable(request));
                case CLOSED -> fail(Failure.CLOSED);
                case FILE_ABSENT -> fail(Failure.FILE_ABSENT);
                case FAILED, UNRECOGNIZED -> fail(Failure.UNAVAILABLE);
            }
        }

        /** A term takes a write at most once, so its one copy can't be served after it was shed. */
        @Override
        public void shed() {
            fail(Failure.OVERLOADED, copiesSent == 1 && writes);
        }

        /** The answer has told this node of the split. */
        private void askOwner() {
            int owner = router.shardMap().shardOf(service.bucketOf(request));
            if (owner == route.store.shard()) {
                fail(Failure.UNAVAILABLE);
            } else if (finish()) {
                ask(
                        owner,
                        request,
                        Duration.ofNanos(waitUntilNanos == 0 ? 0 : Math.max(0, waitUntilNanos - loop.nanoTime())),
                        asker,
                        false);
            }
        }

        void fail(Failure failure) {
            fail(failure, copiesSent == 0);
        }

        private void fail(Failure failure, boolean tookNoEffect) {
            if (finish()) {
                if (tookNoEffect) {
                    asker.tookNoEffect();
                }
                asker.failed(failure);
            }
        }

        private boolean finish() {
            if (finished) {
                return false;
            }
            finished = true;
            list().remove(this);
            if (wasForwarded) {
                route.forwarded.remove(id);
            }
            count(-1);
            if (deadline != null) {
                deadline.cancel();
            }
            return true;
        }
    }
}
