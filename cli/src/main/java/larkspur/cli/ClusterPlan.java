package larkspur.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import larkspur.node.NodeSettings;

/**
 * The shape of a cluster on one machine. Node N has the ports {@code port + N} and {@code port + 100 + N}, and the
 * simulators have the last two of the 200.
 *
 * @param nodeOptions further options of {@code larkspur node}, by flag, as they were typed
 */
record ClusterPlan(int nodes, int port, int shards, Map<String, String> nodeOptions) {
    static final String HOST = "127.0.0.1";
    static final int PORTS = 2 * NodeSettings.PEER_PORT_OFFSET;
    static final int MAX_NODES = NodeSettings.PEER_PORT_OFFSET - 2;
    private static final int MAX_PORT = 65_536 - PORTS;

    ClusterPlan {
        if (nodes < 1 || nodes > MAX_NODES) {
            throw new IllegalArgumentException("--nodes must be 1 to " + MAX_NODES + ", not " + nodes);
        }
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("--port must be 1 to " + MAX_PORT + ", not " + port);
        }
        nodeOptions = Collections.unmodifiableMap(new TreeMap<>(nodeOptions));
    }

    /** On ports that are free now, below the range from which systems serve outgoing connections. */
    static ClusterPlan onFreePorts(int nodes) {
        return new Random()
                .ints(100, 10_000, 20_000 - PORTS)
                .filter(first -> IntStream.range(first, first + PORTS)
                        .allMatch(each -> obstacleToBinding(each).isEmpty()))
                .mapToObj(first -> new ClusterPlan(nodes, first, nodes, Map.of()))
                .findFirst()
                .orElseThrow(() -> new Failure("found no " + PORTS + " free ports in a row from 10000 to 20000"));
    }

    static Optional<String> obstacleToBinding(int port) {
        try (var socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of(Larkspur.describe(e));
        }
    }

    List<URI> nodeUrls() {
        return IntStream.range(0, nodes).mapToObj(this::url).toList();
    }

    int peerPort(int node) {
        return port + NodeSettings.PEER_PORT_OFFSET + node;
    }

    URI paymentUrl() {
        return url(PORTS - 2);
    }

    URI warehouseUrl() {
        return url(PORTS - 1);
    }

    private URI url(int offset) {
        return URI.create("http://" + HOST + ":" + (port + offset));
    }
}
