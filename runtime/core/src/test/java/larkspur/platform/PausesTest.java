package larkspur.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PausesTest {
    private static final class Beats implements Loop {
        private long now;
        private long accepted;
        private Runnable beat = () -> {};

        void run(int beats, long millisEach, int acceptedEach) {
            for (int count = 0; count < beats; count++) {
                now += millisEach * 1_000_000;
                accepted += acceptedEach;
                beat.run();
            }
        }

        @Override
        public long nanoTime() {
            return now;
        }

        @Override
        public long acceptedFromBacklog() {
            return accepted;
        }

        @Override
        public void execute(Runnable task) {}

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            beat = task;
            return () -> {};
        }
    }

    private final Beats loop = new Beats();
    private final Pauses pauses = new Pauses(loop);

    @Test
    void aPauseLastsUntilTheConnectionsThatGatheredHaveBeenRead() {
        loop.run(1, 9100, 0);
        loop.run(40, 100, 100);
        loop.run(4, 100, 0);
        assertThat(pauses.recent()).isEqualTo(Duration.ofSeconds(9));
        loop.run(1, 100, 0);
        assertThat(pauses.recent()).isZero();
    }

    @Test
    void aFloodOfConnectionsDoesNotProlongItForEver() {
        loop.run(1, 9100, 0);
        loop.run(100, 100, 100);
        assertThat(pauses.recent()).isZero();
    }
}
