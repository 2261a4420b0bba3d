package larkspur.load;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;

/** All that a load needs to know of a cluster. URLs have no path. */
public record Target(
        List<URI> nodes, String storefrontKey, String operatorKey, URI paymentUrl, URI warehouseUrl, Path historyDir) {
    public Target {
        nodes = List.copyOf(nodes);
    }

    /** Leaves out the keys. */
    @Override
    public String toString() {
        return "Target" + nodes;
    }
}
