package larkspur.testkit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import larkspur.platform.Network;
import larkspur.platform.Ticker;
import org.jspecify.annotations.Nullable;

/** The wires between nodes. What a node sends to one peer in one tick is a packet, which arrives whole or not at all. */
public final class SimulatedNetwork {
    /**
     * How packets fare.
     *
     * @param jitter a random extra delay of up to this much, which lets packets overtake each other
     * @param loss the chance, from 0 to 1, that a packet is lost
     * @param duplication the chance that it is sent twice
     */
    public record Conditions(Duration delay, Duration jitter, double loss, double duplication) {
        public static final Conditions CALM = new Conditions(Duration.ofNanos(250_000), Duration.ZERO, 0, 0);
        public static final Conditions ROUGH = new Conditions(Duration.ofMillis(1), Duration.ofMillis(20), 0.03, 0.03);
    }

    /** So many packets are lost for each false alarm that a node is down. */
    private static final int LOSSES_PER_REFUSAL = 16;

    private record Link(int from, int to) {}

    private record Message(Network.Topic topic, ByteString bytes) {}

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Map<Integer, Port> ports = new HashMap<>();
    /** Processes that still run although another has started under their node's number. */
    private final Map<Integer, Port> twins = new HashMap<>();
    /** Like a connection, a link leads to the process that last spoke on it. */
    private final Map<Link, Port> lastSpeakers = new HashMap<>();

    private final Set<Link> cut = new HashSet<>();
    private final Map<Integer, Duration> linkDelays = new HashMap<>();
    private Conditions conditions = Conditions.CALM;
    private long packetsSent;

    SimulatedNetwork(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
    }

    public void set(Conditions conditions) {
        this.conditions = conditions;
    }

    /** Adds a delay to every packet that the node sends or is sent. */
    public void delay(int node, Duration delay) {
        linkDelays.put(node, delay);
    }

    /** Loses everything that one node sends to another, but not what comes back. */
    public void cut(int from, int to) {
        cut.add(new Link(from, to));
    }

    /** Cuts a node off, both ways, from every node that has been started. */
    public void isolate(int node) {
        for (int other : ports.keySet()) {
            if (other != node) {
                cut(node, other);
                cut(other, node);
            }
        }
    }

    /** Undoes every cut. */
    public void heal() {
        cut.clear();
    }

    public long packetsSent() {
        return packetsSent;
    }

    Network attach(int node, SimulatedLoop loop, Ticker ticker) {
        Port port = new Port(node, loop, ticker);
        Port last = ports.put(node, port);
        if (last != null && !last.loop.isDead()) {
            Port third = twins.put(node, last);
            if (third != null && !third.loop.isDead()) {
                throw new IllegalStateException("Node " + node + " is already running twice");
            }
        }
        return port;
    }

    /** The process that a link leads to: of two that run, the one that spoke last, or else the later. */
    private @Nullable Port endOf(Link link) {
        Port latest = ports.get(link.to);
        Port twin = twins.get(link.to);
        if (latest == null || twin == null || twin.loop.isDead()) {
            return latest;
        }
        return latest.loop.isDead() || twin.equals(lastSpeakers.get(new Link(link.to, link.from))) ? twin : latest;
    }

    private void transmit(Port sender, Link link, List<Message> packet) {
        packetsSent++;
        int copies = random.nextDouble() < conditions.duplication ? 2 : 1;
        for (int copy = 0; copy < copies; copy++) {
            if (cut.contains(link)) {
                return;
            }
            if (random.nextDouble() >= conditions.loss) {
                long delayNanos = conditions.delay.toNanos()
                        + linkDelays.getOrDefault(link.from, Duration.ZERO).toNanos()
                        + linkDelays.getOrDefault(link.to, Duration.ZERO).toNanos()
                        + random.nextLong(conditions.jitter.toNanos() + 1);
                simulation.after(delayNanos, () -> arrive(sender, link, packet));
            } else if (packetsSent % LOSSES_PER_REFUSAL == 0) {
                refuse(link.from, link.to);
            }
        }
    }

    /** Fails one attempt of a node to connect to another, whether or not that is alive. */
    public void refuse(int from, int to) {
        Port port = endOf(new Link(to, from));
        if (port != null && !cut.contains(new Link(from, to)) && !cut.contains(new Link(to, from))) {
            port.loop.schedule(conditions.delay, () -> port.unreachable.accept(to));
        }
    }

    /** The node's process has ended, and its machine says so to those that it has spoken to and to all that call later. */
    void close(Network attached) {
        Port port = (Port) attached;
        port.closed = true;
        port.peers.forEach(peer -> refuse(peer, port.node));
    }

    /** A packet goes to whichever process runs on arrival, so a restarted node can hear what was meant for its past. */
    private void arrive(Port sender, Link link, List<Message> packet) {
        lastSpeakers.put(link, sender);
        Port port = endOf(link);
        if (port != null && port.closed) {
            refuse(link.from, link.to);
        } else if (port != null) {
            port.loop.execute(() -> packet.forEach(message -> port.deliver(link.from, message)));
        }
    }

    private final class Port implements Network {
        private final int node;
        private final SimulatedLoop loop;
        private final Ticker ticker;
        private final Map<Integer, Ticker.Job> flushes = new HashMap<>();
        private final Map<Topic, Receiver> receivers = new EnumMap<>(Topic.class);
        private final Map<Integer, List<Message>> queued = new TreeMap<>();
        private final Set<Integer> peers = new TreeSet<>();
        private IntConsumer unreachable = _ -> {};
        private boolean closed;

        Port(int node, SimulatedLoop loop, Ticker ticker) {
            this.node = node;
            this.loop = loop;
            this.ticker = ticker;
        }

        @Override
        public void send(int to, Topic topic, MessageLite message) {
            if (message.getSerializedSize() > MOST_MESSAGE_BYTES) {
                throw new IllegalArgumentException(
                        "a message of " + message.getSerializedSize() + " bytes is over the limit");
            }
            queued.computeIfAbsent(to, _ -> new ArrayList<>()).add(new Message(topic, message.toByteString()));
            flushOf(to).request();
        }

        @Override
        public void hurry(int to) {
            flushOf(to).hurry();
        }

        private Ticker.Job flushOf(int to) {
            return flushes.computeIfAbsent(to, _ -> ticker.job(Ticker.Phase.FLUSH, () -> flush(to)));
        }

        @Override
        public void listen(Topic topic, Receiver receiver) {
            receivers.put(topic, receiver);
        }

        @Override
        public void onUnreachable(IntConsumer listener) {
            unreachable = listener;
        }

        private void flush(int to) {
            List<Message> packet = queued.remove(to);
            if (packet != null && !loop.isDead()) {
                peers.add(to);
                transmit(this, new Link(node, to), packet);
            }
        }

        private void deliver(int from, Message message) {
            Receiver receiver = receivers.get(message.topic);
            if (receiver != null) {
                try {
                    receiver.receive(from, message.bytes);
                } catch (InvalidProtocolBufferException e) {
                    throw new AssertionError("Node " + node + " could not read what node " + from + " sent", e);
                }
            }
        }
    }
}
