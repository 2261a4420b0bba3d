package larkspur.replication;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

    private final Network network;
    private final SharedLog log;
    private final Ticker.Job job;
    private final List<Held> held = new ArrayList<>();
    private final Set<Replica> touched = new LinkedHashSet<>();
    private boolean sealing;

    GroupCommit(Ticker ticker, Network network, SharedLog log) {
        this.network = network;
        this.log = log;
        this.job = ticker.job(Ticker.Phase.COMMIT, this::commit);
    }

    void send(int node, String store, Envelope.Builder message) {
        held.add(new Held(node, message.setVersion(WIRE_VERSION).setStore(store).build()));
        if (!sealing) {
            job.request();
        }
    }

    /** Has the replica seal before the next sync, and apply after it. */
    void include(Replica replica) {
        touched.add(replica);
        job.request();
    }

    private void commit() {
        List<Replica> replicas = List.copyOf(touched);
        touched.clear();
        sealing = true;
        replicas.forEach(Replica::seal);
        sealing = false;
        log.sync();
        for (Held next : held) {
            network.send(next.node, Network.Topic.REPLICATION, next.message);
        }
        held.clear();
        replicas.forEach(Replica::advance);
    }
}
