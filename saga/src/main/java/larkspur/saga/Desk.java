package larkspur.saga;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import larkspur.platform.Loop;
import larkspur.replication.StoreId;
import larkspur.rules.Answerer;
import larkspur.saga.v1.Question;
import larkspur.saga.v1.Response.Trouble;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests on the stores that this node leads. Every reply, a refusal too, waits until what it rests on has committed
 * and a majority has confirmed that this node still led after the request came. A deposed leader stays silent.
 */
final class Desk<Q extends MessageLite, R extends MessageLite> {

    private final Loop loop;
    private final Answerer<Q, R> service;
    private final Function<StoreId, @Nullable Reign> reigns;
    private final Admission admission;
    private int waitingCount;

    Desk(Surroundings world, Answerer<Q, R> service, Function<StoreId, @Nullable Reign> reigns, Admission admission) {
        this.loop = world.loop();
        this.service = service;
        this.reigns = reigns;
        this.admission = admission;
    }

    void serve(StoreId store, Q request, long waitNanos, Consumer<R> onReply, Consumer<Trouble> onTrouble) {
        Reign reign = reigns.apply(store);
        if (reign == null) {
            onTrouble.accept(Trouble.NOT_LEADER);
        } else if (!admits(reign, request) || (waitNanos > 0 && waitingCount >= Requests.MOST_WAITING)) {
            onTrouble.accept(Trouble.OVERLOADED);
        } else {
            new Visit(reign, request, loop.nanoTime() + waitNanos, onReply, onTrouble).run();
        }
    }

    /** Whether this term has had the question before. From now on it has. */
    boolean isRepeat(StoreId store, Question question) {
        Reign reign = reigns.apply(store);
        return reign != null && !reign.questions().add(question);
    }

    private boolean admits(Reign reign, Q request) {
        if (!service.isSheddable(request)) {
            return true;
        }
        boolean room = reign.backpressure().hasRoom() && admission.hasRoom();
        if (room) {
            admission.take();
        }
        return room;
    }

    private final class Visit implements Runnable {
        private final Reign reign;
        private final Q request;
        private final long waitUntilNanos;
        private final Consumer<R> onReply;
        private final Consumer<Trouble> onTrouble;
        private Loop.@Nullable Timer timer;

        Visit(Reign reign, Q request, long waitUntilNanos, Consumer<R> onReply, Consumer<Trouble> onTrouble) {
            this.reign = reign;
            this.request = request;
            this.waitUntilNanos = waitUntilNanos;
            this.onReply = onReply;
            this.onTrouble = onTrouble;
        }

        @Override
        public void run() {
            if (timer != null) {
                timer.cancel();
                waitingCount--;
            }
            if (reign.isCurrent() && reign.attempt(this::answer) != null) {
                onTrouble.accept(Trouble.FAILED);
            }
        }

        private void answer(Effects tx) {
            R reply = service.answer(tx, request);
            long waitNanos = tx.awaited().isEmpty() ? 0 : waitUntilNanos - loop.nanoTime();
            if (waitNanos > 0) {
                waitingCount++;
                timer = loop.schedule(
                        Duration.ofNanos(waitNanos), reign.watchers().watch(tx.awaited(), this)::fire);
            } else {
                // This waits for the whole of the tick's entry, which the transaction's effects are about to join.
                reign.store().whenConfirmed(() -> onReply.accept(reply));
            }
        }
    }
}
