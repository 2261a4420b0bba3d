package larkspur.simulators;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import org.junit.jupiter.api.Test;

/** A steady clock that began off the wall clock would move every line of a ledger, in the eyes of a checker. */
class SteadyClockTest {
    private static final long STALL_NANOS = 100_000_000;

    private long nanos;
    private int readings;

    @Test
    void aStallAfterTheFirstReadingOfTheWallClockShiftsNothing() {
        assertThat(leadOf(() -> {
                    Instant now = wall();
                    nanos += readings++ == 0 ? STALL_NANOS : 0;
                    return now;
                }))
                .isZero();
    }

    @Test
    void aStallBeforeTheFirstReadingOfTheWallClockShiftsNothing() {
        assertThat(leadOf(() -> {
                    nanos += readings++ == 0 ? STALL_NANOS : 0;
                    return wall();
                }))
                .isZero();
    }

    @Test
    void aWallClockThatIsAlwaysSlowToReadDoesNotHoldUpTheStart() {
        assertThat(leadOf(() -> {
                    nanos += readings++ == 0 ? STALL_NANOS : 1_000_000;
                    return wall();
                }))
                .isBetween(-1_000L, 1_000L);
    }

    private Instant wall() {
        return Instant.EPOCH.plusNanos(nanos);
    }

    private long leadOf(InstantSource wall) {
        Loop loop = new Loop() {
            @Override
            public long nanoTime() {
                return nanos;
            }

            @Override
            public LoadMonitor load() {
                throw new UnsupportedOperationException();
            }

            @Override
            public void execute(Runnable task) {
                throw new UnsupportedOperationException();
            }

            @Override
            public Timer schedule(Duration delay, Runnable task) {
                throw new UnsupportedOperationException();
            }
        };
        return new SteadyClock(wall, loop).read().stepMicros();
    }
}
