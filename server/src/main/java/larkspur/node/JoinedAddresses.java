package larkspur.node;

import java.util.stream.Stream;
import larkspur.node.v1.JoinResponse;
import larkspur.transport.PeerNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a running node that joined the founders' new addresses. Use it on the loop. */
final class JoinedAddresses {
    private static final Logger LOG = LoggerFactory.getLogger(JoinedAddresses.class);
    private static final String OTHER_SHAPE =
            "Since this node started, the founders have changed to other provider regions or shards. Restart it.";

    private final ClusterSettings atStart;
    private final PeerNetwork network;
    private final JoinEndpoint joinEndpoint;
    private boolean needsRestart;

    JoinedAddresses(JoinResponse welcome, Node node, PeerNetwork network, JoinEndpoint joinEndpoint) {
        this.atStart = ClusterSettings.of(welcome);
        this.network = network;
        this.joinEndpoint = joinEndpoint;
        joinEndpoint.handOn(welcome);
        node.cluster().addToReports(report -> {
            if (needsRestart) {
                report.setDoubt(OTHER_SHAPE);
            }
        });
    }

    void take(JoinResponse welcome) {
        ClusterSettings next = ClusterSettings.of(welcome);
        // The founders would not connect to this node.
        needsRestart = !atStart.founding().fingerprint().equals(next.founding().fingerprint())
                || Stream.of(ProviderKind.values())
                        .anyMatch(provider -> !provider.in(atStart).fits(provider.in(next)));
        if (needsRestart) {
            LOG.warn(OTHER_SHAPE);
            return;
        }
        network.relist(next.peers().stream().map(NodeProcess::peer).toList());
        joinEndpoint.handOn(welcome);
        LOG.info("Took up the founders' addresses {}", next.peers());
    }
}
