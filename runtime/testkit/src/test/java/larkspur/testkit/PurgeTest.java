package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a node purges. Its age is a share of the time that it has, and falls with each purge. */
class PurgeTest {
    private static final Duration WITHIN = Duration.ofSeconds(200);

    private final Office office = new Office(1, 3, Office.TINY);
    private Duration setBack = Duration.ZERO;

    @Test
    void restartsDoNotPutAPurgeOff() {
        for (int starts = 0; starts < 3; starts++) {
            office.cluster.kill(2);
            var _ = start();
            office.run(30);
        }
        office.cluster.kill(2);
        DoubleSupplier age = start();

        office.run(40);

        assertThat(age.getAsDouble()).isBetween(0.1, 0.16);
        office.checkEveryReplica();
    }

    @Test
    void aSnapshotBringsTheNextPurgeForward() {
        office.run(20);
        office.cluster.kill(2);
        office.cluster.disk(2).wipe();
        DoubleSupplier age = start();
        office.awaitReady(2);
        assertThat(age.getAsDouble()).isGreaterThan(0.4);

        office.run(30);

        assertThat(age.getAsDouble()).isLessThan(0.15);
        office.checkEveryReplica();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClockThatIsSetBackDoesNotPutAPurgeOff(boolean restarts) {
        office.run(90);
        office.cluster.kill(2);
        DoubleSupplier age = start();
        office.run(85);
        setBack = Duration.ofSeconds(80);
        office.run(5);
        if (restarts) {
            office.cluster.kill(2);
            age = start();
        }

        office.run(30);

        assertThat(age.getAsDouble()).isBetween(0.08, 0.12);
    }

    @Test
    void aClockThatIsSetBackWhileTheNodeIsDownDoesNotPutAPurgeOff() {
        office.run(90);
        office.cluster.kill(2);
        var _ = start();
        office.run(90);
        office.cluster.kill(2);
        setBack = Duration.ofSeconds(80);
        DoubleSupplier age = start();
        office.run(30);

        assertThat(age.getAsDouble()).isBetween(0.08, 0.12);
    }

    private DoubleSupplier start() {
        office.cluster.start(2);
        office.run(0.01);
        return office.cluster
                .stores(2)
                .purgeWithin(
                        () -> WITHIN,
                        () -> Instant.EPOCH
                                .minus(setBack)
                                .plusNanos(office.simulation.loop().nanoTime()));
    }
}
