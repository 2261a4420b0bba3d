package larkspur.simulation;

import com.google.protobuf.MessageLite;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.function.IntPredicate;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.testkit.Tap;

/** Measures what the directory costs, from one reading to the next. */
final class Meter implements Plant {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /**
     * The directory's messages, sent and received, are those of the node that had most.
     *
     * @param peers how many others each node sent its replicas' messages to
     * @param longestTimer processor time of the longest timer's task on the directory's leader, which is where it plans
     */
    record Reading(long messages, long bytes, IntSummaryStatistics peers, Duration longestTimer) {}

    private static final class Counts {
        final BitSet peers = new BitSet();
        long messages;
        long bytes;
    }

    private final Map<Integer, Counts> counts = new HashMap<>();
    private IntPredicate leadsDirectory = _ -> false;
    private long longestNanos;

    void watch(IntPredicate leader) {
        leadsDirectory = leader;
    }

    Reading read() {
        Counts busiest = counts.values().stream()
                .max(Comparator.comparingLong(node -> node.messages))
                .orElseGet(Counts::new);
        Reading reading = new Reading(
                busiest.messages,
                busiest.bytes,
                counts.values().stream()
                        .mapToInt(node -> node.peers.cardinality())
                        .filter(peers -> peers > 0)
                        .summaryStatistics(),
                Duration.ofNanos(longestNanos));
        counts.clear();
        longestNanos = 0;
        return reading;
    }

    @Override
    public Network network(int node, Network network, Loop loop) {
        return new Tap(network, (to, topic, message) -> {
            if (topic == Network.Topic.REPLICATION) {
                of(node).peers.set(to);
            } else if (topic == Network.Topic.DIRECTORY) {
                count(node, message);
                count(to, message);
            }
            return message;
        });
    }

    @Override
    public Loop loop(int node, Loop loop) {
        return new Loop() {
            @Override
            public LoadMonitor load() {
                return loop.load();
            }

            @Override
            public long nanoTime() {
                return loop.nanoTime();
            }

            @Override
            public void execute(Runnable task) {
                loop.execute(task);
            }

            @Override
            public Timer schedule(Duration delay, Runnable task) {
                return loop.schedule(delay, leadsDirectory.test(node) ? () -> time(task) : task);
            }
        };
    }

    private void time(Runnable task) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        task.run();
        longestNanos = Math.max(longestNanos, THREADS.getCurrentThreadCpuTime() - startNanos);
    }

    private void count(int node, MessageLite message) {
        of(node).messages++;
        of(node).bytes += message.getSerializedSize();
    }

    private Counts of(int node) {
        return counts.computeIfAbsent(node, _ -> new Counts());
    }
}
