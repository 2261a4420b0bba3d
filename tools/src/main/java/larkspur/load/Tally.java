package larkspur.load;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import larkspur.load.v1.SlowRequest;
import larkspur.load.v1.StoredTally;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Counts and latencies that add up exactly, over threads, seconds and parts. Latencies err upward by under 1%. */
final class Tally {
    static final String OFFERED = "offered";
    static final String SKIPPED = "skipped";
    static final String ACCEPTED = "accepted";
    static final String UNKNOWN = "unknown";
    /** Those of the unknown of which no try took effect. */
    static final String NOT_PLACED = "not_placed";

    static final String READS_LEFT_OUT = "reads_left_out";
    static final String ERRORS = "errors";
    static final String SETTLED = "settled";
    static final String READS_FAILED = "reads_failed";
    static final String RETRIED = "retried";
    static final String FAILED_AFTER_ONE_RETRY = "failed_after_one_retry";
    static final String OVERHEAD_MISSED = "overhead_missed";
    // A word follows each of these.
    static final String REFUSED = "refused:";
    static final String FAILED_TRY = "failed_try:";
    static final String STATUS = "status:";

    private static final long LONGEST_MICROS = Duration.ofDays(2).toNanos() / 1_000;
    private static final int DIGITS = 2;

    enum Kind {
        ACCEPT,
        READ,
        LIST,
        CANCEL,
        REFUND,
        SHIPMENT,
        ERASE,
        PASS,
        SETTLE_OVERHEAD,
        SEND_LAG;

        String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Map<String, Long> counts = new HashMap<>();
    private final Map<Kind, Histogram> latencies = new EnumMap<>(Kind.class);
    private SlowRequest slowest = SlowRequest.getDefaultInstance();
    private long lastFinalMicros;

    static Tally of(StoredTally stored) {
        Tally tally = new Tally();
        tally.counts.putAll(stored.getCountsMap());
        for (Kind kind : Kind.values()) {
            if (stored.containsLatencies(kind.word())) {
                byte[] encoded = stored.getLatenciesOrThrow(kind.word()).toByteArray();
                tally.latencies.put(kind, Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0));
            }
        }
        tally.slowest = stored.getSlowest();
        tally.lastFinalMicros = stored.getLastFinalMicros();
        return tally;
    }

    StoredTally stored() {
        StoredTally.Builder stored = StoredTally.newBuilder()
                .putAllCounts(counts)
                .setSlowest(slowest)
                .setLastFinalMicros(lastFinalMicros);
        latencies.forEach((kind, histogram) -> {
            ByteBuffer encoded = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            histogram.encodeIntoByteBuffer(encoded);
            stored.putLatencies(kind.word(), ByteString.copyFrom(encoded.flip()));
        });
        return stored.build();
    }

    Tally add(Tally other) {
        other.counts.forEach((name, count) -> counts.merge(name, count, Long::sum));
        other.latencies.forEach((kind, histogram) -> latency(kind).add(histogram));
        slow(other.slowest);
        finalAt(other.lastFinalMicros);
        return this;
    }

    void count(String name) {
        counts.merge(name, 1L, Long::sum);
    }

    void took(Kind kind, long micros) {
        latency(kind).recordValue(Math.clamp(micros, 0, LONGEST_MICROS));
    }

    void slow(SlowRequest request) {
        slowest = request.getTookMicros() > slowest.getTookMicros() ? request : slowest;
    }

    void finalAt(long micros) {
        lastFinalMicros = Math.max(lastFinalMicros, micros);
    }

    long get(String name) {
        return counts.getOrDefault(name, 0L);
    }

    SortedMap<String, Long> byWord(String prefix) {
        SortedMap<String, Long> words = new TreeMap<>();
        counts.forEach((name, count) -> {
            if (name.startsWith(prefix)) {
                words.put(name.substring(prefix.length()), count);
            }
        });
        return words;
    }

    long refused() {
        return byWord(REFUSED).values().stream().mapToLong(Long::longValue).sum();
    }

    Histogram latency(Kind kind) {
        return latencies.computeIfAbsent(kind, _ -> new Histogram(LONGEST_MICROS, DIGITS));
    }

    /** Null if nothing of the kind was measured. */
    @Nullable
    Double millis(Kind kind, double percentile) {
        Histogram histogram = latencies.get(kind);
        return histogram == null || histogram.getTotalCount() == 0
                ? null
                : millis(histogram.getValueAtPercentile(percentile));
    }

    static double millis(long micros) {
        return Math.ceilDiv(micros, 100) / 10.0;
    }

    SlowRequest slowest() {
        return slowest;
    }

    long lastFinalMicros() {
        return lastFinalMicros;
    }
}
