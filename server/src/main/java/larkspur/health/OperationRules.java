package larkspur.health;

import java.time.Duration;
import java.util.stream.Stream;
import larkspur.api.RecentLatency;
import larkspur.api.v1.Finding;
import larkspur.api.v1.OperationHealth;
import larkspur.api.v1.OperationHealth.Probe;
import org.HdrHistogram.Histogram;

/**
 * Judges one operation at one region, by its own calls alone. A rare operation such as a refund would vanish in a share of all of a
 * provider's calls.
 */
final class OperationRules {
    /** A healthy provider drops the odd call, and a retry hides that. Fewer calls than this prove nothing, unless no other call succeeded. */
    private static final int FEWEST_CALLS = 3;

    /** From this share of failures on, shoppers notice. */
    private static final double NOTICED_SHARE = 0.01;

    /** A card network takes this long for about one authorization in a hundred. So half of all calls must not. */
    private static final Duration SLOW = Duration.ofSeconds(2);

    /** Nor must a tenth of them take this long, or still be open after it. */
    private static final Duration VERY_SLOW = Duration.ofSeconds(OperationRecord.HANGING_SECONDS);

    private OperationRules() {}

    /** One node's own figures. Among a thousand nodes some are always unlucky, so only grave trouble counts here. */
    static void judgeOnNode(OperationHealth operation, Findings findings) {
        if (operation.getProbe() == Probe.FAILED) {
            about(operation, findings.raise(Alarm.PROVIDER_DOWN, title(operation) + " is down for {operations}."))
                    .setSubject(regionOf(operation))
                    .setDetail("A health check " + operation.getError() + ".");
        } else if (operation.getFailures() >= FEWEST_CALLS && failsMostly(operation)) {
            raiseFailing(operation, findings);
        }
    }

    /** The sum of all nodes' figures. */
    static void judgeSum(OperationHealth sum, Findings findings) {
        if (sum.getProbe() != Probe.FAILED && isNoticed(sum.getFailures(), sum)) {
            raiseFailing(sum, findings);
        }
        if (isNoticed(sum.getThrottled(), sum)) {
            about(sum, findings.raise(Alarm.PROVIDER_THROTTLES, title(sum) + " has answered 429 to " + share(sum)))
                    .setCount(sum.getThrottled())
                    .setOf(sum.getCalls());
        }
        Histogram latency = RecentLatency.sumOf(Stream.of(sum.getLatency()));
        if (isSlow(latency, sum.getHanging(), SLOW, 0.5) || isSlow(latency, sum.getHanging(), VERY_SLOW, 0.1)) {
            about(sum, findings.raise(Alarm.PROVIDER_SLOW, title(sum) + " is slow to answer " + name(sum) + "."))
                    .setDetail(slowness(latency, sum.getHanging()));
        }
        if (sum.getNeeded() && sum.getCalls() == 0 && sum.getProbe() == Probe.NOT_OFFERED) {
            about(sum, findings.raise(Alarm.NO_HEALTH_CHECK, title(sum) + " has no health check for {operations}."))
                    .setSubject(regionOf(sum))
                    .setDetail("Trouble there shows only once a call is made.");
        } else if (sum.getNeeded() && sum.getCalls() == 0 && sum.getProbe() == Probe.NONE_LATELY) {
            about(
                            sum,
                            findings.raise(
                                    Alarm.PROVIDER_UNKNOWN,
                                    title(sum) + " has not lately been seen to serve {operations}."))
                    .setSubject(regionOf(sum));
        }
    }

    static String subjectOf(OperationHealth operation) {
        return regionOf(operation) + " " + operation.getOperation();
    }

    static boolean isAbout(OperationHealth operation, Finding finding) {
        return finding.getOperationsList().contains(operation.getOperation())
                && (finding.getSubject() + " ").startsWith(regionOf(operation) + " ");
    }

    static String titleOf(String provider) {
        return provider.equals("payment") ? "The payment provider" : "The " + provider;
    }

    private static void raiseFailing(OperationHealth operation, Findings findings) {
        about(operation, findings.raise(Alarm.PROVIDER_FAILING, title(operation) + " has failed " + share(operation)))
                .setSeverity(failsMostly(operation) ? Finding.Severity.CRITICAL : Finding.Severity.WARNING)
                .setCount(operation.getFailures())
                .setOf(operation.getCalls())
                .setDetail("The last one " + operation.getError() + ".");
    }

    private static boolean isNoticed(long calls, OperationHealth of) {
        return calls > 0
                && (calls == of.getCalls() || (calls >= FEWEST_CALLS && calls >= NOTICED_SHARE * of.getCalls()));
    }

    private static boolean failsMostly(OperationHealth operation) {
        return 2 * operation.getFailures() >= operation.getCalls();
    }

    private static boolean isSlow(Histogram answered, long hanging, Duration bound, double share) {
        long slow = RecentLatency.countFrom(answered, bound) + hanging;
        return slow >= FEWEST_CALLS && slow >= share * (answered.getTotalCount() + hanging);
    }

    private static String slowness(Histogram answered, long hanging) {
        String open = hanging == 0
                ? ""
                : "Calls that have been open for over %s: %d.".formatted(FindingText.time(VERY_SLOW), hanging);
        // Quick answers from before the calls began to hang say nothing of the trouble.
        return RecentLatency.countFrom(answered, SLOW) == 0
                ? open
                : "Half of the answers took %s or more, and a tenth %s. %s"
                        .formatted(timeAt(answered, 50), timeAt(answered, 90), open)
                        .strip();
    }

    private static String timeAt(Histogram latency, int percentile) {
        return FindingText.time(Duration.ofMillis(latency.getValueAtPercentile(percentile) / 1000));
    }

    private static Finding.Builder about(OperationHealth operation, Finding.Builder finding) {
        return finding.setProvider(operation.getProvider())
                .setSubject(subjectOf(operation))
                .addOperations(operation.getOperation());
    }

    private static String regionOf(OperationHealth operation) {
        return operation.getProvider() + "-r" + operation.getRegion();
    }

    private static String title(OperationHealth operation) {
        return titleOf(operation.getProvider()) + (operation.getRegional() ? "'s region " + operation.getRegion() : "");
    }

    private static String name(OperationHealth operation) {
        return operation.getOperation() + " calls";
    }

    private static String share(OperationHealth operation) {
        return "{count} of {of %s call} in the last %d s."
                .formatted(operation.getOperation().replace('-', ' '), OperationRecord.WINDOW_SECONDS);
    }
}
