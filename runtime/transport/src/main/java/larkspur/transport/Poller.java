package larkspur.transport;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import larkspur.platform.Loop;
import larkspur.platform.Ticker;

/**
 * Reads a loop's busy sockets in batches, as a network driver does under load. What they bring would wait for the tick anyway, and code
 * that runs once for a large batch finds the CPU's caches warm. A tick reads for only a part of its period. All other reading happens
 * between ticks, one buffer in each task, so that peers' entries and acknowledgements pass it. See journal/stalls-on-the-loop.md.
 */
final class Poller {
    /** Answers are read in every second period and settled by the next tick, which may be late. */
    static final int PERIODS_TO_READ = 4;

    /** With shorter ticks the node has little to do, and a poll would mostly find nothing. */
    private static final Duration SHORTEST_PERIOD = Duration.ofMillis(6);

    /** Two such periods for each of an order's calls would be too much of its settling time. */
    private static final Duration LONG_PERIOD = Duration.ofMillis(15);

    /** Clients take turns with one buffer each. A provider has more, since its answers end work and many clients may be waiting. */
    private static final int MOST_ANSWER_READS_IN_A_ROW = 16;

    /** Many sockets that are due in each tick must not shut a backlogged one out. */
    private static final int MOST_READS_PAST_BACKLOG = 16;

    /** Commits wait for a tick's reading, here and on the peers that tick in step. */
    private static final double MOST_OF_A_PERIOD = 0.5;

    /** Requests that take this part of a period are read in two batches. For fewer, the second batch costs more than it shortens. */
    private static final double WORTH_SPLITTING = 0.25;

    enum Kind {
        /** Read at the start of each tick. If that takes long, also halfway to the next. */
        REQUESTS,

        /** No shopper waits for a provider's answer. These are read halfway through every second period, or every long or full one, when its commit is over. */
        ANSWERS
    }

    enum Read {
        NOTHING,
        ALL,
        /** The buffer was filled, so more may be waiting. */
        PART
    }

    interface Socket {
        Kind kind();

        /** Reads and handles one buffer. */
        Read read();

        /** Whether it has lately brought so much at once that it had better stay polled, though it brings nothing now. */
        default boolean expectsMore() {
            return false;
        }

        /** Whether all that it has lately brought is of a kind that the node is turning away. */
        default boolean isInCrowd() {
            return false;
        }

        /** The socket must wake the loop from now on. */
        void stopPolling();
    }

    private final Loop loop;
    private final Ticker ticker;
    private final Ticker.Job polling;
    private final Set<Socket> polled = new LinkedHashSet<>();

    /** With the time since which each has been due. */
    private final SequencedMap<Socket, Long> due = new LinkedHashMap<>();

    /**
     * A crowd's sockets that have filled a buffer since they were last read to their end. They are read after the others, and their lag
     * is theirs alone.
     */
    private final SequencedMap<Socket, Long> backlogged = new LinkedHashMap<>();

    private int readsPastBacklog;
    private long readUpToNanos;
    private int readsInARow;
    private long requestNanos;
    private long selectedNanos;
    private boolean answersAreDue;
    private boolean readingOn;

    Poller(Loop loop, Ticker ticker) {
        this.loop = loop;
        this.ticker = ticker;
        this.selectedNanos = loop.nanoTime();
        this.readUpToNanos = selectedNanos;
        this.polling = ticker.job(Ticker.Phase.READ, this::onTick);
    }

    /** A socket that wakes the loop twice within this time should be polled. Zero while none should be. */
    long periodNanos() {
        return ticker.periodNanos() >= SHORTEST_PERIOD.toNanos() ? ticker.periodNanos() : 0;
    }

    /** Polls the socket until a poll finds nothing. */
    void add(Socket socket) {
        polled.add(socket);
        polling.request();
    }

    /** The loop is about to look at the sockets that wake it. While none is polled, those are all. */
    void beforeSelecting() {
        if (polled.isEmpty()) {
            hasReadUpTo(selectedNanos);
        }
        selectedNanos = loop.nanoTime();
    }

    private void onTick() {
        long budgetNanos = (long) (MOST_OF_A_PERIOD * ticker.periodNanos());
        boolean requestsAreMany = requestNanos > WORTH_SPLITTING * ticker.periodNanos();
        requestNanos = 0;
        answersAreDue = !answersAreDue || requestsAreMany || ticker.periodNanos() > LONG_PERIOD.toNanos();
        if (answersAreDue || requestsAreMany) {
            boolean answers = answersAreDue;
            loop.schedule(Duration.ofNanos(ticker.periodNanos() / 2), () -> readHalfway(answers, requestsAreMany));
        }
        makeDue(Kind.REQUESTS);
        long endNanos = loop.nanoTime() + budgetNanos;
        while (hasDue() && loop.nanoTime() - endNanos < 0) {
            readNext();
        }
        reportProgress();
        readOnLater();
        if (!polled.isEmpty()) {
            polling.request();
        }
    }

    private void readHalfway(boolean answers, boolean requests) {
        if (requests) {
            makeDue(Kind.REQUESTS);
        }
        if (answers) {
            makeDue(Kind.ANSWERS);
        }
        readOnLater();
    }

    private void reportProgress() {
        long oldest = loop.recentNanos();
        for (long since : due.values()) {
            oldest = since - oldest < 0 ? since : oldest;
        }
        hasReadUpTo(oldest);
    }

    private void hasReadUpTo(long nanos) {
        readUpToNanos = nanos;
        loop.load().hasReadUpTo(nanos);
    }

    private boolean hasDue() {
        return !due.isEmpty() || !backlogged.isEmpty();
    }

    private void makeDue(Kind kind) {
        Long now = loop.recentNanos();
        for (Socket each : polled) {
            if (each.kind() == kind && !backlogged.containsKey(each)) {
                due.putIfAbsent(each, now);
            }
        }
    }

    private void readOnLater() {
        if (!readingOn && hasDue()) {
            readingOn = true;
            loop.execute(() -> {
                readingOn = false;
                if (hasDue()) {
                    readNext();
                }
                readOnLater();
            });
        }
    }

    private void readNext() {
        boolean fromBacklog = !backlogged.isEmpty() && (due.isEmpty() || readsPastBacklog >= MOST_READS_PAST_BACKLOG);
        readsPastBacklog = fromBacklog || backlogged.isEmpty() ? 0 : readsPastBacklog + 1;
        SequencedMap<Socket, Long> from = fromBacklog ? backlogged : due;
        Map.Entry<Socket, Long> first = from.firstEntry();
        Socket next = first.getKey();
        Read read = next.kind() == Kind.REQUESTS ? readRequests(next, first.getValue()) : next.read();
        if ((read == Read.NOTHING && !next.expectsMore()) || periodNanos() == 0) {
            polled.remove(next);
            next.stopPolling();
        }
        if (read != Read.PART) {
            from.remove(next);
            readsInARow = 0;
        } else if (next.kind() == Kind.REQUESTS) {
            from.remove(next);
            (next.isInCrowd() ? backlogged : due).putLast(next, first.getValue());
        } else if (++readsInARow == MOST_ANSWER_READS_IN_A_ROW) {
            due.putLast(next, first.getValue());
            readsInARow = 0;
        }
    }

    /** Meanwhile the loop counts as far behind as this socket is. */
    private Read readRequests(Socket socket, long dueSinceNanos) {
        long startNanos = loop.nanoTime();
        loop.load().hasReadUpTo(dueSinceNanos - readUpToNanos < 0 ? dueSinceNanos : readUpToNanos);
        Read read = socket.read();
        loop.load().hasReadUpTo(readUpToNanos);
        requestNanos += loop.nanoTime() - startNanos;
        return read;
    }
}
