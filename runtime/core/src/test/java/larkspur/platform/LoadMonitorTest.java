package larkspur.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import larkspur.platform.LoadMonitor.Priority;
import org.junit.jupiter.api.Test;

class LoadMonitorTest {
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
        public LoadMonitor load() {
            throw new UnsupportedOperationException();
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
    private final LoadMonitor load = new LoadMonitor(loop);

    @Test
    void workGivesWayInOrderOfPriority() {
        work(30, 5, 5);
        assertThat(mayGrow()).containsExactly(Priority.values());
        work(30, 7, 3);
        assertThat(mayGrow()).containsExactly(Priority.NEW_ORDERS, Priority.BACKLOG);
        work(30, 9, 1);
        assertThat(mayGrow()).containsExactly(Priority.NEW_ORDERS);
        loop.run(1, 100, 0);
        assertThat(mayGrow()).isEmpty();
    }

    @Test
    void aBacklogMayGrowWhileTheLoopHasTimeToSpareThoughItsDelaysAreLong() {
        work(50, 30, 20);
        assertThat(mayGrow()).containsExactly(Priority.NEW_ORDERS, Priority.BACKLOG, Priority.UPKEEP);
    }

    @Test
    void aLoopThatNeverSleepsIsBehindOnlyByWhatItHasNotRead() {
        loop.run(5, 100, 0);
        assertThat(load.behindNanos(loop.nanoTime())).isGreaterThan(400_000_000);

        load.hasReadUpTo(loop.nanoTime() - 20_000_000);

        assertThat(load.behindNanos(loop.nanoTime())).isEqualTo(20_000_000);
    }

    @Test
    void oneStallAndItsCatchingUpAreNoUsualDelay() {
        work(50, 5, 5);
        loop.run(1, 5000, 0);
        loop.run(3, 100, 0);
        assertThat(load.usualDelay()).hasMillis(5);
    }

    @Test
    void aQueueThatStandsShowsWithinASecond() {
        work(50, 5, 5);
        loop.run(10, 100, 0);
        assertThat(load.usualDelay()).isGreaterThan(Duration.ofMillis(100));
    }

    @Test
    void aCoreThatIsOftenTakenAwayShowsThoughTheLoopHasTimeToSpare() {
        for (int round = 0; round < 20; round++) {
            work(1, 2, 8);
            work(1, 60, 40);
        }
        assertThat(load.busyShare()).isLessThan(0.5);
        assertThat(load.usualDelay()).hasMillis(60);
    }

    @Test
    void slowSyncsShowUntilTheNodeHasBeenIdleForAWhile() {
        for (int beat = 0; beat < 20; beat++) {
            load.synced(Duration.ofMillis(80));
            work(1, 1, 9);
        }
        assertThat(load.usualDelay()).hasMillis(80);
        work(200, 1, 9);
        assertThat(load.usualDelay()).hasMillis(1);
    }

    @Test
    void aFreezeCountsOnlyForWhatBeganBeforeIt() {
        loop.run(1, 3000, 0);
        assertThat(load.hasFrozenWithin(Duration.ofSeconds(3))).isTrue();
        assertThat(load.hasFrozenWithin(Duration.ofSeconds(1))).isFalse();
    }

    private List<Priority> mayGrow() {
        return Stream.of(Priority.values())
                .filter(kind -> load.headroom(kind) > 1)
                .toList();
    }

    private void work(int beats, long awakeMillis, long asleepMillis) {
        for (int beat = 0; beat < beats; beat++) {
            for (long millis = 0; millis < 100; millis += awakeMillis + asleepMillis) {
                loop.now += (awakeMillis + asleepMillis) * 1_000_000;
                load.slept(loop.now - asleepMillis * 1_000_000, loop.now);
            }
            loop.beat.run();
        }
    }

    @Test
    void aPauseLastsUntilTheConnectionsThatGatheredHaveBeenRead() {
        loop.run(1, 9100, 0);
        loop.run(40, 100, 100);
        loop.run(4, 100, 0);
        assertThat(load.recentPause()).isEqualTo(Duration.ofSeconds(9));
        loop.run(1, 100, 0);
        assertThat(load.recentPause()).isZero();
    }

    @Test
    void aFloodOfConnectionsDoesNotProlongItForEver() {
        loop.run(1, 9100, 0);
        loop.run(100, 100, 100);
        assertThat(load.recentPause()).isZero();
    }
}
