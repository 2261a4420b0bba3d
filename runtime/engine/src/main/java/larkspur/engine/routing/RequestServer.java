package larkspur.engine.routing;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Function;
import larkspur.engine.flow.Admission;
import larkspur.engine.flow.Backpressure;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.OpenTransaction;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.transactions.Watchers;
import larkspur.engine.v1.Question;
import larkspur.engine.v1.Response.Trouble;
import larkspur.platform.FileAbsent;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
import larkspur.platform.ReadRate;
import larkspur.platform.ShardRange;
import larkspur.spi.RequestHandler;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests on the stores that this node leads. Every reply, a refusal too, waits until what it rests on has committed
 * and a majority has confirmed that this node still led after the request came. A deposed leader stays silent.
 */
public final class RequestServer<Q extends MessageLite, R extends MessageLite> {

    /** Hears how a request ended, on this node or for another. */
    interface Requester<R> {
        /** The same for each copy of a request. */
        long id();

        /** Whether it is known that nobody waits for the reply. */
        boolean isGone();

        /** Runs the reply once it is linearizable. */
        default void whenConfirmed(ServiceStore leader, Runnable reply) {
            leader.whenConfirmed(reply);
        }

        void reply(int term, R reply);

        void trouble(Trouble trouble);

        /** The node has no time for it, and has done nothing of it. */
        void shed();
    }

    /** An allowance for the question, the watch and the timer of a request that waits for a change. */
    private static final int WAIT_BYTES = 768;

    /** How long a request may wait for its follow-up, or for room to write. It is shorter than {@link Requests#PATIENCE}. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    private static final Duration LEAST_PAUSE = Duration.ofMillis(10);

    private static final Duration PAUSE_FOR_ROOM = Duration.ofMillis(50);

    private final Loop loop;
    private final MemoryBudget budget;
    private final ReadRate rate;
    /** Requests that are large or have a large, unconfirmed reply, oldest first. A deposed store never calls back, so {@link #serve} releases theirs. */
    private final SequencedSet<Visit> holding = new LinkedHashSet<>();

    private final RequestHandler<Q, R> service;
    private final Function<StoreId, @Nullable ServiceStore> stores;
    private final Admission admission;
    private final Map<ServiceStore, ForwardedWrites> forwarded = new HashMap<>();
    /** The requests that wait for a change. One that is sent again, in case it was lost, must not wait twice. */
    private final Map<Long, Visit> waitingById = new HashMap<>();

    /** The latest requests whose waits were ended before they began, as those of requests that were still queued. */
    private final SequencedSet<Long> endedEarly = new LinkedHashSet<>();

    private int waitingCount;

    public RequestServer(
            NodeContext world,
            RequestHandler<Q, R> service,
            Function<StoreId, @Nullable ServiceStore> stores,
            Admission admission) {
        this.loop = world.loop();
        this.budget = world.budget();
        this.rate = new ReadRate(loop);
        this.service = service;
        this.stores = stores;
        this.admission = admission;
    }

    /** The term is only handed back with the reply. */
    void serve(StoreId id, Q request, int term, long waitNanos, Requester<R> requester) {
        while (!holding.isEmpty() && !holding.getFirst().store.isCurrent()) {
            holding.getFirst().release();
        }
        ServiceStore store = stores.apply(id);
        if (store == null) {
            requester.trouble(Trouble.NOT_LEADER);
            return;
        }
        int bucket = service.bucketOf(request);
        if (bucket != RequestHandler.NO_BUCKET) {
            ShardRange range = store.fence().range();
            if (!range.contains(bucket)) {
                requester.trouble(Trouble.NOT_OWNER);
                return;
            }
            store.requestCounts().add(range, bucket);
        }
        Visit earlier = waitNanos > 0 ? waitingById.get(requester.id()) : null;
        if (earlier != null && earlier.store.isCurrent()) {
            return;
        }
        int weight = service.weightOf(request);
        Backpressure backpressure = store.backpressureOn(weight);
        Visit visit = new Visit(store, request, bucket, term, waitNanos, requester);
        if (!visit.holdRequest(weight) || (waitNanos > 0 && waitingCount >= Requests.MOST_WAITING)) {
            visit.giveUp(Trouble.OVERLOADED);
        } else if (!admits(backpressure, request)) {
            store.requestCounts().addRefused();
            visit.release();
            requester.shed();
        } else {
            // Even a read may write, and its reply would wait for the same commits anyway.
            backpressure.whenRoom(visit);
        }
    }

    /** Has a request that waits for a change, or is about to, answered as things stand. */
    void endWait(long id) {
        Visit visit = waitingById.get(id);
        if (visit != null) {
            visit.endWait();
        } else if (endedEarly.add(id) && endedEarly.size() > Requests.MOST_WAITING) {
            endedEarly.removeFirst();
        }
    }

    /** Counts a request that was turned away before it came here, if this node leads the store. */
    void countRefused(StoreId id, int bucket) {
        ServiceStore store = stores.apply(id);
        if (store != null && store.fence().range().contains(bucket)) {
            store.requestCounts().add(store.fence().range(), bucket);
            store.requestCounts().addRefused();
        }
    }

    boolean hasStore(StoreId id) {
        return stores.apply(id) != null;
    }

    boolean isAboutToServe(StoreId id) {
        ServiceStore store = stores.apply(id);
        return store != null && store.fence().isAboutToServe();
    }

    /** Records a forwarded write, and returns whether this term has had it before. */
    boolean isRepeat(StoreId id, Question question) {
        ServiceStore store = stores.apply(id);
        if (store != null && !forwarded.containsKey(store)) {
            forwarded.keySet().removeIf(earlier -> !earlier.isCurrent());
        }
        return store != null
                && !forwarded.computeIfAbsent(store, _ -> new ForwardedWrites()).add(question);
    }

    private boolean admits(Backpressure backpressure, Q request) {
        if (!service.isSheddable(request)) {
            return true;
        }
        boolean room = !backpressure.isBackedUp()
                && (admission.hasRoom()
                        || admission.makesRoomFor(service.bucketOf(request), service.keyHashOf(request)));
        if (room) {
            admission.take();
        }
        return room;
    }

    private final class Visit implements Runnable {
        private final ServiceStore store;
        private Q request;
        private final long cameNanos = loop.recentNanos();
        private long waitUntilNanos;
        private final boolean mayWait;
        private final int term;
        private final Requester<R> requester;
        private final String reader;
        private final int bucket;
        /** Whether its reply has yet to be charged. New work is not, since its reply is no larger than its request. */
        private boolean owesForReply;
        /** After its first answer, new work looks like a repeat of itself, and must no longer be turned away. */
        private boolean wasAnswered;

        private Loop.@Nullable Timer timer;
        private Watchers.@Nullable Watch watch;
        private int heldBytes;
        private int fetches;
        private Duration waitedForRoom = Duration.ZERO;

        Visit(ServiceStore store, Q request, int bucket, int term, long waitNanos, Requester<R> requester) {
            this.store = store;
            this.request = request;
            this.reader = service.readerOf(request);
            this.bucket = bucket;
            this.owesForReply =
                    !reader.isEmpty() || (bucket != RequestHandler.NO_BUCKET && !service.isSheddable(request));
            this.mayWait = waitNanos > 0;
            this.waitUntilNanos = mayWait ? cameNanos + waitNanos : 0;
            this.term = term;
            this.requester = requester;
        }

        @Override
        public void run() {
            if (timer != null) {
                timer.cancel();
                timer = null;
                waitingCount--;
                waitingById.remove(requester.id(), this);
                if (!reader.isEmpty()) {
                    budget.release(reader, WAIT_BYTES);
                }
            }
            if (!store.isCurrent()) {
                return;
            }
            if (requester.isGone() || (!mayWait && loop.recentNanos() - cameNanos >= Requests.PATIENCE.toNanos())) {
                giveUp(Trouble.FAILED);
            } else if (store.fence().isAboutToServe() && loop.recentNanos() - cameNanos < GRACE.toNanos()) {
                answerAfterAPause();
            } else if (!store.fence().isServing() && !service.isServedWhileClosed(request)) {
                giveUp(store.fence().isAboutToServe() ? Trouble.FAILED : Trouble.CLOSED);
            } else if (owesForReply && !rate.allows(holder())) {
                giveUp(Trouble.OVERLOADED);
            } else {
                RuntimeException failure = attempt();
                if (failure != null) {
                    giveUp(failure instanceof FileAbsent ? Trouble.FILE_ABSENT : Trouble.FAILED);
                }
            }
        }

        void endWait() {
            waitUntilNanos = cameNanos;
            if (watch != null) {
                watch.fire();
            }
        }

        /** Requests about a whole shard read on the loop, since they are rare and may need very many blocks. */
        private @Nullable RuntimeException attempt() {
            return fetches < ServiceStore.MOST_FETCHES && (!reader.isEmpty() || service.fetchesRows(request))
                    ? store.attemptWithoutWaiting(this::answer, this::retry)
                    : store.attempt(this::answer);
        }

        private void retry() {
            fetches++;
            answerAnew();
        }

        private void answerAnew() {
            store.backpressureOn(service.weightOf(request)).whenRoom(this);
        }

        private void answer(OpenTransaction tx) {
            R reply = service.answer(tx, request);
            // What follows may send the reply, so nothing must be left that can fail.
            tx.finishDrafts();
            if (service.lacksRoom(reply) && store.roomWait().goesOnAfter(waitedForRoom)) {
                tx.drop();
                awaitRoom();
                return;
            }
            if (mayWait && endedEarly.remove(requester.id())) {
                endWait();
            }
            long waitNanos = mayWait && !tx.awaited().isEmpty() ? waitUntilNanos - loop.recentNanos() : 0;
            long ageNanos = loop.recentNanos() - cameNanos;
            Optional<Q> followUp = service.followUp(request, reply);
            if (followUp.isPresent()) {
                request = followUp.get();
                waitNanos = GRACE.toNanos() - ageNanos;
            }
            // A read may bring its order up to date, and the reads of a whole backlog would fill a short disk.
            boolean dropped = !reader.isEmpty() && tx.dropIfStalled();
            if (dropped && ageNanos < GRACE.toNanos()) {
                answerAfterAPause();
            } else if (dropped || !((waitNanos > 0 && !reader.isEmpty()) ? holdWait() : holdReply(reply))) {
                if (reader.isEmpty()) {
                    tx.drop();
                }
                giveUp(Trouble.OVERLOADED);
            } else if (waitNanos > 0) {
                waitingCount++;
                waitingById.put(requester.id(), this);
                watch = store.watchers().watch(tx.awaited(), this);
                timer = loop.schedule(
                        Duration.ofNanos(Math.min(waitNanos, service.nanosUntilChange(reply))), watch::fire);
            } else {
                // This waits for the whole of the tick's entry, which the transaction's effects are about to join.
                // By then the request has left the CPU's cache.
                boolean awaitsBackup = service.awaitsBackup(request);
                requester.whenConfirmed(store, () -> {
                    release();
                    if (awaitsBackup) {
                        store.world().backupWait().thenAnswer(store.id(), () -> requester.reply(term, reply));
                    } else {
                        requester.reply(term, reply);
                    }
                });
            }
        }

        /** The pauses grow with the request's age, so that a long wait costs few tries. */
        private void answerAfterAPause() {
            long ageNanos = loop.recentNanos() - cameNanos;
            long pauseNanos = Math.max(LEAST_PAUSE.toNanos(), Math.min(ageNanos / 2, GRACE.toNanos() - ageNanos));
            loop.schedule(Duration.ofNanos(pauseNanos), this::answerAnew);
        }

        /** No room can come while nothing commits, so a stall counts as one pause. */
        private void awaitRoom() {
            long dueNanos = loop.recentNanos() + PAUSE_FOR_ROOM.toNanos();
            waitedForRoom = waitedForRoom.plus(PAUSE_FOR_ROOM);
            store.whenCommitted(() ->
                    loop.schedule(Duration.ofNanos(Math.max(0, dueNanos - loop.recentNanos())), this::answerAnew));
        }

        private boolean holdWait() {
            return budget.tryHoldForLong(reader, WAIT_BYTES);
        }

        /** A request may wait here after the node that it came in at has given it up. Those about a whole shard are few, and the nodes' own. */
        boolean holdRequest(int bytes) {
            return bytes <= ReadRate.SMALL_BYTES || bucket == RequestHandler.NO_BUCKET || hold(bytes);
        }

        /** Small replies are bounded by the requests for them, which were charged where they came in. */
        private boolean holdReply(R reply) {
            boolean isRepeat = !wasAnswered && service.isSheddable(request) && service.answersARepeat(reply);
            wasAnswered = true;
            int bytes = owesForReply || isRepeat ? service.sizeOf(reply) : 0;
            if (bytes <= ReadRate.SMALL_BYTES) {
                return true;
            }
            // A follow-up does not pay again.
            owesForReply = false;
            return (!isRepeat || rate.allows(holder())) && rate.charge(holder(), bytes) && hold(bytes);
        }

        private boolean hold(int bytes) {
            boolean held = budget.tryHold(holder(), bytes);
            if (held) {
                heldBytes += bytes;
                holding.add(this);
            }
            return held;
        }

        /** Changes have a share apart from reads, so that a shopper who reads too much can't keep an order from being cancelled. */
        private String holder() {
            return reader.isEmpty() ? "\0bucket " + bucket : reader;
        }

        void giveUp(Trouble trouble) {
            release();
            requester.trouble(trouble);
        }

        void release() {
            if (heldBytes > 0) {
                budget.release(holder(), heldBytes);
                holding.remove(this);
                heldBytes = 0;
            }
        }
    }
}
