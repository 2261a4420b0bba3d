package larkspur.api;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JsonGenerator;

/**
 * How long one kind of request took on this node in the last few seconds. It travels in the node's report as a histogram, since
 * percentiles can't be added up. Each reader gets the same window, so nobody has to keep counters or notice a restart.
 */
final class RecentLatency {
    private static final int SECONDS = 5;
    private static final long LONGEST_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** A ring, in which each histogram's start stamp says which second it holds. */
    private final Histogram[] seconds =
            Stream.generate(RecentLatency::empty).limit(SECONDS).toArray(Histogram[]::new);

    void record(long startNanos, long nowNanos) {
        long second = TimeUnit.NANOSECONDS.toSeconds(nowNanos);
        Histogram current = seconds[Math.floorMod(second, SECONDS)];
        if (current.getStartTimeStamp() != second) {
            current.reset();
            current.setStartTimeStamp(second);
        }
        current.recordValue(Math.min(TimeUnit.NANOSECONDS.toMicros(nowNanos - startNanos), LONGEST_MICROS));
    }

    ByteString encode(long nowNanos) {
        Histogram sum = empty();
        for (Histogram second : seconds) {
            if (second.getStartTimeStamp() > TimeUnit.NANOSECONDS.toSeconds(nowNanos) - SECONDS) {
                sum.add(second);
            }
        }
        ByteBuffer bytes = ByteBuffer.allocate(sum.getNeededByteBufferCapacity());
        sum.encodeIntoByteBuffer(bytes);
        return ByteString.copyFrom(bytes.flip());
    }

    /** Writes the percentiles of these nodes' requests together. A node that did not answer has no bytes. */
    static void write(JsonGenerator json, Stream<ByteString> encoded) {
        Histogram sum = empty();
        encoded.filter(bytes -> !bytes.isEmpty())
                .forEach(bytes -> sum.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes.toByteArray()), 0)));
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
