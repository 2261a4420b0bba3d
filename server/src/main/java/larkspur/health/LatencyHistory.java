package larkspur.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import larkspur.api.LatencyEndpoint;
import larkspur.api.v1.LatencySeries;
import larkspur.platform.Loop;

/** The last hour of the latencies that this node's health checks read anyway, so an order pays nothing for it. It ends with the process. */
public final class LatencyHistory {
    private static final Duration STEP = LatencyEndpoint.STEP;
    private static final int STEPS = LatencyEndpoint.STEPS;

    private record Name(String kind, String of) {}

    /** A ring, by the number of each step. */
    private static final class Series {
        final long[] readings = new long[STEPS];
        long lastStep;

        long at(long step) {
            return step > lastStep || step <= lastStep - STEPS ? 0 : readings[Math.floorMod(step, STEPS)];
        }
    }

    private final Loop loop;
    private final Map<Name, Series> all = new HashMap<>();

    LatencyHistory(Loop loop) {
        this.loop = loop;
    }

    void note(String kind, String of, long micros) {
        long now = step();
        Series series = all.computeIfAbsent(new Name(kind, of), _ -> {
            Series fresh = new Series();
            fresh.lastStep = now;
            return fresh;
        });
        for (long step = Math.max(series.lastStep + 1, now - STEPS + 1); step <= now; step++) {
            series.readings[Math.floorMod(step, STEPS)] = 0;
        }
        series.lastStep = now;
        series.readings[Math.floorMod(now, STEPS)] = Math.max(series.at(now), micros + 1);
    }

    /** Drops the series of shards that have moved away. */
    void forgetOld() {
        long now = step();
        all.values().removeIf(series -> series.lastStep <= now - STEPS);
    }

    public List<LatencySeries> series() {
        long now = step();
        return all.entrySet().stream()
                .map(each -> LatencySeries.newBuilder()
                        .setKind(each.getKey().kind)
                        .setOf(each.getKey().of)
                        .addAllReadings(LongStream.rangeClosed(now - STEPS + 1, now)
                                .mapToObj(each.getValue()::at)
                                .toList())
                        .build())
                .toList();
    }

    private long step() {
        return Math.floorDiv(loop.nanoTime(), STEP.toNanos());
    }
}
