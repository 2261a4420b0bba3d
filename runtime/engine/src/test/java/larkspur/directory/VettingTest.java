package larkspur.directory;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.directory.v1.Stamp;
import org.junit.jupiter.api.Test;

class VettingTest {
    private static Stamp ledAndConfirmedFor(long millis) {
        return Stamp.newBuilder().setLed(true).setConfirmedMillis(millis).build();
    }

    /** A machine that has just thawed still believes that its directory works. */
    @Test
    void anOlderHistoryMustOutlastTheWaitAtEachMeeting() {
        Town town = new Town(1, 1);
        Vetting vetting = new Vetting(town.simulation.loop(), town.clusterMap(0), town.cluster.stores(0), 0);
        Stamp older = ledAndConfirmedFor(900_000);
        Stamp younger = ledAndConfirmedFor(60_000);
        for (int meeting = 0; meeting < 2; meeting++) {
            assertThat(vetting.prevails(older, younger, 3)).isFalse();
            town.run(6);
            assertThat(vetting.prevails(older, younger, 3)).isTrue();
            town.run(60);
        }
    }
}
