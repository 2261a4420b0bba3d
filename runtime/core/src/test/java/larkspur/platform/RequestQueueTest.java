package larkspur.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestQueueTest {
    private static final long MILLI = 1_000_000;
    private static final long COST_NANOS = 100_000;
    private static final int CAPACITY_A_MILLI = 10;
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final SlowLoop loop = new SlowLoop();
    private final MemoryBudget budget = new MemoryBudget(MemoryBudget.DEFAULT_HEAP_BYTES);
    private final RequestQueue queue = new RequestQueue(loop, budget);
    private final RequestQueue.Lane lane = queue.newLane(1, PATIENCE);
    private int senders;

    @Test
    void aTicksRequestsAreServedAtOnce() {
        assertThat(submit(lane, 50, Asked::new)).allMatch(asked -> asked.served);
    }

    @Test
    void aBurstLeavesTheLoopToOtherWorkAndIsServedInOrder() {
        List<Asked> burst = submit(lane, 10_000, Asked::new);
        assertThat(loop.now).isLessThan(10 * MILLI);

        loop.runFor(1100 * MILLI);

        assertThat(loop.longestTaskNanos).isLessThan(2 * MILLI);
        assertThat(burst).allMatch(asked -> asked.served);
        assertThat(burst.stream().map(asked -> asked.endedNanos)).isSorted();
        assertThat(budget.heldBytes()).isZero();
    }

    @Test
    void aStallOnANearlyFullLoopRefusesNobody() {
        List<Asked> all = new ArrayList<>(submit(lane, 12_000, Asked::new));
        play(10_000, () -> all.addAll(submit(lane, 8, Asked::new)));
        assertThat(all).noneMatch(asked -> asked.refused);
    }

    @Test
    void aCrowdIsServedAtFullSpeedAndSoonOrRefusedInTime() {
        List<Asked> crowd = new ArrayList<>();
        play(10_000, () -> crowd.addAll(submit(lane, 3 * CAPACITY_A_MILLI / 2, Asked::new)));

        List<Asked> late = crowd.stream()
                .filter(asked -> asked.served && asked.endedNanos > 7000 * MILLI)
                .toList();
        assertThat(late).hasSizeGreaterThan(2900 * CAPACITY_A_MILLI);
        assertThat(late).allMatch(asked -> asked.tookNanos() < 50 * MILLI);
        loop.runFor(PATIENCE.toNanos());
        assertThat(crowd).allMatch(asked -> asked.served != asked.refused && asked.tookNanos() < 2100 * MILLI);
    }

    @Test
    void aCrowdDelaysNoOtherLane() {
        RequestQueue.Lane other = queue.newLane(1, PATIENCE);
        assertUndelayed(Asked::new, other);
    }

    @Test
    void oneCustomersCrowdDelaysNoOtherCustomer() {
        assertUndelayed(() -> new Asked(-1, 1000), lane);
    }

    @Test
    void aCrowdOfLargeRequestsDelaysNoSmallOne() {
        assertUndelayed(() -> new Asked(++senders, 100_000), lane);
    }

    @Test
    void aRequestWhoseCallerHasGoneIsNotServed() {
        Asked last = submit(lane, 1000, Asked::new).getLast();
        last.gone = true;
        loop.runFor(200 * MILLI);
        assertThat(last.refused).isTrue();
        assertThat(last.served).isFalse();
    }

    @Test
    void aLoopWithLongTurnsStillServes() {
        List<Asked> burst = submit(lane, 2000, Asked::new);
        loop.otherWorkNanos = 30 * MILLI;
        loop.runFor(1000 * MILLI);
        assertThat(burst).allMatch(asked -> asked.served);
    }

    private void assertUndelayed(Supplier<Asked> crowd, RequestQueue.Lane bystandersLane) {
        List<Asked> bystanders = new ArrayList<>();
        play(5000, () -> {
            submit(lane, 4 * CAPACITY_A_MILLI, crowd);
            bystanders.addAll(submit(bystandersLane, 2, Asked::new));
        });
        loop.runFor(100 * MILLI);
        assertThat(bystanders).allMatch(asked -> asked.served && asked.tookNanos() < 100 * MILLI);
    }

    private void play(int millis, Runnable eachMilli) {
        long startNanos = loop.now;
        for (int milli = 1; milli <= millis; milli++) {
            eachMilli.run();
            loop.runFor(startNanos + milli * MILLI - loop.now);
        }
    }

    private static List<Asked> submit(RequestQueue.Lane to, int count, Supplier<Asked> request) {
        List<Asked> all = Stream.generate(request).limit(count).toList();
        all.forEach(to::submit);
        return all;
    }

    private final class Asked implements RequestQueue.Request {
        private final int sender;
        private final int bytes;
        private final long cameNanos = loop.now;
        boolean gone;
        boolean served;
        boolean refused;
        long endedNanos;

        Asked() {
            this(++senders, 1000);
        }

        Asked(int sender, int bytes) {
            this.sender = sender;
            this.bytes = bytes;
        }

        long tookNanos() {
            return endedNanos - cameNanos;
        }

        @Override
        public int sender() {
            return sender;
        }

        @Override
        public int bytes() {
            return bytes;
        }

        @Override
        public boolean isGone() {
            return gone;
        }

        @Override
        public void serve(long waitedNanos) {
            loop.now += COST_NANOS;
            served = true;
            endedNanos = loop.now;
        }

        @Override
        public void refuse() {
            refused = true;
            endedNanos = loop.now;
        }
    }

    /** Its clock moves only by the work that is done on it, and while it sleeps. */
    private static final class SlowLoop implements Loop {
        private final Queue<Runnable> tasks = new ArrayDeque<>();
        private final LoadMonitor load = new LoadMonitor(this);
        long now;
        long otherWorkNanos;
        long longestTaskNanos;

        void runFor(long nanos) {
            long endNanos = now + nanos;
            while (now < endNanos && !tasks.isEmpty()) {
                now += otherWorkNanos;
                load.polled(now);
                long startNanos = now;
                tasks.remove().run();
                longestTaskNanos = Math.max(longestTaskNanos, now - startNanos);
            }
            if (now < endNanos) {
                load.slept(now, endNanos);
                now = endNanos;
            }
        }

        @Override
        public long nanoTime() {
            return now;
        }

        @Override
        public LoadMonitor load() {
            return load;
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Timer schedule(Duration delay, Runnable task) {
            return () -> {};
        }
    }
}
