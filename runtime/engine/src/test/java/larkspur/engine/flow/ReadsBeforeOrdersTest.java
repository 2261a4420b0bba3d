package larkspur.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SplittableRandom;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
import larkspur.platform.RequestQueue;
import larkspur.platform.RequestQueue.Purpose;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission behind the queue, on a node that can take 2,000 orders a second. Each is read three times, and then calls cost the rest. */
class ReadsBeforeOrdersTest {
    private static final int CAPACITY = 2000;
    private static final int ORDER_MICROS = 60;
    private static final int READ_MICROS = 50;
    private static final int CALLS_MICROS = 290;
    private static final int REFUSAL_MICROS = 5;
    private static final long MILLI = 1_000_000;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.start(0);
    private final Loop loop = process.loop();
    private final RequestQueue queue = new RequestQueue(loop, new MemoryBudget(MemoryBudget.DEFAULT_HEAP_BYTES));
    private final Admission admission = new Admission(loop, queue, 300);
    private final RequestQueue.Lane orders = queue.newLane(Purpose.ORDERS, 1, PATIENCE);
    private final RequestQueue.Lane reads = queue.newLane(Purpose.READS, 1, PATIENCE);
    private final RequestQueue.Lane others = queue.newLane(1, PATIENCE);
    private final SplittableRandom random = new SplittableRandom(1);
    private final long startNanos = loop.nanoTime();
    private final int[] readsInMilli = new int[60_000];
    private final int[] callsInMilli = new int[60_000];
    private int milli;
    private int taken;
    private int turnedAway;
    private int refusedReads;
    private long longestReadNanos;

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 10})
    void anOverloadOfOrdersRefusesNoReadAndDelaysNoneForLong(int eachMilli) {
        play(5000, 1, () -> {});
        play(10_000, eachMilli, () -> {});
        taken = 0;
        longestReadNanos = 0;

        play(10_000, eachMilli, () -> {});

        assertThat(refusedReads).isZero();
        assertThat(longestReadNanos).isLessThan(600 * MILLI);
        assertThat(taken).isGreaterThan(10 * CAPACITY * 85 / 100);
    }

    @ParameterizedTest
    @CsvSource({"true, 15, 50, 0", "true, 60, 50, 0", "false, 15, 50, 0", "false, 1, 1000, 0", "true, 1, 1000, 150"})
    void aCrowdDoesNotShutOrdersOut(boolean ofReads, int eachMilli, int costMicros, int mostTurnedAway) {
        play(5000, 1, () -> {});

        play(15_000, 1, () -> {
            for (int i = 0; i < eachMilli; i++) {
                (ofReads ? reads : others).submit(new Asked(() -> spend(costMicros), () -> {}));
            }
        });

        // A few costly reads look like the owners' until their cost has shown.
        assertThat(turnedAway).isLessThanOrEqualTo(mostTurnedAway);
        assertThat(taken).isGreaterThan(19_800);
    }

    /** Each task reads all that has come since the last. */
    private void play(int millis, int ordersEachMilli, Runnable crowdsMilli) {
        // The clock then shows the work that a task has done so far.
        process.setCostOfWork(Duration.ofNanos(1));
        readUntil(milli + millis, ordersEachMilli, crowdsMilli);
        simulation.runFor(Duration.ofMillis(millis));
    }

    private void readUntil(int endMilli, int ordersEachMilli, Runnable crowdsMilli) {
        loop.schedule(Duration.ofMillis(1), () -> {
            long now = loop.nanoTime();
            loop.load().hasReadUpTo(now);
            for (; milli < Math.min(endMilli, (now - startNanos) / MILLI); milli++) {
                spend(callsInMilli[milli] * CALLS_MICROS);
                for (int i = 0; i < ordersEachMilli; i++) {
                    orders.submit(new Asked(this::place, () -> turnedAway++));
                }
                for (int i = 0; i < readsInMilli[milli]; i++) {
                    reads.submit(new Asked(() -> read(now), () -> refusedReads++));
                }
                crowdsMilli.run();
            }
            if (milli < endMilli) {
                readUntil(endMilli, ordersEachMilli, crowdsMilli);
            }
        });
    }

    private void place() {
        if (!admission.hasRoom()) {
            turnedAway++;
            spend(REFUSAL_MICROS);
            return;
        }
        admission.take();
        taken++;
        spend(ORDER_MICROS);
        callsInMilli[milli + 1 + random.nextInt(1000)]++;
        for (int read = 0; read < 3; read++) {
            readsInMilli[milli + 1 + random.nextInt(3000)]++;
        }
    }

    private void read(long cameNanos) {
        spend(READ_MICROS);
        longestReadNanos = Math.max(longestReadNanos, loop.nanoTime() - cameNanos);
    }

    private void spend(int micros) {
        process.spend(Duration.ofNanos(1000L * micros));
    }

    private final class Asked implements RequestQueue.Request {
        private final Runnable work;
        private final Runnable onRefusal;

        Asked(Runnable work, Runnable onRefusal) {
            this.work = work;
            this.onRefusal = onRefusal;
        }

        @Override
        public int sender() {
            return random.nextInt();
        }

        @Override
        public int bytes() {
            return 100;
        }

        @Override
        public void serve(long waitedNanos) {
            work.run();
        }

        @Override
        public void refuse() {
            onRefusal.run();
        }
    }
}
