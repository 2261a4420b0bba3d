package larkspur.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import larkspur.platform.Loop;

/** Tells the load monitor how much of the CPU that this machine wants goes to its host. That shows even while the node leads nothing. */
final class StolenTime {
    private static final Path COUNTERS = Path.of("/proc/stat");

    /** Columns of that file's first line, after its name. */
    private static final int IDLE = 3;

    private static final int IO_WAIT = 4;
    private static final int STEAL = 7;

    /** A memory of ten seconds, since hosts steal in bursts. */
    private static final double LEFT_AFTER_A_SECOND = 0.9;

    private long stolenBefore;
    private long wantedBefore;
    private double stolen;
    private double wanted;

    /** Does nothing but on Linux. */
    static void reportTo(Loop loop) {
        StolenTime time = new StolenTime();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("stolen-time").daemon().factory())
                .scheduleWithFixedDelay(() -> time.report(loop), 0, 1, TimeUnit.SECONDS);
    }

    /** Takes the line of counters once a second, and returns the recent share. */
    double shareAfter(String line) {
        long[] ticks = Arrays.stream(line.split(" +"))
                .skip(1)
                .limit(STEAL + 1)
                .mapToLong(Long::parseLong)
                .toArray();
        long wantedNow = Arrays.stream(ticks).sum() - ticks[IDLE] - ticks[IO_WAIT];
        if (wantedBefore > 0) {
            stolen = LEFT_AFTER_A_SECOND * stolen + (ticks[STEAL] - stolenBefore);
            wanted = LEFT_AFTER_A_SECOND * wanted + (wantedNow - wantedBefore);
        }
        stolenBefore = ticks[STEAL];
        wantedBefore = wantedNow;
        return stolen / Math.max(1, wanted);
    }

    private void report(Loop loop) {
        try {
            double share = shareAfter(Files.readAllLines(COUNTERS).getFirst());
            loop.execute(() -> loop.load().setStolenShare(share));
        } catch (IOException _) {
            // Other systems have no such file.
        }
    }
}
