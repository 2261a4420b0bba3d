package larkspur.load;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import larkspur.load.v1.Exchange;

/**
 * One lane's share of a sale. It goes through all of the sale's orders and takes those of its own customers, so the lanes of
 * all parts together send just what one would. It sends in beats, each with all that has come due, so that requests share
 * packets as they would behind a proxy.
 */
final class Shoppers {
    /** Past this many requests waiting or under way, orders are skipped and counted, so a dead cluster can't fill the heap. */
    private static final int MOST_OPEN = 200_000;
    /** A loop that has fallen behind still serves its sockets. */
    private static final int MOST_SENT_A_BEAT = 500;

    /**
     * A beat lasts a third of the time that accepts have lately taken. A cluster with time to spare is not kept waiting, and
     * a busy one gets few packets.
     */
    private static final int ACCEPT_TO_BEAT = 3;

    private static final long SHORTEST_BEAT_NANOS = 200_000;
    /** A timer may be a millisecond late, and writes may be held for five. */
    private static final long LONGEST_BEAT_NANOS = 4_000_000;

    /** So many requests to one node fill several packets. Holding them for more would save nothing, and count as the cluster's latency. */
    private static final int ENOUGH_FOR_A_NODE = 24;

    private static final int SMOOTHING = 64;

    private record Task(long dueMicros, Runnable work) implements Comparable<Task> {
        @Override
        public int compareTo(Task other) {
            return Long.compare(dueMicros, other.dueMicros);
        }
    }

    final Caller caller;
    final Fates fates;

    private final Visits visits;
    private final Schedule schedule;
    private final long startMicros;
    private final Stop stop;
    private final Queue<Task> agenda = new PriorityQueue<>();
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private long nextOrder;
    private int underWay;
    private long beatNanos = SHORTEST_BEAT_NANOS;
    private long beatAtMicros;
    private int sentInBeat;
    private double requestsAMicro;

    Shoppers(Caller caller, Fates fates, Visits visits, Schedule schedule, long startMicros, Stop stop) {
        this.caller = caller;
        this.fates = fates;
        this.visits = visits;
        this.schedule = schedule;
        this.startMicros = startMicros;
        this.stop = stop;
    }

    /** Completes when every request has ended and is in the history. */
    CompletableFuture<Void> start() {
        caller.lane.loop().execute(this::beat);
        return done;
    }

    /** Once the run is stopping, the work runs at once, and is expected to send nothing. */
    void at(long dueMicros, Runnable work) {
        agenda.add(new Task(dueMicros, work));
    }

    boolean stopping() {
        return stop.requested();
    }

    void call(Exchange.Builder request, boolean throughOtherNode, Consumer<Exchange> then) {
        underWay++;
        sentInBeat++;
        caller.call(request, throughOtherNode, answer -> {
            underWay--;
            caller.meter.ended(answer);
            if (answer.hasPlace()) {
                long wanted = (answer.getAnsweredMicros() - answer.getSentMicros()) * 1_000 / ACCEPT_TO_BEAT;
                beatNanos += (Math.clamp(wanted, SHORTEST_BEAT_NANOS, LONGEST_BEAT_NANOS) - beatNanos) / SMOOTHING;
            }
            then.accept(answer);
        });
    }

    private void beat() {
        long now = caller.clock.micros();
        boolean behind = offer(now) == MOST_SENT_A_BEAT;
        // What waits belongs to orders that are already sent, and so has a larger share.
        for (int room = 4 * MOST_SENT_A_BEAT; isDue(now); room--) {
            if (room == 0) {
                behind = true;
                break;
            }
            agenda.remove().work().run();
        }
        if ((stopping() || nextOrder == schedule.orders()) && agenda.isEmpty() && underWay == 0) {
            done.complete(null);
            return;
        }
        long nextNanos = lengthOfBeat(now) - (caller.clock.micros() - now) * 1_000;
        caller.lane.loop().schedule(Duration.ofNanos(behind ? 0 : nextNanos), this::beat);
    }

    private long lengthOfBeat(long now) {
        requestsAMicro += ((double) sentInBeat / Math.max(1, now - beatAtMicros) - requestsAMicro) / SMOOTHING;
        sentInBeat = 0;
        beatAtMicros = now;
        double enoughNanos = 1e3 * ENOUGH_FOR_A_NODE * Math.max(1, caller.leaderCount()) / requestsAMicro;
        return Math.max(SHORTEST_BEAT_NANOS, (long) Math.min((double) beatNanos, enoughNanos));
    }

    private boolean isDue(long now) {
        Task next = agenda.peek();
        return next != null && (next.dueMicros() <= now || stopping());
    }

    private int offer(long now) {
        int sent = 0;
        for (; nextOrder < schedule.orders() && sent < MOST_SENT_A_BEAT && !stopping(); nextOrder++) {
            if (!caller.lane.customers().hasBucket(visits.bucket(nextOrder))) {
                continue;
            }
            long due = startMicros + schedule.dueMicros(nextOrder);
            if (due > now) {
                break;
            }
            sent++;
            if (underWay + agenda.size() < MOST_OPEN) {
                caller.meter.offered(due, caller.clock.micros());
                Shopper.arrive(this, visits.draw(nextOrder, due - startMicros), nextOrder, due);
            } else {
                caller.meter.count(due, Tally.SKIPPED);
            }
        }
        return sent;
    }
}
