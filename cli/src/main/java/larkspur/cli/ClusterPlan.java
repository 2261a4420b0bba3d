package larkspur.cli;

import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.node.NodeSettings;

/**
 * The shape of a cluster on one machine. Node N has the ports {@code port + N} and {@code port + 100 + N}, and the
 * simulators have the last two of the 200. The demo shop has the one before the first peer port.
 *
 * @param founders how many nodes it was created with. Those with higher numbers have joined
 * @param members the numbers of the nodes that should be running
 * @param peerHost the address by which nodes know each other
 * @param nodeOptions further options of {@code larkspur node}, by flag, as they were typed
 * @param tls whether nodes and simulators speak TLS
 */
record ClusterPlan(
        int founders,
        List<Integer> members,
        int port,
        int shards,
        String peerHost,
        Map<String, String> nodeOptions,
        boolean tls) {
    static final String HOST = "127.0.0.1";
    static final int PORTS = 2 * NodeSettings.PEER_PORT_OFFSET;
    static final int MAX_NODES = NodeSettings.PEER_PORT_OFFSET - 2;
    static final int MAX_PORT = 65_536 - PORTS;

    ClusterPlan {
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("--port must be 1 to " + MAX_PORT + ", not " + port);
        }
        members = List.copyOf(new TreeSet<>(members));
        nodeOptions = Collections.unmodifiableMap(new TreeMap<>(nodeOptions));
    }

    static ClusterPlan founding(int nodes, int port, int shards, String peerHost, Map<String, String> nodeOptions) {
        requireCount(nodes);
        return new ClusterPlan(
                nodes, IntStream.range(0, nodes).boxed().toList(), port, shards, peerHost, nodeOptions, false);
    }

    static void requireCount(int nodes) {
        if (nodes < 1 || nodes > MAX_NODES) {
            throw new IllegalArgumentException("--nodes must be 1 to " + MAX_NODES + ", not " + nodes);
        }
    }

    Racks racks() {
        return Racks.in(nodeOptions);
    }

    List<URI> nodeUrls() {
        return members.stream().map(this::url).toList();
    }

    ClusterPlan with(int node) {
        return withMembers(Stream.concat(members.stream(), Stream.of(node)));
    }

    ClusterPlan without(int node) {
        return withMembers(members.stream().filter(member -> member != node));
    }

    ClusterPlan withTls(boolean wanted) {
        return new ClusterPlan(founders, members, port, shards, peerHost, nodeOptions, wanted);
    }

    String peer(int node) {
        return peerHost + ":" + peerPort(node);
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

    URI shopUrl() {
        return withTls(false).url(NodeSettings.PEER_PORT_OFFSET - 1);
    }

    URI url(int offset) {
        return URI.create((tls ? "https://" : "http://") + HOST + ":" + (port + offset));
    }

    ClusterPlan withMembers(Stream<Integer> numbers) {
        return new ClusterPlan(founders, numbers.toList(), port, shards, peerHost, nodeOptions, tls);
    }
}
