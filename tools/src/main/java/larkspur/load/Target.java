package larkspur.load;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import larkspur.transport.Trust;

/** All that a load needs to know of a cluster. URLs have no path, and a provider has one for each of its regions. */
public record Target(
        List<URI> nodes,
        String storefrontKey,
        String operatorKey,
        List<URI> paymentUrls,
        List<URI> warehouseUrls,
        Path historyDir,
        Trust trust) {
    public Target {
        nodes = List.copyOf(nodes);
        paymentUrls = List.copyOf(paymentUrls);
        warehouseUrls = List.copyOf(warehouseUrls);
    }

    /** With one region for each provider, and no CA of its own. */
    public Target(
            List<URI> nodes, String storefrontKey, String operatorKey, URI payment, URI warehouse, Path historyDir) {
        this(nodes, storefrontKey, operatorKey, List.of(payment), List.of(warehouse), historyDir, Trust.SYSTEM);
    }

    /** Any region passes a control on to the others. */
    public URI paymentUrl() {
        return paymentUrls.getFirst();
    }

    public URI warehouseUrl() {
        return warehouseUrls.getFirst();
    }

    /** Leaves out the keys. */
    @Override
    public String toString() {
        return "Target" + nodes;
    }
}
