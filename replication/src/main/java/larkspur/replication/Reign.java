package larkspur.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import larkspur.replication.v1.Raft;
import larkspur.storage.GroupLog;
import org.jspecify.annotations.Nullable;

/**
 * One term as leader: it serves once earlier terms are applied, and hands on when a better node can lead. A hand-over stops
 * sealing, lets what is in flight finish and reach the heir, and only then deposes. If that takes too long, it serves on.
 */
final class Reign {
    /** A follower this close to the leader can close the gap within one append. */
    static final int NEAR_ENTRIES = 64;

    private static final int FRESH_PULSES = Pulse.PER_SECOND / 2;
    private static final int STEP_PULSES = Pulse.PER_SECOND / 2;
    private static final int RETRY_PULSES = 2 * Pulse.PER_SECOND;

    private sealed interface Stage {}

    private record Leading(long noHandOverBefore) implements Stage {}

    private record Draining(int heir, long deadline) implements Stage {}

    private record Abdicated(int heir, long deadline) implements Stage {}

    private final Group group;
    private final Consensus consensus;
    private final GroupLog log;
    private final Pulse pulse;
    private final int term;
    /** When each follower last said that it can lead. */
    private final Map<Integer, Long> willing = new HashMap<>();

    private Stage stage = new Leading(0);
    private @Nullable LeaderStore store;

    Reign(Group group, Consensus consensus, GroupLog log, Pulse pulse) {
        this.group = group;
        this.consensus = consensus;
        this.log = log;
        this.pulse = pulse;
        this.term = consensus.term();
    }

    boolean isOver() {
        return !consensus.leads() || consensus.term() != term;
    }

    /** Null before it serves, and after. */
    @Nullable
    LeaderStore store() {
        return store;
    }

    void heard(int follower, Raft message) {
        if (!message.getCanLead()) {
            willing.remove(follower);
        } else if (message.hasAppended()) {
            willing.put(follower, pulse.now());
        }
    }

    boolean awaitsStore() {
        return store == null && stage instanceof Leading;
    }

    void serve(LeaderStore newStore, Function<Store, Store.Leader> onLeading) {
        store = newStore;
        newStore.handTo(onLeading);
    }

    boolean wantsHandOver(boolean leaving) {
        return stage instanceof Leading(long notBefore) && pulse.now() >= notBefore && heir(leaving) != null;
    }

    /** Call just after a seal, so that work that was already taken on is in flight. */
    void considerHandOver(boolean leaving) {
        if (wantsHandOver(leaving)) {
            enter(new Draining(Objects.requireNonNull(heir(leaving)), pulse.now() + STEP_PULSES));
        }
    }

    boolean hasHeir() {
        return !(stage instanceof Leading) || heir(true) != null;
    }

    private @Nullable Integer heir(boolean leaving) {
        List<Integer> nodes = group.nodes();
        for (int node : leaving ? nodes : nodes.subList(0, nodes.indexOf(group.self()))) {
            Long said = willing.get(node);
            if (said != null
                    && pulse.now() - said <= FRESH_PULSES
                    && consensus.matchIndex(node) + NEAR_ENTRIES >= consensus.commitIndex()) {
                return node;
            }
        }
        return null;
    }

    void continueHandOver() {
        if (stage instanceof Draining(int heir, long deadline)) {
            if ((store == null || store.isDrained()) && consensus.matchIndex(heir) == log.lastIndex()) {
                end();
                enter(new Abdicated(heir, pulse.now() + STEP_PULSES));
                consensus.askToTakeOver(heir);
            } else if (pulse.now() > deadline) {
                enter(new Leading(pulse.now() + RETRY_PULSES));
            }
        }
    }

    void onPulse() {
        if (stage instanceof Abdicated(int heir, long deadline)) {
            if (pulse.now() > deadline) {
                // A term is served at most once, so this node needs a new one.
                consensus.stepDown();
            } else {
                consensus.askToTakeOver(heir);
            }
        }
    }

    void end() {
        LeaderStore served = store;
        store = null;
        if (served != null) {
            served.depose();
        }
    }

    private void enter(Stage next) {
        stage = next;
        if (store != null) {
            store.hold(next instanceof Draining);
        }
    }
}
