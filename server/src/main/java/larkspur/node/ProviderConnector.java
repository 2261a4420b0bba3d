package larkspur.node;

import java.net.URI;
import larkspur.transport.HttpClient;

/** Opens a node's connections to the addresses of its providers. Use it on the loop. */
public interface ProviderConnector {
    /** A client of one address, and what ends its connections once their requests have been answered. */
    record Connection(HttpClient client, Runnable close) {
        /** For a client that holds nothing open. */
        public Connection(HttpClient client) {
            this(client, () -> {});
        }
    }

    /** Makes a client that shares the limit on connections to this provider with that many regions. */
    Connection open(ProviderKind provider, URI url, int regions);

    /** Whether an operator may point the cluster at an address without TLS beyond this machine. */
    default boolean allowsPlaintext() {
        return false;
    }
}
