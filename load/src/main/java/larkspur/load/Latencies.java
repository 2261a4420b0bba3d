package larkspur.load;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** One kind of latency, by the minute in which requests were due. Any thread may record. Figures err upward by under 1%. */
final class Latencies {
    private static final long MINUTE_MICROS = 60_000_000;
    private static final long LONGEST_MICROS = Duration.ofDays(2).toNanos() / 1_000;
    private static final int DIGITS = 2;

    private final long startMicros;
    private final List<AtomicHistogram> minutes;
    private final Recorder lately = new Recorder(LONGEST_MICROS, DIGITS);

    /** What is left over after the last whole minute joins it, so that no minute is judged on a handful of requests. */
    Latencies(long startMicros, Duration run) {
        this.startMicros = startMicros;
        this.minutes = Stream.generate(() -> new AtomicHistogram(LONGEST_MICROS, DIGITS))
                .limit(Math.max(1, run.toMinutes()))
                .toList();
    }

    void add(long dueMicros, long tookMicros) {
        long value = Math.clamp(tookMicros, 0, LONGEST_MICROS);
        minutes.get(Math.clamp((dueMicros - startMicros) / MINUTE_MICROS, 0, minutes.size() - 1))
                .recordValue(value);
        lately.recordValue(value);
    }

    @Nullable
    Double p99SinceLastAsked() {
        return millis(lately.getIntervalHistogram(), 99);
    }

    Summary.Latency summary() {
        Histogram all = new Histogram(LONGEST_MICROS, DIGITS);
        Histogram worst = minutes.getFirst();
        for (Histogram minute : minutes) {
            all.add(minute);
            if (minute.getValueAtPercentile(99) > worst.getValueAtPercentile(99)) {
                worst = minute;
            }
        }
        return new Summary.Latency(
                all.getTotalCount(), millis(all, 50), millis(all, 99), millis(all, 100), millis(worst, 99));
    }

    private static @Nullable Double millis(Histogram histogram, double percentile) {
        return histogram.getTotalCount() == 0
                ? null
                : Math.ceilDiv(histogram.getValueAtPercentile(percentile), 100) / 10.0;
    }
}
