package larkspur.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import larkspur.api.v1.NodeReport;
import larkspur.platform.Loop;

/**
 * Remembers how each provider's last calls ended. Once a quiet shop's few orders are stuck no call is made, and its recent counts
 * would read as health. It sees them often enough because the node's metrics ask for a report every few seconds.
 */
final class LastCalls {
    private record Seen(boolean allFailed, long atNanos) {}

    private final Loop loop;
    private final Map<String, Seen> byProvider = new HashMap<>();

    LastCalls(Loop loop) {
        this.loop = loop;
    }

    void report(NodeReport.Builder report) {
        for (NodeReport.Gate.Builder gate : report.getGatesBuilderList()) {
            if (gate.getRecentCalls() > 0) {
                byProvider.put(
                        gate.getProvider(),
                        new Seen(gate.getRecentFailures() == gate.getRecentCalls(), loop.nanoTime()));
            }
            Seen seen = byProvider.get(gate.getProvider());
            if (seen != null) {
                gate.setLastCallsFailed(seen.allFailed)
                        .setIdleMillis(
                                Duration.ofNanos(loop.nanoTime() - seen.atNanos).toMillis());
            }
        }
    }
}
