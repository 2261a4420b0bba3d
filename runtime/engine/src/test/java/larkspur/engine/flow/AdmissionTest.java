package larkspur.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.platform.MemoryBudget;
import larkspur.platform.RequestQueue;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import org.junit.jupiter.api.Test;

/** A node that works off 5,000 orders a second. Each turn of its loop takes all that have gathered, and it sleeps when there are none. */
class AdmissionTest {
    private static final int CAPACITY_A_MILLI = 5;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess process = simulation.start(0);
    private boolean slow;
    private final Admission admission = new Admission(
            process.loop(), new RequestQueue(process.loop(), new MemoryBudget(MemoryBudget.DEFAULT_HEAP_BYTES)), 300);
    private int queued;
    private int leftOfTurn;
    private int mostQueued;

    @Test
    void aLittleTooMuchAsksNobodyToStayAwayForLong() {
        offer(4, 2000);

        assertThat(offer(6, 20_000)).isBetween(95_000, 110_000);
        assertThat(admission.spell()).isZero();
    }

    @Test
    void tenTimesTooMuchNeitherIdlesNorBuriesTheNode() {
        offer(4, 2000);
        offer(50, 5000);
        mostQueued = 0;

        assertThat(offer(50, 10_000)).isGreaterThan(9_500 * CAPACITY_A_MILLI);
        assertThat(mostQueued).isLessThan(150 * CAPACITY_A_MILLI);
        assertThat(admission.spell()).isGreaterThan(Duration.ofSeconds(10));

        offer(4, 3000);
        assertThat(offer(4, 1000)).isEqualTo(4000);
        assertThat(admission.spell()).isZero();
    }

    @Test
    void aHiccupTurnsNobodyAway() {
        offer(4, 2000);
        queued = 130 * CAPACITY_A_MILLI;

        assertThat(offer(4, 2000)).isEqualTo(8000);
    }

    @Test
    void aShortSpellOfLagTurnsNobodyAway() {
        offer(4, 3000);
        slow = true;
        assertThat(offer(4, 900)).isEqualTo(3600);
        slow = false;
        assertThat(offer(4, 2000)).isEqualTo(8000);
    }

    @Test
    void backlogsAreWarnedBeforeAnybodyIsTurnedAway() {
        offer(4, 3000);
        assertThat(process.loop().load().isStrained()).isFalse();

        slow = true;
        assertThat(offer(4, 300)).isEqualTo(1200);
        assertThat(process.loop().load().isStrained()).isTrue();

        slow = false;
        offer(4, 1000);
        assertThat(process.loop().load().isStrained()).isFalse();
    }

    @Test
    void lagThatBeginsWithTheNodesFirstOrdersTurnsNobodyAway() {
        offer(1, 1);
        slow = true;
        assertThat(offer(2, 1000)).isEqualTo(2000);
    }

    @Test
    void aColdNodeBeginsAtItsFloorAndSoonTakesAllThatItCan() {
        admission.expectColdCode(0);
        assertThat(offer(50, 100)).isBetween(75, 150);

        offer(4, 5000);
        assertThat(offer(4, 1000)).isEqualTo(4000);
    }

    @Test
    void aNodeThatStaysSlowTakesItsFloorEvenInBursts() {
        slow = true;
        for (int pause = 0; pause < 50; pause++) {
            offer(0, 199);
            assertThat(offer(50, 1)).isEqualTo(50);
        }
        offer(4, 1000);
        assertThat(offer(4, 10_000)).isBetween(2990, 3010);
    }

    /** Returns how many were taken. */
    private int offer(int eachMilli, int millis) {
        int taken = 0;
        for (int milli = 0; milli < millis; milli++) {
            for (int order = 0; order < eachMilli; order++) {
                if (admission.hasRoom()) {
                    admission.take();
                    taken++;
                    queued++;
                }
            }
            mostQueued = Math.max(mostQueued, queued);
            for (int done = 0; done < CAPACITY_A_MILLI; done++) {
                if (--leftOfTurn <= 0 && !slow) {
                    process.loop().load().polled(process.loop().nanoTime());
                    leftOfTurn = queued;
                }
                process.setSaturated(slow || queued > 0);
                queued = Math.max(0, queued - 1);
                simulation.runFor(Duration.ofMillis(1).dividedBy(CAPACITY_A_MILLI));
            }
        }
        return taken;
    }
}
