package larkspur.platform;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares a loop's time between callers' requests and the work that has been begun. A request is served at once while the loop's turn has
 * time for it. Otherwise it waits here, where its age is known, and is served in short slices between the loop's other tasks. One that has
 * waited too long, or whose caller has gone, is refused before anything has been spent on it.
 *
 * <p>Each kind of request has a lane, and the lanes share the time by their weights (start-time fair queueing), so a crowd delays only its
 * own kind. Use it on the loop. See journal/request-queue.md.
 */
public final class RequestQueue {
    /** What a tick may spend on reading its requests, so that those of a sale all join its commit. */
    private static final long AT_ONCE_NANOS = 8_000_000;

    private static final long SHORTEST_SLICE_NANOS = 1_000_000;
    private static final long LONGEST_SLICE_NANOS = 10_000_000;

    /** A slice may take this part of the time since the last, so a loop whose turns are long for another reason still serves. */
    private static final int PARTS_OF_PAUSE = 3;

    /** A request that takes more than this many times its lane's usual cost has probably met a collection. */
    private static final int MOST_TIMES_USUAL = 4;

    private static final int REQUESTS_IN_USUAL = 8;

    /** A larger request is heavy, and so is one whose customer already has so many bytes waiting. */
    private static final int HEAVY_BYTES = 32 << 10;

    private static final int HEAVY_CUSTOMERS_BYTES = 256 << 10;

    /** A line is crowded while it has refused over this part of its recent requests. A few callers hang up in any stall. */
    private static final double REFUSED_IN_A_CROWD = 0.05;

    private static final int RECENT_REQUESTS = 1000;

    /** A crowd has gone if nothing was refused for this long. */
    private static final long PEACE_NANOS = 3_000_000_000L;

    /** What a lane's requests are for. It does not change how they are served, only what {@link #readLagNanos} reports. */
    public enum Purpose {
        ORDERS,
        /** Reads of one order. */
        READS,
        OTHER
    }

    /** A request that has been read, and of which nothing has been done. Exactly one of its last two methods is called, once. */
    public interface Request {
        /** A number for whoever it is for. It is asked once, before the request waits or is refused. */
        int sender();

        /** The memory that it holds while it waits. */
        int bytes();

        /** It can't be served at once. */
        default void beginWaiting() {}

        default boolean isGone() {
            return false;
        }

        void serve(long waitedNanos);

        void refuse();
    }

    /** @param behindNanos how long it may have waited before it was read */
    private record Waiting(Request request, int sender, int bytes, long cameNanos, long behindNanos) {}

    private final Loop loop;
    private final LoadMonitor load;
    private final MemoryBudget budget;
    private final ByCustomer waitingBytes = new ByCustomer();
    private final List<Line> waitingLines = new ArrayList<>();
    private final Runnable slice = this::serveSlice;
    private int lines;
    private long turn;
    private long spentInTurnNanos;
    private long sliceEndedNanos;
    private boolean sliceIsDue;
    private long virtualNanos;
    private long lagNanos;
    private long reads;
    private long readingNanos;

    public RequestQueue(Loop loop, MemoryBudget budget) {
        this.loop = loop;
        this.load = loop.load();
        this.budget = budget;
    }

    /**
     * Makes the lane for one kind of request.
     *
     * @param weight its share of the time against other lanes that have requests waiting
     * @param patience how long its requests may wait
     */
    public Lane newLane(int weight, Duration patience) {
        return newLane(Purpose.OTHER, weight, patience);
    }

    public Lane newLane(Purpose purpose, int weight, Duration patience) {
        return new Lane(purpose, weight, patience.toNanos());
    }

    /** How long the oldest ordinary read has waited. It is zero if anything but an order has waited longer, since that is then in excess. */
    public long readLagNanos() {
        Line oldest = null;
        for (Line line : waitingLines) {
            if (line.purpose != Purpose.ORDERS && (oldest == null || line.oldestNanos() - oldest.oldestNanos() < 0)) {
                oldest = line;
            }
        }
        return oldest != null && oldest.purpose == Purpose.READS && !oldest.isHeavy
                ? loop.recentNanos() - oldest.oldestNanos()
                : 0;
    }

    /** A running total of the reads that have come. */
    public long reads() {
        return reads;
    }

    /** A running total of the time spent on reads that had to wait. */
    public long readingNanos() {
        return readingNanos;
    }

    /**
     * How far behind the lane of the request in hand is, or its socket was. It is zero for a heavy request, since a crowd of those says nothing of the room
     * for ordinary ones.
     */
    public long lagNanos() {
        return lagNanos;
    }

    private boolean servesAtOnce(Request request) {
        if (turn != load.turns()) {
            turn = load.turns();
            spentInTurnNanos = 0;
        }
        if (sliceIsDue || spentInTurnNanos >= AT_ONCE_NANOS) {
            return false;
        }
        long startNanos = loop.nanoTime();
        request.serve(0);
        spentInTurnNanos += loop.nanoTime() - startNanos;
        return true;
    }

    private void serveSlice() {
        long pauseNanos = loop.nanoTime() - sliceEndedNanos;
        refuseOverdue();
        long now = loop.nanoTime();
        long endNanos = now + Math.clamp(pauseNanos / PARTS_OF_PAUSE, SHORTEST_SLICE_NANOS, LONGEST_SLICE_NANOS);
        for (Line next = nextLine(); next != null && now - endNanos < 0; next = nextLine()) {
            now = next.serveOne(now);
        }
        sliceEndedNanos = now;
        spentInTurnNanos = 0;
        sliceIsDue = !waitingLines.isEmpty();
        if (sliceIsDue) {
            loop.execute(slice);
        }
    }

    /** After a long pause there may be too many for one turn. */
    private void refuseOverdue() {
        long now = loop.nanoTime();
        for (Line line : List.copyOf(waitingLines)) {
            long endNanos = loop.recentNanos() + LONGEST_SLICE_NANOS;
            while (line.hasOverdue(now) && loop.nanoTime() - endNanos < 0) {
                line.refuse(line.take(true), now);
            }
        }
    }

    private @Nullable Line nextLine() {
        Line next = null;
        for (Line line : waitingLines) {
            next = next == null || line.startNanos < next.startNanos ? line : next;
        }
        return next;
    }

    /** One kind of request. Its heavy ones wait apart, so that a few customers can't shut the others out. */
    public final class Lane {
        private final Line ordinary;
        private final Line heavy;

        private Lane(Purpose purpose, int weight, long patienceNanos) {
            ordinary = new Line(purpose, weight, patienceNanos, false);
            heavy = new Line(purpose, 1, patienceNanos, true);
        }

        /** Whether it is refusing requests in numbers. */
        public boolean isCrowded() {
            return ordinary.isCrowded() || heavy.isCrowded();
        }

        /** Serves or refuses the request, now or later. */
        public void submit(Request request) {
            reads += ordinary.purpose == Purpose.READS ? 1 : 0;
            if (servesAtOnce(request)) {
                return;
            }
            int sender = request.sender() + ordinary.holder.hashCode();
            int bytes = request.bytes();
            boolean isHeavy = bytes > HEAVY_BYTES || waitingBytes.get(sender) > HEAVY_CUSTOMERS_BYTES;
            long now = loop.recentNanos();
            (isHeavy ? heavy : ordinary).add(new Waiting(request, sender, bytes, now, load.behindNanos(now)));
        }
    }

    private final class Line {
        final String holder = "\0line " + lines++;

        /** The virtual time at which its next request is due. */
        long startNanos;

        private final Deque<Waiting> waiting = new ArrayDeque<>();
        private final int weight;
        private final long patienceNanos;
        private final boolean isHeavy;
        private final Purpose purpose;
        private long usualNanos;
        private double refusedShare;
        private long refusedNanos = loop.nanoTime() - PEACE_NANOS;

        Line(Purpose purpose, int weight, long patienceNanos, boolean isHeavy) {
            this.weight = weight;
            this.patienceNanos = patienceNanos;
            this.isHeavy = isHeavy;
            this.purpose = purpose;
        }

        void add(Waiting request) {
            if (!budget.tryHold(holder, request.bytes)) {
                refuse(request, request.cameNanos);
                return;
            }
            waitingBytes.add(request.sender, request.bytes);
            request.request.beginWaiting();
            if (waiting.isEmpty()) {
                startNanos = Math.max(startNanos, virtualNanos);
                waitingLines.add(this);
            }
            waiting.addLast(request);
            if (!sliceIsDue) {
                sliceIsDue = true;
                sliceEndedNanos = request.cameNanos;
                loop.execute(slice);
            }
        }

        boolean isCrowded() {
            return refusedShare > REFUSED_IN_A_CROWD && loop.recentNanos() - refusedNanos < PEACE_NANOS;
        }

        long oldestNanos() {
            return waiting.getFirst().cameNanos;
        }

        boolean hasOverdue(long now) {
            return !waiting.isEmpty() && now - oldestNanos() >= patienceNanos;
        }

        /**
         * The oldest goes first, which carries everybody through a stall. In a crowd the newest does: some are refused anyway, and the
         * others would all be answered so late that their callers might have given up. Returns the time afterwards.
         */
        long serveOne(long now) {
            long oldestNanos = oldestNanos();
            Waiting next = take(!isCrowded());
            if (next.request.isGone() || now - next.cameNanos >= patienceNanos) {
                refuse(next, now);
            } else {
                refusedShare -= refusedShare / RECENT_REQUESTS;
                lagNanos = isHeavy ? 0 : Math.max(now - oldestNanos, next.behindNanos);
                next.request.serve(now - next.cameNanos);
                lagNanos = 0;
            }
            long endNanos = loop.nanoTime();
            charge(endNanos - now);
            return endNanos;
        }

        Waiting take(boolean oldest) {
            Waiting request = oldest ? waiting.removeFirst() : waiting.removeLast();
            budget.release(holder, request.bytes);
            waitingBytes.add(request.sender, -request.bytes);
            if (waiting.isEmpty()) {
                waitingLines.remove(this);
            }
            return request;
        }

        void refuse(Waiting request, long now) {
            refusedShare = now - refusedNanos < PEACE_NANOS ? refusedShare : 0;
            refusedShare += (1 - refusedShare) / RECENT_REQUESTS;
            refusedNanos = now;
            request.request.refuse();
        }

        private void charge(long costNanos) {
            long countedNanos = Math.min(costNanos, MOST_TIMES_USUAL * usualNanos + SHORTEST_SLICE_NANOS);
            usualNanos += (countedNanos - usualNanos) / REQUESTS_IN_USUAL;
            readingNanos += purpose == Purpose.READS ? costNanos : 0;
            virtualNanos = startNanos;
            startNanos += countedNanos / weight;
        }
    }
}
