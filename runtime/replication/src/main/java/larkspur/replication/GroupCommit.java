package larkspur.replication;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Ticker;
import larkspur.replication.v1.Envelope;
import larkspur.storage.SharedLog;

/**
 * A tick's commit: seal entries, sync the log once, and only then send. MicroRaft is told that each write is durable at once,
 * which is safe because every message waits here, so no vote, acknowledgement or entry leaves a node that could forget it.
 */
final class GroupCommit {
    static final int WIRE_VERSION = 2;

    private record Held(int node, Envelope message) {}

    private final Loop loop;
    private final Network network;
    private final SharedLog log;
    private final Ticker ticker;
    private final Ticker.Job sealing;
    private final Ticker.Job committing;
    private final Ticker.Job applying;
    private final List<Held> held = new ArrayList<>();
    private final Set<Replica> touched = new LinkedHashSet<>();
    private List<Replica> sealed = List.of();
    private Supplier<ByteString> stamp = ByteString::empty;

    GroupCommit(Machine machine, SharedLog log) {
        this.loop = machine.loop();
        this.network = machine.network();
        this.log = log;
        this.ticker = machine.ticker();
        this.sealing = ticker.job(Ticker.Phase.SEAL, this::seal);
        this.committing = ticker.job(Ticker.Phase.COMMIT, this::commit);
        this.applying = ticker.job(Ticker.Phase.APPLY, this::apply);
    }

    void stampGateMessages(Supplier<ByteString> stamp) {
        this.stamp = stamp;
    }

    void send(int node, String store, Envelope.Builder message) {
        if (message.hasAsk() || message.hasAnswer()) {
            message.setStamp(stamp.get());
        }
        held.add(new Held(node, message.setVersion(WIRE_VERSION).setStore(store).build()));
        committing.request();
    }

    /** Has the replica seal in the next tick, and apply after that tick's sync. */
    void include(Replica replica) {
        touched.add(replica);
        sealing.request();
    }

    /** Lets the held messages, such as an acknowledgement, leave without waiting for a tick. No other socket is flushed. */
    void hurryMessages() {
        committing.hurry();
    }

    /** A leader's entries have come. A tick that is near runs now, and shares their sync. */
    void joinLeader() {
        ticker.joinPeer();
    }

    /** Lets the answers and calls that a commit has released leave without waiting for a tick. */
    void hurryAnswers() {
        ticker.hurry();
    }

    private void seal() {
        sealed = List.copyOf(touched);
        touched.clear();
        sealed.forEach(Replica::seal);
        committing.request();
        applying.request();
    }

    private void commit() {
        if (log.hasUnsynced()) {
            long startNanos = loop.nanoTime();
            log.sync();
            loop.load().synced(Duration.ofNanos(loop.nanoTime() - startNanos));
        }
        for (Held next : held) {
            network.send(next.node, Network.Topic.REPLICATION, next.message);
            network.hurry(next.node);
        }
        held.clear();
    }

    private void apply() {
        sealed.forEach(Replica::advance);
    }
}
