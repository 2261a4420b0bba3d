package larkspur.engine.routing;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells whether questions or responses were lost between this node and another, as when their link broke. Each side counts those
 * that it sent less those that it received, and the two counts cancel while nothing is lost.
 */
final class LossCounts {
    private static final class Peer {
        long sent;
        long received;
        long lost;
    }

    private final Map<Integer, Peer> peers = new HashMap<>();

    void countSent(int node) {
        peer(node).sent++;
    }

    void countReceived(int node) {
        peer(node).received++;
    }

    /** Goes with a probe, behind all that it counts. */
    long tallyFor(int node) {
        return peer(node).sent;
    }

    /** Goes with the probe's answer. */
    long answer(int node, long tally) {
        return tally - peer(node).received + peer(node).sent;
    }

    void hear(int node, long answer) {
        peer(node).lost = answer - peer(node).received;
    }

    /** Only a change means anything. A restart, or a message that overtook a probe, changes it too. */
    long lostWith(int node) {
        return peer(node).lost;
    }

    private Peer peer(int node) {
        return peers.computeIfAbsent(node, _ -> new Peer());
    }
}
