package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.DoubleSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's ahead-of-time cache of a node's classes, and of the profiles from which its compiler works. It fits one build on one JDK.
 * A release brings one, and a node that has none makes it for its next start. The launcher names the files. See journal/starting-warm.md.
 */
final class AotCache {
    private static final Logger LOG = LoggerFactory.getLogger(AotCache.class);

    /** A node that runs only briefly would gain nothing. */
    private static final Duration PERIOD = Duration.ofMinutes(5);

    /** The training takes only idle time. With less of it than this leaves, its own time-outs would shape the profiles. */
    private static final double MOST_BUSY_SHARE = 0.3;

    private static final long TRAINING_BYTES = 768L << 20;

    private AotCache() {}

    /** The JVM ignores a cache that does not fit, and then shares no classes at all. */
    static boolean isInUse() {
        return Boolean.getBoolean("larkspur.cached")
                && System.getProperty("java.vm.info", "").contains("sharing");
    }

    /** @param busyShare of the node's loop. It is asked from another thread */
    static void makeWhenIdle(DoubleSupplier busyShare) {
        String wanted = System.getProperty("larkspur.cache", "");
        if (!isInUse() && !wanted.isEmpty() && hasMemoryToTrain()) {
            Thread.ofPlatform().name("training").daemon().start(() -> {
                try {
                    do {
                        Thread.sleep(PERIOD);
                    } while (busyShare.getAsDouble() > MOST_BUSY_SHARE);
                    make(Path.of(wanted));
                } catch (IOException | InterruptedException e) {
                    LOG.info("Starts stay slow, since {} could not be made: {}", wanted, e.toString());
                }
            });
        }
    }

    /** A node needs about twice its heap. */
    private static boolean hasMemoryToTrain() {
        long machineBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return machineBytes - 2 * Runtime.getRuntime().maxMemory() >= TRAINING_BYTES;
    }

    private static void make(Path cache) throws IOException, InterruptedException {
        Files.createDirectories(cache.getParent());
        try (FileChannel turn = FileChannel.open(
                        cache.resolveSibling("training.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = turn.lock()) {
            // Another node of this machine may have made it since. One that was there at this node's start does not
            // fit.
            long startedMillis = ManagementFactory.getRuntimeMXBean().getStartTime();
            if (Files.exists(cache) && Files.getLastModifiedTime(cache).toMillis() > startedMillis) {
                return;
            }
            Files.deleteIfExists(cache);
            LOG.info("Making {} in idle time, for quicker starts", cache);
            Process training = new ProcessBuilder("nice", "-n", "19", System.getProperty("larkspur.launcher"), "train")
                    .redirectErrorStream(true)
                    .start();
            String output = new String(training.getInputStream().readAllBytes(), UTF_8);
            if (training.waitFor() != 0) {
                throw new IOException(output.strip());
            }
        }
    }
}
