package larkspur.api;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/**
 * The times of one route's answers with one status. It is for the loop alone. Micrometer's timer is for any thread, and reads the
 * clock and updates five atomic numbers for each answer.
 */
final class RequestHistogram {
    private static final long[] BOUNDS_NANOS = LongStream.of(1, 5, 10, 25, 50, 100, 250, 1000, 5000)
            .map(TimeUnit.MILLISECONDS::toNanos)
            .toArray();
    private static final double NANOS_A_SECOND = 1e9;
    private static final double[] BOUNDS_SECONDS = DoubleStream.concat(
                    LongStream.of(BOUNDS_NANOS).mapToDouble(nanos -> nanos / NANOS_A_SECOND),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    private final long[] counts = new long[BOUNDS_SECONDS.length];
    private double sumNanos;

    void record(long nanos) {
        int bucket = 0;
        while (bucket < BOUNDS_NANOS.length && nanos > BOUNDS_NANOS[bucket]) {
            bucket++;
        }
        counts[bucket]++;
        sumNanos += nanos;
    }

    HistogramDataPointSnapshot snapshot(Labels labels) {
        return HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, counts))
                .sum(sumNanos / NANOS_A_SECOND)
                .build();
    }
}
