package larkspur.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Ticker;
import larkspur.replication.v1.Envelope;
import larkspur.storage.FrameWrite;
import larkspur.storage.SharedLog;
import larkspur.storage.Worker;

/**
 * A tick's commit: seal entries, send them, and have another thread sync the log. MicroRaft is told that each write is durable at once.
 * That is safe because a message waits here for the records that it rests on, so no vote or acknowledgement leaves a node that could
 * forget it. See journal/syncing-off-the-loop.md.
 */
final class GroupCommit {
    static final int WIRE_VERSION = 2;

    /** On the other thread a sync costs a further turn of the loop. That is not worth it once turns take this much longer than several syncs. */
    private static final Duration LONG_TURN = Duration.ofMillis(40);

    private static final Duration LONG_TURN_FOR_A_VOTE = Duration.ofMillis(15);

    private static final int SYNCS_WORTH_A_TURN = 4;

    /** A node whose sync has taken this long falls silent, so that its groups elect others and its unsynced entries stop growing. */
    private static final Duration STUCK = Duration.ofSeconds(2);

    /** Further messages of a node that is stuck are dropped, as the network may drop any. */
    private static final int MOST_HELD_WHILE_STUCK = 4096;

    /** A round costs packets and syncs on three nodes, which a loop that is this busy had better spend on orders. */
    private static final double MOST_BUSY_FOR_EARLY_ROUNDS = 0.85;

    private record Held(int node, Envelope message, long frame) {}

    private final Loop loop;
    private final Network network;

    private final SharedLog log;
    private final Worker syncer;
    private final int self;
    private final Gathering gathering;
    private final RaftClock pulse;
    private final Ticker ticker;
    private final Ticker.Job sealing;
    private final Ticker.Job sealingEarly;
    private final Ticker.Job committing;
    private final Ticker.Job applying;
    private final List<Held> held = new ArrayList<>();
    private final Set<Replica> touched = new LinkedHashSet<>();
    private final Set<Replica> hurried = new LinkedHashSet<>();
    /** Those that have sent a round since the last tick. */
    private final Set<Replica> hadEarlyRound = new HashSet<>();

    private final Queue<Replica> synced = new ArrayDeque<>();
    private List<Replica> sealed = List.of();
    private boolean sealingTick;
    private boolean syncing;
    private long syncBeganNanos;
    private BooleanSupplier leadsAny = () -> false;
    private Duration lastSync = Duration.ZERO;
    private Supplier<ByteString> stamp = ByteString::empty;

    GroupCommit(Machine machine, SharedLog log, RaftClock pulse) {
        this.loop = machine.loop();
        this.network = machine.network();

        this.log = log;
        this.pulse = pulse;
        this.syncer = Host.worker(machine, Machine.SYNC_THREAD);
        this.self = machine.node();
        this.gathering = new Gathering(loop, this::commit);
        this.ticker = machine.ticker();
        this.sealing = ticker.job(Ticker.Phase.SEAL, this::seal);
        this.sealingEarly = ticker.job(Ticker.Phase.SEAL, this::sealHurried);
        this.committing = ticker.job(Ticker.Phase.COMMIT, this::commit);
        this.applying = ticker.job(Ticker.Phase.APPLY, this::apply);
    }

    void knowLeading(BooleanSupplier leadsAny) {
        this.leadsAny = leadsAny;
    }

    void stampGateMessages(Supplier<ByteString> stamp) {
        this.stamp = stamp;
    }

    /** @param frame the log's frame that must be durable first, as must every barrier so far */
    void send(int node, String store, Envelope.Builder message, long frame) {
        boolean stuck = syncing && loop.recentNanos() - syncBeganNanos > STUCK.toNanos();
        if (stuck && held.size() >= MOST_HELD_WHILE_STUCK) {
            return;
        }
        if (message.hasAsk() || message.hasAnswer()) {
            message.setStamp(stamp.get());
        }
        if (sealingTick && message.getRaft().getAppend().getEntriesCount() > 0) {
            message.setTickMicros((int) NANOSECONDS.toMicros(ticker.wantedNanos()));
            gathering.noteBatch(self, ticker.periodNanos());
        }
        held.add(new Held(
                node,
                message.setVersion(WIRE_VERSION).setStore(store).build(),
                stuck ? log.lastFrame() : Math.max(frame, log.barrierFrame())));
        committing.request();
    }

    /** Has the replica hear, outside any call into the log, that records of its own have become durable. */
    void noteSynced(Replica replica) {
        synced.add(replica);
    }

    /** Syncs the records that no message waits for, such as a deleted replica's last. */
    void onPulse() {
        if (log.hasUnwritten()) {
            committing.request();
        }
    }

    /** Has the replica seal in the next tick, and apply at its end. */
    void include(Replica replica) {
        touched.add(replica);
        sealing.request();
    }

    /** See {@link Store#hurry}. */
    void sealEarly(Replica replica) {
        hurried.add(replica);
        sealingEarly.request();
        sealingEarly.hurry();
    }

    /** Lets the held messages, such as an acknowledgement, leave without waiting for a tick. No other socket is flushed. */
    void hurryMessages() {
        committing.hurry();
    }

    /** The entries of a leader's tick have come. A tick that is near runs now, and shares their sync. */
    void joinLeader(int node, int wantedMicros) {
        long wantedNanos = MICROSECONDS.toNanos(wantedMicros);
        gathering.noteBatch(node, Math.max(wantedNanos, ticker.periodNanos()));
        ticker.joinPeer(wantedNanos);
    }

    /** Lets the answers and calls that a commit has released leave without waiting for a tick. */
    void hurryAnswers() {
        ticker.hurry();
    }

    private void seal() {
        sealed = List.copyOf(touched);
        touched.clear();
        hurried.clear();
        hadEarlyRound.clear();
        sealingTick = true;
        sealed.forEach(Replica::seal);
        sealingTick = false;
        committing.request();
        applying.request();
    }

    private void sealHurried() {
        List<Replica> due = List.copyOf(hurried);
        hurried.clear();
        for (Replica replica : due) {
            if (!replica.needsRound()
                    || (loop.load().busyShare() < MOST_BUSY_FOR_EARLY_ROUNDS && hadEarlyRound.add(replica))) {
                replica.seal();
                replica.advance();
            }
        }
        committing.hurry();
    }

    private void commit() {
        if (log.barrierFrame() > log.syncedFrame() && !leadsAny.getAsBoolean()) {
            // This holds up no order, and saves the election a turn.
            log.sync();
        } else if (log.hasUnwritten() && areTurnsLong()) {
            long startNanos = loop.nanoTime();
            log.sync();
            noteTime(Duration.ofNanos(loop.nanoTime() - startNanos));
        }
        while (!synced.isEmpty()) {
            synced.remove().onSynced();
        }
        held.removeIf(this::trySend);
        if (!syncing && log.hasUnwritten() && (log.barrierFrame() > log.syncedFrame() || gathering.tryEnd())) {
            beginSync();
        }
    }

    private boolean areTurnsLong() {
        // An election has no turns to spare.
        Duration longTurn = log.barrierFrame() > log.syncedFrame() ? LONG_TURN_FOR_A_VOTE : LONG_TURN;
        return pulse.latenessNanos(loop.nanoTime()) > longTurn.toNanos() + SYNCS_WORTH_A_TURN * lastSync.toNanos();
    }

    private void noteTime(Duration time) {
        lastSync = time;
        pulse.noteSync(time);
        loop.load().synced(time);
    }

    private boolean trySend(Held next) {
        if (next.frame > log.syncedFrame()) {
            return false;
        }
        network.send(next.node, Network.Topic.REPLICATION, next.message);
        network.hurry(next.node);
        return true;
    }

    private void beginSync() {
        long startNanos = loop.nanoTime();
        FrameWrite write = log.beginSync();
        syncing = true;
        syncBeganNanos = startNanos;
        syncer.call(
                () -> {
                    write.complete();
                    return Duration.ofNanos(loop.nanoTime() - startNanos);
                },
                time -> {
                    log.finishSync(write);
                    noteTime(time);
                    syncing = false;
                    commit();
                });
    }

    private void apply() {
        sealed.forEach(Replica::advance);
    }
}
