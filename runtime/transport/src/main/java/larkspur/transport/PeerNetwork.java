package larkspur.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import larkspur.platform.Network;
import larkspur.transport.v1.Duplicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The network over TCP. Peers prove that they know the cluster's secret. With an identity, all is inside mutual TLS. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class PeerNetwork implements Network, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);
    private static final int MOST_NODES = 10_000;
    private static final int MOST_HANDSHAKES = 1000;
    private static final int BEATS_BETWEEN_EQUAL_WARNINGS = 240;
    private static final int BEATS_THAT_A_MISMATCH_SHOWS = 20;
    private static final int MAX_DISTINCT_WARNINGS = 100;

    /** Several times the longest pause between the routine messages of nodes that work together. */
    private static final Duration LONGEST_IDLE = Duration.ofSeconds(20);

    final NettyLoop loop;
    final int self;
    final Credentials credentials;
    final ForwardedQueue forwarded;
    final byte[] scratch = new byte[Outflow.PACK_BYTES];

    long mostIdleBeats = LONGEST_IDLE.dividedBy(Link.BEAT);
    IntPredicate hasLeft = _ -> false;
    IntFunction<OptionalLong> seats = _ -> OptionalLong.empty();

    private final Map<Integer, Peer> peers = new HashMap<>();
    private final Map<Integer, Receiver> receivers = new HashMap<>();
    private final Set<Link> links = new HashSet<>();
    private final Set<String> recentWarnings = new HashSet<>();
    private final @Nullable Identity identity;
    private final Channel listener;
    private List<InetSocketAddress> listed;
    private IntFunction<@Nullable InetSocketAddress> others = _ -> null;
    private IntFunction<@Nullable InetSocketAddress> moved = _ -> null;
    private IntConsumer unreachable = _ -> {};
    private Consumer<String> duplicate = this::warn;
    private long beats;
    private String mismatch = "";
    private long mismatchShownUntil;

    /** For nodes that have no {@link Terms} to compare. */
    public PeerNetwork(
            NettyLoop loop,
            int self,
            InetSocketAddress listenOn,
            List<InetSocketAddress> nodes,
            String fingerprint,
            String secret,
            @Nullable Identity identity) {
        this(loop, self, listenOn, nodes, fingerprint, null, secret, identity);
    }

    /**
     * Listens from any thread, and returns once the port is bound.
     *
     * @param nodes the first nodes' peer addresses, by number; a host name is looked up again for each connection
     * @param fingerprint what all nodes must agree on; it is shown in the log when they don't
     * @param terms what else it compares with each peer, or null for nothing
     * @param identity null for plain text
     * @throws java.io.UncheckedIOException if the port can't be bound
     */
    public PeerNetwork(
            NettyLoop loop,
            int self,
            InetSocketAddress listenOn,
            List<InetSocketAddress> nodes,
            String fingerprint,
            @Nullable Terms terms,
            String secret,
            @Nullable Identity identity) {
        this(loop, self, listenOn, nodes, new Credentials(self, Instant.now(), fingerprint, terms, secret), identity);
    }

    PeerNetwork(
            NettyLoop loop,
            int self,
            InetSocketAddress listenOn,
            List<InetSocketAddress> nodes,
            Credentials credentials,
            @Nullable Identity identity) {
        this.identity = identity;
        this.loop = loop;
        this.self = self;
        this.credentials = credentials;
        this.listed = List.copyOf(nodes);
        this.forwarded = new ForwardedQueue(loop, this::deliver);
        loop.execute(() -> loop.load().watchForwarded(forwarded::waitNanos));
        this.listener = Sockets.listen(loop, listenOn, this::accept);
        loop.execute(this::beat);
    }

    @Override
    public void send(int node, Topic topic, MessageLite message) {
        if (node == self) {
            ByteString bytes = message.toByteString();
            loop.execute(() -> deliver(self, topic.number, bytes));
            return;
        }
        Peer peer = peer(node);
        if (peer == null) {
            throw new IllegalArgumentException("there is no node " + node);
        }
        if (peer.hasRoomFor(topic.number)) {
            peer.send(topic.number, message);
        } else {
            warn("Dropping messages to node " + node + ": too much is queued for it");
        }
    }

    @Override
    public void hurry(int node) {
        Peer peer = peers.get(node);
        if (peer != null) {
            peer.hurry();
        }
    }

    @Override
    public void listen(Topic topic, Receiver receiver) {
        receivers.put(topic.number, receiver);
    }

    @Override
    public void onUnreachable(IntConsumer listener) {
        unreachable = listener;
    }

    /** From now on it tells each peer which cluster it is of, and refuses those of another. */
    public void belongTo(Terms cluster) {
        credentials.belongTo(cluster);
    }

    /** Says which version the cluster has, or 0. A peer whose release does not speak it is refused. */
    public void knowClusterVersion(IntSupplier version) {
        credentials.knowClusterVersion(version);
    }

    @Override
    public Optional<String> versionMismatch() {
        return Optional.of(mismatch).filter(_ -> beats < mismatchShownUntil);
    }

    void noteMismatch(String peer, VersionMismatch cause) {
        mismatch = "Node %d refuses %s: %s.".formatted(self, peer, cause.getMessage());
        mismatchShownUntil = beats + BEATS_THAT_A_MISMATCH_SHOWS;
    }

    /** Sets the one listener that hears, in a sentence, that a later process runs as this node. It must end this process. */
    public void onDuplicate(Consumer<String> listener) {
        duplicate = listener;
    }

    /** Call it from any thread, before closing the loop. */
    @Override
    public void close() {
        loop.call(() -> {
            closeLinks();
            return listener.close();
        });
    }

    public InetSocketAddress address() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Replaces the addresses that it was made with, for the next connections. */
    public void relist(List<InetSocketAddress> nodes) {
        listed = List.copyOf(nodes);
    }

    /** Says where the nodes that are not listed are, or null while that is unknown. Such a node can still dial this one. */
    public void locateOthers(IntFunction<@Nullable InetSocketAddress> addresses) {
        others = addresses;
    }

    /** Says where a listed node has moved to, or null if the list counts. */
    public void locateMoved(IntFunction<@Nullable InetSocketAddress> addresses) {
        moved = addresses;
    }

    /**
     * Says which nodes have left the cluster. It is no cause for a warning if one can't be reached, and whoever is dialled at its
     * address must already be of this cluster.
     */
    public void knowLeavers(IntPredicate nodes) {
        hasLeft = nodes;
    }

    /** Says what tells each node from another that once had its number. Of two such processes the other stops, whichever is later. */
    public void knowSeats(IntFunction<OptionalLong> marks) {
        seats = marks;
    }

    @Nullable
    InetSocketAddress addressOf(int node) {
        return node < listed.size()
                ? Objects.requireNonNullElse(moved.apply(node), listed.get(node))
                : others.apply(node);
    }

    @Nullable
    Peer peer(int node) {
        return node < 0 || node >= MOST_NODES || node == self
                ? null
                : peers.computeIfAbsent(node, _ -> new Peer(this, node));
    }

    Link dialled(Channel channel, Peer peer, InetSocketAddress address) {
        Link link = open(channel, peer);
        if (identity != null && channel.isOpen()) {
            Tls.dial(identity.diallingPeers, channel, address);
        }
        return link;
    }

    private Link open(Channel channel, @Nullable Peer dialled) {
        Link link = new Link(this, channel, dialled);
        links.add(link);
        channel.closeFuture().addListener(_ -> links.remove(link));
        channel.pipeline().addLast(link);
        if (dialled != null && !listener.isOpen()) {
            link.close();
        }
        return link;
    }

    void receive(int from, Incarnation sender, Frame frame) {
        if (ForwardedQueue.takes(frame.type())) {
            forwarded.add(from, sender, frame);
        } else {
            deliver(from, frame);
        }
    }

    private void deliver(int from, Frame frame) {
        deliver(from, frame.type(), UnsafeByteOperations.unsafeWrap(frame.payload()));
    }

    private void deliver(int from, int topic, ByteString message) {
        Receiver receiver = receivers.get(topic);
        if (receiver == null) {
            warn("Dropping messages of topic " + topic + " from node " + from + ": nothing here listens to it");
            return;
        }
        loop.guard(() -> {
            try {
                receiver.receive(from, message);
            } catch (InvalidProtocolBufferException e) {
                warn("Dropping an unreadable message of topic " + topic + " from node " + from + ": " + e.getMessage());
            }
        });
    }

    void failedToReach(int node) {
        loop.guard(() -> unreachable.accept(node));
    }

    void foundDuplicate(int witness, Duplicate other) {
        String claim = other.getUnseated()
                ? "has that number in its map. A restore has left this node out, so start it on a new, empty folder"
                : "started at %s and so later than this one".formatted(Instant.ofEpochMilli(other.getStartedMillis()));
        loop.guard(() -> duplicate.accept("Node %d hears another process as node %d, on %s, which %s"
                .formatted(witness, self, other.getHost(), claim)));
    }

    void closeLinks() {
        List.copyOf(links).forEach(Link::close);
    }

    int countLinks() {
        return links.size();
    }

    boolean isOpen() {
        return listener.isOpen();
    }

    /** Trouble with a peer comes back at every attempt, so each warning is logged once a minute at most. */
    void warn(String warning) {
        if (recentWarnings.size() < MAX_DISTINCT_WARNINGS && recentWarnings.add(warning)) {
            LOG.warn(warning);
        }
    }

    private void accept(Channel channel) {
        if (links.stream().filter(link -> !link.isEstablished()).count() < MOST_HANDSHAKES) {
            open(channel, null);
            if (identity != null) {
                Tls.accept(identity.acceptingPeers, channel);
            }
        } else {
            channel.close();
        }
    }

    private void beat() {
        List.copyOf(links).forEach(Link::beat);
        if (++beats % BEATS_BETWEEN_EQUAL_WARNINGS == 0) {
            recentWarnings.clear();
        }
        if (listener.isOpen()) {
            loop.schedule(Link.BEAT, this::beat);
        }
    }
}
