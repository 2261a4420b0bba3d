package larkspur.transport;

import com.google.protobuf.Empty;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import larkspur.transport.v1.Duplicate;
import larkspur.transport.v1.Hello;
import larkspur.transport.v1.Ping;
import larkspur.transport.v1.Proof;
import org.jspecify.annotations.Nullable;

/**
 * One connection between two nodes: its handshake, its frames and its signs of life. A side that has been sent something
 * answers within a beat, with an empty frame if it has nothing to say. So silence after sending means that the connection is
 * dead, and an idle one costs no packets. One that stays idle is closed, so that a node keeps links only to those that it works with.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Link extends ByteToMessageDecoder {
    static final Duration BEAT = Duration.ofMillis(250);

    private static final int DEAD_AFTER_BEATS = 12;
    /**
     * A peer waits no longer than this for the other process's sign of life. So a notice that comes later has waited for a
     * pause, during which that process may have ended. The next connection finds out.
     */
    private static final Duration OLDEST_DUPLICATE = BEAT.multipliedBy(DEAD_AFTER_BEATS);

    private static final int MAX_HANDSHAKE_BYTES = 64 << 10;
    private static final int USUAL_TICK_BYTES = 64 << 10;
    /** Far more than a caller gets, or an overloaded node would take new orders while its replicas fell behind. */
    private static final int MOST_BYTES_IN_A_TURN = 8 << 20;

    /** With more than this unsent, forwarded requests and their replies are held back, so that heartbeats and entries pass them. */
    private static final int MOST_UNSENT_BYTES = 1 << 20;

    private static final byte[] ALIVE = Frame.encode(Frame.ALIVE, Empty.getDefaultInstance());

    private final PeerNetwork network;
    private final Channel channel;
    private final Outflow outflow;
    private final boolean dialled;
    private final byte[] ownHello;
    private final long openedNanos;
    private final Queue<byte[]> held = new ArrayDeque<>();
    private long heldBytes;
    private byte @Nullable [] otherHello;
    private @Nullable Peer peer;
    private Incarnation incarnation = Incarnation.UNKNOWN;
    private OptionalLong seat = OptionalLong.empty();
    private boolean established;
    private boolean owesAnswer;
    private boolean awaitsAnswer;
    private int silentBeats;
    private int idleBeats;

    /** The peer is known if this side dialled. */
    Link(PeerNetwork network, Channel channel, @Nullable Peer dialledPeer) {
        this.network = network;
        this.channel = channel;
        this.outflow = new Outflow(network.loop, channel, () -> {});
        channel.config().setRecvByteBufAllocator(Sockets.readBuffers(USUAL_TICK_BYTES, MOST_BYTES_IN_A_TURN));
        this.dialled = dialledPeer != null;
        this.peer = dialledPeer;
        this.openedNanos = network.loop.nanoTime();
        Hello.Builder greeting = network.credentials.newHello().toBuilder();
        network.seats.apply(network.self).ifPresent(greeting::setSeat);
        Hello hello = greeting.build();
        this.ownHello = hello.toByteArray();
        send(Frame.encode(Frame.HELLO, hello));
    }

    boolean isEstablished() {
        return established;
    }

    boolean dialled() {
        return dialled;
    }

    /** Tells the peer's process from its earlier ones. */
    Incarnation incarnation() {
        return incarnation;
    }

    /** Whether the peer's number has gone to another node since it was given it. */
    boolean isUnseated() {
        OptionalLong known = peer == null ? OptionalLong.empty() : network.seats.apply(peer.node);
        return seat.isPresent() && known.isPresent() && !seat.equals(known);
    }

    /** Whether its process is the one to stop, if the other link's runs too. */
    boolean yieldsTo(Link other) {
        return (isUnseated() == other.isUnseated() || incarnation.equals(other.incarnation))
                ? incarnation.startedBefore(other.incarnation)
                : isUnseated();
    }

    /** How much would have to leave before a frame of this type. */
    long bytesAheadOf(int type) {
        return outflow.unsentBytes() + (ForwardedQueue.takes(type) ? heldBytes : 0);
    }

    void send(byte[] frame) {
        awaitsAnswer = true;
        idleBeats = 0;
        write(frame);
    }

    /** A message that fits is encoded in the network's scratch space, which stays in the core's cache, and packed from there. */
    void send(int type, MessageLite message) {
        if (ForwardedQueue.takes(type) && (!held.isEmpty() || outflow.unsentBytes() > MOST_UNSENT_BYTES)) {
            hold(Frame.encode(type, message));
            return;
        }
        int size = Frame.sizeOf(message);
        if (size > network.scratch.length) {
            send(Frame.encode(type, message));
            return;
        }
        awaitsAnswer = true;
        owesAnswer = false;
        idleBeats = 0;
        Frame.encode(type, message, network.scratch);
        outflow.pack().writeBytes(network.scratch, 0, size);
    }

    private void hold(byte[] frame) {
        if (held.isEmpty()) {
            releaseWhenSent();
        }
        held.add(frame);
        heldBytes += frame.length;
    }

    private void releaseWhenSent() {
        outflow.whenSent().addListener(_ -> network.loop.execute(() -> release(MOST_UNSENT_BYTES)));
    }

    private void release(long mostBytes) {
        if (!channel.isOpen()) {
            return;
        }
        for (long rest = heldBytes - mostBytes; heldBytes > rest && !held.isEmpty(); ) {
            heldBytes -= held.element().length;
            send(held.remove());
        }
        if (!held.isEmpty()) {
            releaseWhenSent();
        }
        hurry();
    }

    void hurry() {
        outflow.hurry();
    }

    void close() {
        outflow.abort();
    }

    /** Counts beats rather than reading a clock, so that a pause of this process is not held against the peer. */
    void beat() {
        if ((awaitsAnswer || !established) && ++silentBeats > DEAD_AFTER_BEATS) {
            close();
        } else if (owesAnswer) {
            write(ALIVE);
        } else if (established && peer != null && ++idleBeats == network.mostIdleBeats) {
            // The other side closes it, so that what it has sent meanwhile is still read here.
            peer.retire(this);
            send(Frame.GOODBYE, Empty.getDefaultInstance());
        }
    }

    @Override
    protected void decode(ChannelHandlerContext ctx, ByteBuf in, List<Object> out) {
        if (established) {
            awaitsAnswer = false;
            silentBeats = 0;
        }
        try {
            if (otherHello == null && Tls.isOffer(in)) {
                throw new ProtocolException("it speaks TLS, and this node does not");
            }
            Frame frame;
            while (channel.isOpen()
                    && (frame = Frame.decode(in, established ? Frame.MAX_PAYLOAD_BYTES : MAX_HANDSHAKE_BYTES))
                            != null) {
                read(frame);
            }
            // A large frame may be on its way for many beats.
            owesAnswer |= established && in.isReadable();
        } catch (ProtocolException | InvalidProtocolBufferException e) {
            network.warn("Refused " + name() + ": " + e.getMessage());
            // Anybody may call, but only a peer answers at its address.
            if (e instanceof VersionMismatch mismatch && dialled) {
                network.noteMismatch(name(), mismatch);
            }
            in.skipBytes(in.readableBytes());
            channel.close();
        }
    }

    private void read(Frame frame) throws ProtocolException, InvalidProtocolBufferException {
        if (established && peer != null) {
            if (frame.type() != Frame.ALIVE) {
                owesAnswer = true;
                receive(peer, frame);
            }
        } else if (frame.type() == Frame.HELLO && otherHello == null) {
            readHello(frame.payload());
        } else if (frame.type() == Frame.PROOF && otherHello != null && peer != null) {
            network.credentials.checkProof(Proof.parseFrom(frame.payload()), !dialled, otherHello, ownHello);
            if (!dialled) {
                sendProof(otherHello);
            }
            established = true;
            awaitsAnswer = false;
            silentBeats = 0;
            peer.established(this);
        } else {
            throw new ProtocolException("it skipped the handshake");
        }
    }

    private void receive(Peer from, Frame frame) throws InvalidProtocolBufferException {
        switch (frame.type()) {
            case Frame.PING -> write(Frame.encode(Frame.PONG, Ping.parseFrom(frame.payload())));
            case Frame.PONG -> from.answeredPing(this, Ping.parseFrom(frame.payload()));
            case Frame.DUPLICATE -> readDuplicate(from, Duplicate.parseFrom(frame.payload()));
            case Frame.GOODBYE -> {
                from.retire(this);
                release(heldBytes);
                outflow.whenSent().addListener(_ -> channel.close());
            }
            default -> from.receive(this, frame);
        }
    }

    private void readDuplicate(Peer witness, Duplicate other) {
        if (network.loop.nanoTime() - openedNanos <= OLDEST_DUPLICATE.toNanos()) {
            network.foundDuplicate(witness.node, other);
        }
        channel.close();
    }

    private void readHello(byte[] bytes) throws ProtocolException, InvalidProtocolBufferException {
        Hello hello = Hello.parseFrom(bytes);
        // Its machine may serve another cluster by now, and a node of that one on an empty folder would take this one's
        // map.
        if (dialled && peer != null && network.hasLeft.test(peer.node) && !network.credentials.isOfOwnCluster(hello)) {
            channel.close();
            return;
        }
        network.credentials.checkCluster(hello);
        Peer claimed = network.peer(hello.getNode());
        if (claimed == null || (dialled && !claimed.equals(peer))) {
            throw new ProtocolException("it says that it is node " + hello.getNode());
        }
        peer = claimed;
        otherHello = bytes;
        incarnation = new Incarnation(hello.getStartedMillis(), hello.getIncarnation());
        seat = hello.hasSeat() ? OptionalLong.of(hello.getSeat()) : OptionalLong.empty();
        if (dialled) {
            sendProof(bytes);
        }
    }

    private void sendProof(byte[] hello) {
        write(Frame.encode(Frame.PROOF, network.credentials.prove(dialled, ownHello, hello)));
    }

    private void write(byte[] frame) {
        owesAnswer = false;
        channel.write(Unpooled.wrappedBuffer(frame));
    }

    @Override
    public void channelInactive(ChannelHandlerContext ctx) throws Exception {
        super.channelInactive(ctx);
        if (dialled && otherHello != null && !established && silentBeats <= DEAD_AFTER_BEATS) {
            network.warn("The handshake with " + name()
                    + " broke off. It may have another cluster secret, or have been paused");
        }
        if (peer != null) {
            peer.closed(this);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
        TlsTrouble.of(cause).ifPresent(trouble -> network.warn("No TLS with " + name() + ": " + trouble));
        Sockets.closeOnError(ctx, cause);
    }

    private String name() {
        return peer != null ? "node " + peer.node : host();
    }

    String host() {
        return channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "a caller";
    }
}
