package larkspur.load;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** What a run came to. docs/load.md describes each field. A latency is null if nothing of its kind was measured. */
public record Summary(
        long accepted,
        long settled,
        @Nullable Double acceptP99Ms,
        @Nullable Double readP99Ms,
        @Nullable Double listP99Ms,
        @Nullable Double settleOverheadP99Ms,
        long offered,
        long skipped,
        long refused,
        long unknown,
        long errors,
        long readsFailed,
        Map<String, Long> refusedByCode,
        Map<String, Long> failedTries,
        Map<String, Long> statuses,
        double settledPerSecond,
        boolean settleOverheadSampled,
        Details latency,
        Setup run) {

    /** Each kind of latency in full. */
    public record Details(Latency accept, Latency read, Latency list, Latency settleOverhead, Latency sendLag) {}

    /** One kind. */
    public record Latency(
            long count,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms,
            @Nullable Double maxMs,
            @Nullable Double worstMinuteP99Ms) {}

    /** What was run. {@code stopped} says why it ended early or failed, and is null if it did neither. */
    public record Setup(
            String workload,
            double rate,
            double durationS,
            long seed,
            String history,
            @Nullable String stopped) {}

    /** On one line. */
    public String toJson() {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build()
                .writeValueAsString(this);
    }
}
