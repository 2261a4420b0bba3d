package larkspur.load;

import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** What a run came to. tests/README.md describes each field. A latency is null if nothing of its kind was measured. */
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
        long notPlaced,
        long errors,
        long readsFailed,
        long readsLeftOut,
        long retried,
        long failedAfterOneRetry,
        Map<String, Long> refusedByCode,
        Map<String, Long> failedTries,
        Map<String, Long> statuses,
        double settledPerSecond,
        boolean settleOverheadSampled,
        long settleOverheadMissed,
        Map<String, Latency> latency,
        List<Slow> slowest,
        Setup run) {

    /** Half of the tightest limit that a sale is judged by. */
    public static final double TELLING_LAG_MILLIS = 25;

    /** One kind of latency in full. */
    public record Latency(
            long count,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms,
            @Nullable Double p999Ms,
            @Nullable Double maxMs,
            @Nullable Double worstMinuteP99Ms,
            @Nullable Integer worstMinuteFromS) {}

    /** The slowest request that was due in some second. The node and the status are those of its last try. */
    public record Slow(double ms, double dueS, String kind, String customer, int tries, String node, int status) {}

    /** What was run. {@code stopped} says why it ended early or failed, and is null if it did neither. */
    public record Setup(
            String workload,
            double rate,
            double durationS,
            long seed,
            @Nullable Integer part,
            int parts,
            @Nullable String history,
            String series,
            @Nullable String stopped) {}

    /** On one line. */
    public String toJson() {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build()
                .writeValueAsString(this);
    }

    /** Prints what went wrong and then the JSON, and returns the exit code. */
    int report(PrintWriter out, PrintWriter err) {
        String failure = run.stopped();
        if (failure == null && offered > 0 && accepted + refused == 0) {
            failure = "The cluster neither accepted nor refused any order: " + failedTries;
        }
        if (failure != null) {
            err.println(failure);
        }
        if (settled < accepted) {
            err.printf("%,d accepted orders were not seen to settle. Last seen: %s%n", accepted - settled, statuses);
        }
        if (settleOverheadMissed > 0) {
            err.printf("The ledgers of %,d sampled orders could not be read.%n", settleOverheadMissed);
        }
        Latency lag = latency.get(Tally.Kind.SEND_LAG.word());
        if (lag != null && lag.p99Ms() != null && lag.p99Ms() > TELLING_LAG_MILLIS) {
            err.println("The load itself sent late (p99 " + lag.p99Ms()
                    + " ms), and that is in every latency. It needs more CPU.");
        }
        out.println(toJson());
        return failure == null ? 0 : 1;
    }
}
