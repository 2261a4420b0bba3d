package larkspur.node;

import java.util.Optional;
import larkspur.directory.v1.Settings;
import larkspur.node.v1.JoinResponse;
import larkspur.node.v1.Regions;
import larkspur.transport.PeerNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a running node that joined the founders' and providers' new addresses. Use it on the loop. */
final class JoinedAddresses {
    private static final Logger LOG = LoggerFactory.getLogger(JoinedAddresses.class);
    private static final String OTHER_RECORDS =
            "Since this node started, the founders have changed to other providers or shards. Restart it.";

    /** What the node shows its peers, for as long as it runs. */
    private final ProviderRegions terms;

    private final PeerNetwork network;
    private final ProviderClients providers;
    private final JoinEndpoint joinEndpoint;
    private JoinResponse current;
    private Optional<Regions> lastSetting;
    private boolean needsRestart;

    JoinedAddresses(
            JoinResponse welcome,
            Node node,
            PeerNetwork network,
            ProviderClients providers,
            JoinEndpoint joinEndpoint) {
        this.terms = ProviderRegions.ofJoined(welcome);
        this.network = network;
        this.providers = providers;
        this.joinEndpoint = joinEndpoint;
        this.current = welcome;
        this.lastSetting = ProviderSettings.in(node.directory().clusterMap().settings());
        joinEndpoint.handOn(welcome);
        node.settings().follow(() -> follow(node.directory().clusterMap().settings()));
        node.cluster().addToReports(report -> {
            if (needsRestart) {
                report.setDoubt(OTHER_RECORDS);
            }
        });
    }

    void take(JoinResponse welcome) {
        ClusterSettings next = ClusterSettings.of(welcome);
        String shape = ClusterSettings.of(current).founding().fingerprint();
        // The two would not connect, and this node may hold calls that it made at other records.
        needsRestart = !shape.equals(next.founding().fingerprint())
                || terms.objectionTo(ProviderRegions.ofJoined(welcome).text()).isPresent();
        if (needsRestart) {
            LOG.warn(OTHER_RECORDS);
            return;
        }
        current = welcome;
        network.relist(next.peers().stream().map(NodeProcess::peer).toList());
        providers.moveTo(next);
        joinEndpoint.handOn(welcome);
        LOG.info("Took up the addresses of {}", next);
    }

    /** Only a change counts, since a founder's answer may be ahead of the setting. */
    private void follow(Settings row) {
        Optional<Regions> setting = ProviderSettings.in(row);
        if (!setting.equals(lastSetting)) {
            lastSetting = setting;
            setting.ifPresent(regions -> take(ProviderSettings.replaceIn(current, regions)));
        }
    }
}
