package larkspur.node;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import larkspur.api.v1.Finding;
import larkspur.api.v1.NodeReport;
import larkspur.health.Alarm;
import larkspur.health.Findings;
import larkspur.health.HealthMonitor;
import larkspur.transport.ChainEnd;

/**
 * Judges the certificates that a node depends on: its own chain with its CA, and the chain that each provider presents.
 *
 * @param presented by host and port
 */
record CertificateCheck(InstantSource clock, Optional<ChainEnd> own, Supplier<Map<String, ChainEnd>> presented)
        implements HealthMonitor.Check {
    static final Duration NOTICE = Duration.ofDays(30);

    /** A long weekend. */
    private static final Duration URGENT = Duration.ofDays(4);

    @Override
    public void look(NodeReport report, Findings findings) {
        Map<String, ChainEnd> ends = new TreeMap<>(presented.get());
        own.ifPresent(end -> ends.put("", end));
        ends.forEach((server, end) -> judge(server, end, findings));
        ends.values().stream()
                .map(end -> Duration.between(clock.instant(), end.at()))
                .min(Duration::compareTo)
                .ifPresent(left -> findings.measure("certificates_left_s", (double) left.toSeconds()));
    }

    private void judge(String server, ChainEnd end, Findings findings) {
        Instant now = clock.instant();
        if (end.at().isBefore(now.plus(NOTICE))) {
            String whose = server.isEmpty()
                    ? "A certificate in a node's own chain"
                    : "A certificate that " + server + " presents";
            findings.raise(
                            Alarm.CERTIFICATE_EXPIRING,
                            whose + (end.at().isAfter(now) ? " expires at " : " expired at ") + end.at() + ".")
                    .setSubject(server.isEmpty() ? "node" : "provider")
                    .setSeverity(
                            end.at().isBefore(now.plus(URGENT)) ? Finding.Severity.CRITICAL : Finding.Severity.WARNING)
                    // Of several, the merge keeps the one that has been due for the longest.
                    .setAgeMillis(Duration.between(end.at().minus(NOTICE), now).toMillis())
                    .setDetail("It is that of " + end.subject() + ". After that time no new connection can be made.");
        }
    }
}
