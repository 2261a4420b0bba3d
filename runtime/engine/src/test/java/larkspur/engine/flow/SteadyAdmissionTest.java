package larkspur.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import larkspur.platform.MemoryBudget;
import larkspur.platform.RequestQueue;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that can take 5,000 orders a second, of whose cost a part comes at once and the rest over the next seconds. */
class SteadyAdmissionTest {
    private static final int CAPACITY_A_MILLI = 5;
    private static final int BUCKETS = 1000;
    private static final int STEPS_A_MILLI = 10;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.start(0);
    private final Admission admission = new Admission(
            process.loop(), new RequestQueue(process.loop(), new MemoryBudget(MemoryBudget.DEFAULT_HEAP_BYTES)), 300);
    private final SplittableRandom random = new SplittableRandom(1);
    private final double[] dueInMilli = new double[200_000];
    private final BitSet takenBuckets = new BitSet();
    private double partAtOnce = 0.35;
    private int lastingMillis = 3000;
    private int now;
    private double queued;
    private double mostQueued;

    @ParameterizedTest
    @CsvSource({"8, 0.35, 3000", "20, 0.35, 3000", "20, 0.25, 4000", "20, 0.7, 1000", "50, 0.35, 3000"})
    void overloadIsTakenAtAnEvenRateWithAShortQueue(int eachMilli, double partAtOnce, int lastingMillis) {
        this.partAtOnce = partAtOnce;
        this.lastingMillis = lastingMillis;
        offer(3, 8000);
        offer(eachMilli, 5000);
        mostQueued = 0;

        List<Integer> taken = new ArrayList<>();
        IntStream.range(0, 10).forEach(_ -> taken.add(offer(eachMilli, 2000)));

        assertThat(taken).allMatch(orders -> orders > 0.85 * 2000 * CAPACITY_A_MILLI);
        assertThat(mostQueued).isLessThan(100 * CAPACITY_A_MILLI);
        offer(3, 2000);
        assertThat(offer(3, 1000)).isEqualTo(3000);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 8, 20})
    void aSurgeBuildsAQueueOfUnderHalfASecond(int eachMilli) {
        offer(3, 8000);

        offer(eachMilli, 8000);

        assertThat(mostQueued).isLessThan(500 * CAPACITY_A_MILLI);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 80, 100})
    void aNodeThatHasRoomBetweenItsStallsSoonTurnsNobodyAway(int stallMillis) {
        offer(4, 8000);
        offer(8, 4000);
        offerThroughStalls(stallMillis, 8);

        assertThat(offerThroughStalls(stallMillis, 20)).isEqualTo(20 * 4 * 800);
    }

    /** Each customer tries 20 times in a second, and a lottery would let nearly all of them in. */
    @Test
    void oneCustomersTriesFareAlikeAndEveryCustomerGetsATurn() {
        offer(20, 10_000);

        takenBuckets.clear();
        offer(20, 1000);
        assertThat(takenBuckets.cardinality()).isLessThan(BUCKETS / 2);

        offer(20, 120_000);
        assertThat(takenBuckets.cardinality()).isEqualTo(BUCKETS);
    }

    private int offerThroughStalls(int stallMillis, int stalls) {
        int taken = 0;
        for (int stall = 0; stall < stalls; stall++) {
            queued += stallMillis * CAPACITY_A_MILLI;
            taken += offer(4, 800);
        }
        return taken;
    }

    /** Returns how many were taken. */
    private int offer(int eachMilli, int millis) {
        int taken = 0;
        for (int end = now + millis; now < end; now++) {
            for (int order = 0; order < eachMilli; order++) {
                int bucket = random.nextInt(BUCKETS);
                if (admission.hasRoom() || admission.makesRoomFor(bucket, random.nextInt())) {
                    admission.take();
                    takenBuckets.set(bucket);
                    taken++;
                    queued += partAtOnce;
                    dueInMilli[now + 1 + random.nextInt(lastingMillis)] += 1 - partAtOnce;
                }
            }
            queued += dueInMilli[now];
            mostQueued = Math.max(mostQueued, queued);
            work();
        }
        return taken;
    }

    private void work() {
        for (int step = 0; step < STEPS_A_MILLI; step++) {
            process.setSaturated(queued > 0);
            queued = Math.max(0, queued - (double) CAPACITY_A_MILLI / STEPS_A_MILLI);
            simulation.runFor(Duration.ofMillis(1).dividedBy(STEPS_A_MILLI));
        }
    }
}
