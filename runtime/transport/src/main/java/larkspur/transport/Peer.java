package larkspur.transport;

import com.google.protobuf.MessageLite;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.transport.v1.Duplicate;
import larkspur.transport.v1.Ping;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one other node. Whichever side first has something to send dials, so a node of a large cluster is connected only
 * to those that it works with.
 *
 * <p>If both dial at once, neither link is closed, since that would lose what is on it. The lower node sends on its newest, the
 * higher follows, and the spare one falls silent.
 *
 * <p>Two processes may claim the node's number. One that started later takes the place of the current one at once. One that
 * started earlier is not heard while the current one is pinged: an answer shows that both run, and the earlier is told to stop.
 * Without an answer the current link ends, so a lone process gets in whatever its clock says. A node that a restore has left out counts as
 * earlier than the one that has its number now.
 */
final class Peer {
    private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
    private static final long MAX_QUEUED_BYTES = 32 << 20;
    private static final Duration REDIAL_GAP = Duration.ofMillis(50);

    final int node;

    private final PeerNetwork network;

    private final List<byte[]> waiting = new ArrayList<>();
    private long waitingBytes;
    private @Nullable Link current;
    private @Nullable Link spare;
    private @Nullable Link attempt;
    /** Idle links that are being closed. They are still read, but nothing more is sent on them. */
    private final List<Link> retired = new ArrayList<>();
    /** Links of earlier processes, by the number of the ping that the current one has yet to answer. */
    private final Map<Long, Link> contenders = new HashMap<>();

    private long pings;
    private boolean dialling;
    private long nextDialNanos;

    Peer(PeerNetwork network, int node) {
        this.network = network;
        this.node = node;

        this.nextDialNanos = network.loop.nanoTime();
    }

    boolean hasRoomFor(int type) {
        return (current == null ? waitingBytes : current.bytesAheadOf(type)) < MAX_QUEUED_BYTES;
    }

    /** Without a link, the message waits for one attempt to connect. */
    void send(int type, MessageLite message) {
        if (current != null) {
            current.send(type, message);
            return;
        }
        byte[] frame = Frame.encode(type, message);
        waiting.add(frame);
        waitingBytes += frame.length;
        dialSoon();
    }

    void hurry() {
        if (current != null) {
            current.hurry();
        }
    }

    private void dialSoon() {
        if (!dialling) {
            dialling = true;
            network.loop.schedule(Duration.ofNanos(nextDialNanos - network.loop.nanoTime()), this::dial);
        }
    }

    void established(Link link) {
        if (link.equals(attempt)) {
            endAttempt();
        }
        if (current != null && link.yieldsTo(current)) {
            contenders.put(++pings, link);
            current.send(Frame.PING, Ping.newBuilder().setNumber(pings).build());
            return;
        }
        retired.removeIf(old -> !old.incarnation().equals(link.incarnation()));
        network.forwarded.forgetOthersThan(node, link.incarnation());
        if (current == null) {
            LOG.info("Connected to node {}", node);
        } else if (!current.incarnation().equals(link.incarnation()) || current.dialled() == link.dialled()) {
            // Nothing that an earlier process sent may be read after what its successor sends.
            closeLinks();
        } else if (spare != null) {
            spare.close();
        }
        spare = current;
        current = link;
        waiting.forEach(link::send);
        dropWaiting();
    }

    void receive(Link link, Frame frame) {
        if (link.equals(spare) && node < network.self) {
            spare = current;
            current = link;
        }
        if (link.equals(current) || link.equals(spare) || retired.contains(link)) {
            network.receive(node, link.incarnation(), frame);
        }
    }

    /** The link's end will then be no news of the node, and the next message dials anew. */
    void retire(Link link) {
        if (link.equals(current) || link.equals(spare)) {
            retired.add(link);
            current = link.equals(current) ? spare : current;
            spare = null;
        }
    }

    void answeredPing(Link link, Ping ping) {
        Link earlier = contenders.get(ping.getNumber());
        if (earlier != null) {
            network.warn("Two processes run as node %d, on %s and on %s. The first is told to stop"
                    .formatted(node, earlier.host(), link.host()));
            earlier.send(
                    Frame.DUPLICATE,
                    Duplicate.newBuilder()
                            .setStartedMillis(link.incarnation().startedMillis())
                            .setHost(link.host())
                            .setUnseated(earlier.isUnseated() && !link.isUnseated())
                            .build());
        }
    }

    void closed(Link link) {
        contenders.values().remove(link);
        retired.remove(link);
        if (link.equals(attempt)) {
            failedToConnect();
        } else if (link.equals(current)) {
            LOG.info("Lost the connection to node {}", node);
            closeLinks();
            // That tells a link that has dropped from a process that has ended.
            if (network.isOpen()) {
                dialSoon();
            }
        } else if (link.equals(spare)) {
            spare = null;
        }
    }

    private void dial() {
        if (current != null) {
            endAttempt();
            return;
        }
        InetSocketAddress address = network.addressOf(node);
        if (address == null) {
            failedToConnect();
            return;
        }
        Sockets.connect(network.loop, address, channel -> attempt = network.dialled(channel, this, address), cause -> {
            if (!network.hasLeft.test(node)) {
                network.warn("Can't reach node " + node + " at " + Sockets.name(address) + ": " + cause);
            }
            failedToConnect();
        });
    }

    private void failedToConnect() {
        endAttempt();
        dropWaiting();
        if (current == null) {
            network.failedToReach(node);
        }
    }

    private void endAttempt() {
        attempt = null;
        dialling = false;
        nextDialNanos = network.loop.nanoTime() + REDIAL_GAP.toNanos();
    }

    private void dropWaiting() {
        waiting.clear();
        waitingBytes = 0;
    }

    private void closeLinks() {
        for (Link link : new Link[] {current, spare}) {
            if (link != null) {
                link.close();
            }
        }
        current = null;
        spare = null;
        // Their processes dial again, and are judged against whichever is current by then.
        List<Link> turnedAway = List.copyOf(contenders.values());
        contenders.clear();
        turnedAway.forEach(Link::close);
    }
}
