package larkspur.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.api.v1.NodeReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs when a provider goes down and when it is back. Failed calls are not logged: an outage has millions. */
final class OutageLog {
    private static final Logger LOG = LoggerFactory.getLogger(OutageLog.class);

    private final Map<String, List<String>> known = new HashMap<>();

    void observe(NodeReport report) {
        for (NodeReport.Gate gate : report.getGatesList()) {
            List<String> down = gate.getDownOperationsList();
            if (down.equals(known.getOrDefault(gate.getProvider(), List.of()))) {
                continue;
            }
            known.put(gate.getProvider(), down);
            if (down.isEmpty()) {
                LOG.info("The {} provider is back", gate.getProvider());
            } else {
                LOG.warn("The {} provider is down for {}", gate.getProvider(), down);
            }
        }
    }
}
