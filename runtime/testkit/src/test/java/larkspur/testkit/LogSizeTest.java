package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import larkspur.replication.Limits;
import larkspur.replication.v1.Envelope;
import org.junit.jupiter.api.Test;

/** One group that can't get on must not keep the log that it shares with the others. */
class LogSizeTest {
    private static final int MOST_SEGMENTS = Office.TINY.keptSegments() + 3;

    @Test
    void aReplicaWithoutALeaderPinsNoSegments() {
        boolean[] cut = {false};
        Office office = new Office(
                1,
                3,
                Office.TINY,
                machine -> machine.with(
                        new Tap(machine.network(), (to, _, message) -> {
                            boolean quietStore = message instanceof Envelope envelope
                                    && envelope.getStore().equals("test-1");
                            return cut[0] && to == 2 && quietStore ? null : message;
                        }),
                        machine.disk()));
        office.awaitLeader(0);
        History quiet = office.histories.getLast();
        int before = quiet.acknowledgedWrites();
        // The follower now holds an entry that it does not know to be committed.
        office.simulation.runUntil(() -> quiet.acknowledgedWrites() > before, Office.PATIENCE);
        cut[0] = true;
        for (int second = 0; second < 60; second++) {
            office.run(1);
            assertThat(office.cluster.disk(2).segments()).hasSizeLessThanOrEqualTo(MOST_SEGMENTS);
        }
        office.cluster.losePower(2);
        cut[0] = false;
        office.cluster.start(2);
        office.checkEveryReplica();
    }

    @Test
    void aReplicaThatWaitsLongForNewRowsPinsNoSegments() {
        Limits slowSnapshots = new Limits(64 << 10, 8, 400 << 10, Duration.ofSeconds(2), 8 << 10, 10);
        Office office = new Office(1, 3, slowSnapshots);
        office.run(30);
        office.cluster.kill(2);
        SimulatedDisk disk = office.cluster.disk(2);
        disk.flipBit("stores/test-1/rows/" + disk.list("stores/test-1/rows").getFirst(), 20);
        office.cluster.start(2);
        office.run(120);
        assertThat(office.status(2).getLast().damaged()).isTrue();
        assertThat(disk.segments()).hasSizeLessThanOrEqualTo(MOST_SEGMENTS);
    }
}
