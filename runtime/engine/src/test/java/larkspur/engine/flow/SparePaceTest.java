package larkspur.engine.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** One store with rounds 10 ms apart, on a model of a node on which an order costs 0.2 ms, half a second after it was taken up. */
class SparePaceTest {
    private static final long PERIOD_NANOS = 10_000_000;
    private static final double SHARE = 0.55;

    private final SparePace pace = new SparePace();
    private final int[] lately = new int[50];
    private int rounds;
    private double busy;
    private double busiest;

    @Test
    void itFillsTheSpareTimeAndGivesWayToASale() {
        assertThat(perSecondAfter(40, 0.15, true)).isBetween(1800, 2200);
        assertThat(busiest).isLessThan(SHARE + 0.05);

        assertThat(perSecondAfter(1, 0.8, true)).isEqualTo(100);
    }

    @Test
    void aBurstAfterAQuietTimeBeginsSlowly() {
        perSecondAfter(40, 0.15, true);
        perSecondAfter(60, 0.15, false);

        assertThat(perSecondAfter(0, 0.15, true)).isLessThan(200);
    }

    private int perSecondAfter(int seconds, double othersShare, boolean anyDue) {
        int taken = 0;
        for (int round = 0; round < 100 * (seconds + 1); round++) {
            int slot = ++rounds % lately.length;
            busy += (othersShare + lately[slot] * 0.02 - busy) / 50;
            busiest = Math.max(busiest, busy);
            var _ = pace.round(rounds * PERIOD_NANOS, PERIOD_NANOS, SHARE / busy, most -> {
                lately[slot] = anyDue ? most : 0;
                return anyDue;
            });
            taken += round < 100 * seconds ? 0 : lately[slot];
        }
        return taken;
    }
}
