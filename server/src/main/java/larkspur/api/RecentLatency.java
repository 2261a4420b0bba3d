package larkspur.api;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JsonGenerator;

/**
 * How long one kind of request or call took on this node in the last few seconds. It travels in the node's report as a histogram, since
 * percentiles can't be added up. Each reader gets the same window, so nobody has to keep counters or notice a restart.
 */
public final class RecentLatency {
    private static final long LONGEST_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** A ring, in which each histogram's start stamp says which second it holds. */
    private final Histogram[] seconds;

    public RecentLatency(int windowSeconds) {
        seconds = Stream.generate(RecentLatency::empty).limit(windowSeconds).toArray(Histogram[]::new);
    }

    public void record(long startNanos, long nowNanos) {
        recordIn(TimeUnit.NANOSECONDS.toSeconds(nowNanos), nowNanos - startNanos);
    }

    /**
     * Counts it in the second in which it began. Otherwise the slowest, which end last, would be all that the window holds just after
     * the traffic has stopped.
     */
    public void recordByStart(long startNanos, long nowNanos) {
        long second = TimeUnit.NANOSECONDS.toSeconds(startNanos);
        if (second > TimeUnit.NANOSECONDS.toSeconds(nowNanos) - seconds.length) {
            recordIn(second, nowNanos - startNanos);
        }
    }

    public ByteString encode(long nowNanos) {
        Histogram sum = empty();
        inWindow(nowNanos).forEach(sum::add);
        return encode(sum);
    }

    public static ByteString encode(Histogram histogram) {
        ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        histogram.encodeIntoByteBuffer(bytes);
        return ByteString.copyFrom(bytes.flip());
    }

    /** A node that did not answer has no bytes. */
    public static Histogram sumOf(Stream<ByteString> encoded) {
        Histogram sum = empty();
        encoded.filter(bytes -> !bytes.isEmpty())
                .forEach(bytes -> sum.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes.toByteArray()), 0)));
        return sum;
    }

    /** How many took about this long or longer. */
    public static long countFrom(Histogram histogram, Duration time) {
        return histogram.getCountBetweenValues(time.toNanos() / 1000, LONGEST_MICROS);
    }

    private void recordIn(long second, long tookNanos) {
        Histogram current = seconds[Math.floorMod(second, seconds.length)];
        if (current.getStartTimeStamp() != second) {
            current.reset();
            current.setStartTimeStamp(second);
        }
        current.recordValue(Math.min(TimeUnit.NANOSECONDS.toMicros(tookNanos), LONGEST_MICROS));
    }

    private Stream<Histogram> inWindow(long nowNanos) {
        long first = TimeUnit.NANOSECONDS.toSeconds(nowNanos) - seconds.length + 1;
        return Stream.of(seconds).filter(second -> second.getStartTimeStamp() >= first && second.getTotalCount() > 0);
    }

    /** Writes the percentiles of these nodes' requests together. */
    static void write(JsonGenerator json, Stream<ByteString> encoded) {
        Histogram sum = sumOf(encoded);
        json.writeNumberProperty("count", sum.getTotalCount());
        for (int percentile : new int[] {50, 99}) {
            json.writeName("p" + percentile + "_ms");
            if (sum.getTotalCount() == 0) {
                json.writeNull();
            } else {
                json.writeNumber(sum.getValueAtPercentile(percentile) / 1000.0);
            }
        }
    }

    /** One decimal digit of precision makes a value at most 7% too high, and a histogram 3 KiB. */
    private static Histogram empty() {
        return new Histogram(LONGEST_MICROS, 1);
    }
}
