package larkspur.load;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import larkspur.load.history.Blocks;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.OpenOrder;
import larkspur.load.v1.Read;

/**
 * Finds out what became of the orders that their shoppers left open. They wait in a file, so an outage of any length keeps
 * none in memory and adds no reads to the workload. Once the offer is over they are read in rounds, oldest first.
 */
final class Settlement implements Closeable {
    private static final int READS_AT_ONCE_A_LANE = 512;
    /**
     * A read that finds its order open keeps its place for this long. A cluster that is draining a backlog then gets few such
     * reads, and the round trails just behind the drain.
     */
    private static final Duration PAUSE = Duration.ofMillis(250);

    private final Path folder;
    private final RunClock clock;
    private final Stop stop;
    private int round;
    private volatile Blocks open;
    private volatile boolean anyOpen;
    private volatile boolean unansweredTooLate;

    Settlement(Path folder, RunClock clock, Stop stop) throws IOException {
        this.folder = folder;
        this.clock = clock;
        this.stop = stop;
        this.open = new Blocks(file(round));
    }

    /** Any thread may call it. */
    void leave(OpenOrder order) {
        anyOpen = true;
        try {
            open.add(order);
        } catch (IOException e) {
            stop.request("Can't write to " + folder + ": " + e);
        }
    }

    /** Spares the lanes from doing it when the buffer fills. */
    void flush() throws IOException {
        open.flush();
    }

    /**
     * The timeout ends the waiting. Each open order is still read once after it, for as long as the cluster answers.
     *
     * @param awaitsStuck a replay was started, so a stuck order may yet move
     */
    void run(List<Caller> callers, Fates fates, boolean awaitsStuck, Duration timeout) throws IOException {
        Reader reader = new Reader(callers, fates, awaitsStuck, clock.micros() + timeout.toNanos() / 1_000);
        while (anyOpen) {
            anyOpen = false;
            open.close();
            open = new Blocks(file(++round));
            Blocks.read(file(round - 1), OpenOrder.parser(), reader::read);
            reader.awaitAnswers();
            Files.delete(file(round - 1));
        }
    }

    @Override
    public void close() throws IOException {
        open.close();
        Files.delete(file(round));
    }

    private Path file(int number) {
        return folder.resolve("open-orders-" + number + ".tmp");
    }

    private final class Reader {
        private final List<Caller> callers;
        private final Fates fates;
        private final boolean awaitsStuck;
        private final long deadlineMicros;
        private final int window;
        private final Semaphore room;

        Reader(List<Caller> callers, Fates fates, boolean awaitsStuck, long deadlineMicros) {
            this.callers = callers;
            this.fates = fates;
            this.awaitsStuck = awaitsStuck;
            this.deadlineMicros = deadlineMicros;
            this.window = READS_AT_ONCE_A_LANE * callers.size();
            this.room = new Semaphore(window);
        }

        void read(OpenOrder order) {
            Caller caller = callers.stream()
                    .filter(each -> each.lane.customers().has(order.getCustomer()))
                    .findFirst()
                    .orElseThrow();
            if (stop.requested() || unansweredTooLate) {
                caller.meter.count(order.getDueMicros(), Tally.STATUS + order.getStatus());
                return;
            }
            room.acquireUninterruptibly();
            Exchange.Builder request = Exchange.newBuilder()
                    .setCustomer(order.getCustomer())
                    .setDueMicros(clock.micros())
                    .setRead(Read.newBuilder().setOrderId(order.getId()).setSettling(true));
            caller.lane
                    .loop()
                    .execute(() -> caller.call(request, false, answer -> onAnswer(caller, order.toBuilder(), answer)));
        }

        void awaitAnswers() {
            room.acquireUninterruptibly(window);
            room.release(window);
        }

        private void onAnswer(Caller caller, OpenOrder.Builder order, Exchange answer) {
            if (Outcome.of(answer) == Outcome.UNDECIDED && answer.getAnsweredMicros() >= deadlineMicros) {
                unansweredTooLate = true;
            }
            if (answer.getOrdersCount() > 0 && fates.see(order, answer.getOrders(0), caller.meter)) {
                room.release();
            } else if (answer.getHttpStatus() == 404 || answer.getProblem().equals("order_unknown")) {
                // A restore or a rollback has lost it, and asking again would change nothing.
                caller.meter.count(order.getDueMicros(), Tally.STATUS + "missing");
                room.release();
            } else if (answer.getDueMicros() >= deadlineMicros
                    || (!awaitsStuck && order.getStatus().equals("stuck"))) {
                caller.meter.count(order.getDueMicros(), Tally.STATUS + order.getStatus());
                room.release();
            } else {
                leave(order.build());
                caller.lane.loop().schedule(PAUSE, room::release);
            }
        }
    }
}
