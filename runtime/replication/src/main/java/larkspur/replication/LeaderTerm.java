package larkspur.replication;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import larkspur.replication.v1.Membership;
import larkspur.replication.v1.Raft;
import larkspur.storage.GroupLog;
import org.jspecify.annotations.Nullable;

/**
 * One term as leader: it serves once earlier terms are applied, moves its group toward the target, and hands on when a better
 * node can lead. A hand-over or a change of members first stops sealing and lets what is in flight finish. If that takes too
 * long, it serves on.
 */
final class LeaderTerm {

    private static final int STEP_PULSES = RaftClock.PER_SECOND / 2;
    private static final int RETRY_PULSES = 2 * RaftClock.PER_SECOND;

    private sealed interface Stage {}

    private record Leading(long undisturbedUntil) implements Stage {}

    private record Changing(long deadline) implements Stage {}

    private record Draining(int heir, long deadline) implements Stage {}

    private record Abdicated(int heir, long deadline) implements Stage {}

    private final Group group;
    private final Consensus consensus;
    private final StartGate gate;
    private final GroupLog log;
    private final RaftClock pulse;
    private final LeaderPenalty penalty;
    private final NodeLoads loads;
    private final int term;
    private final Followers followers;
    private final BooleanSupplier hasUnplacedChild;
    private Stage stage = new Leading(0);
    private @Nullable LeaderStore store;

    /** The faster node that is to lead after the next seal. */
    private @Nullable Integer relief;

    LeaderTerm(
            Group group,
            Consensus consensus,
            StartGate gate,
            GroupLog log,
            Host host,
            BooleanSupplier hasUnplacedChild) {
        this.hasUnplacedChild = hasUnplacedChild;
        this.penalty = host.penalty;
        this.loads = host.loads;
        this.group = group;
        this.consensus = consensus;
        this.gate = gate;
        this.log = log;
        this.pulse = host.pulse;
        this.term = consensus.term();
        this.followers = new Followers(group, consensus, pulse);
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
        followers.heard(follower, message);
    }

    Followers followers() {
        return followers;
    }

    /** Whether the group is as the map wants it, and has nothing under way. */
    boolean isIdle() {
        return store != null
                && store.isIdle()
                && isFree()
                && consensus.commitIndex() == log.lastIndex()
                && group.assignment().rank(group.self()) == 0
                && group.members().getLearnersCount() == 0
                && followers.areAllAt(log.lastIndex())
                && !hasUnplacedChild.getAsBoolean()
                && nextMembership().isEmpty();
    }

    boolean awaitsStore() {
        return store == null && stage instanceof Leading;
    }

    void serve(LeaderStore newStore, DiskPressure own, Function<Store, Store.Leader> onLeading) {
        store = newStore;
        noteRoom(own);
        newStore.handTo(onLeading);
    }

    /** Tells the store what room its replicas have, given that on this node's disk. */
    void noteRoom(DiskPressure own) {
        if (store != null) {
            store.setRoom(followers.room(own.room(), own.isShort()), own);
            store.setFollowerLoads(followers.nodes().stream()
                    .flatMap(node -> loads.of(node).stream())
                    .toList());
        }
    }

    boolean wantsHandOver(boolean leaving) {
        return isFree() && heir(leaving) != null;
    }

    /** Call just after a seal, so that work that was already taken on is in flight. */
    void considerHandOver(boolean leaving) {
        Integer heir = isFree() ? heir(leaving) : null;
        if (heir != null) {
            enter(new Draining(heir, pulse.now() + STEP_PULSES));
        }
        relief = null;
    }

    /** The nodes that could take over now, in the target's order. */
    List<Integer> possibleHeirs() {
        return group.assignment().target().stream()
                .filter(node -> isFree()
                        && store != null
                        && group.members().getVotersList().contains(node))
                .filter(node -> followers.isCaughtUp(node) && isFit(node))
                .toList();
    }

    void giveWayTo(int node) {
        relief = node;
    }

    boolean isDraining() {
        return stage instanceof Draining;
    }

    boolean mayFindHeir() {
        return !(stage instanceof Leading) || followers.anyMayBeWilling();
    }

    private boolean isFree() {
        return stage instanceof Leading(long until) && pulse.now() >= until;
    }

    private @Nullable Integer heir(boolean leaving) {
        if (leaving) {
            return firstCaughtUp(this::isFit).or(() -> firstCaughtUp(_ -> true)).orElse(null);
        }
        if (relief != null) {
            return relief;
        }
        int own = penalty.millis();
        Optional<Integer> fitter = LeaderPenalty.isFarWorse(own, 0)
                ? firstCaughtUp(node -> group.assignment().target().contains(node)
                        && LeaderPenalty.isFarWorse(own, followers.penaltyMillis(node)))
                : Optional.empty();
        return fitter.isPresent() ? fitter.get() : preferredHeir();
    }

    private boolean isFit(int node) {
        return !LeaderPenalty.isWorse(followers.penaltyMillis(node), penalty.millis()) && !loads.isSlower(node);
    }

    /** The voters of the target come first, in its order. */
    private Optional<Integer> firstCaughtUp(Predicate<Integer> suitable) {
        return group.members().getVotersList().stream()
                .filter(followers::isCaughtUp)
                .filter(suitable)
                .min(Comparator.comparingInt(group.assignment()::rank));
    }

    /** A node that the map would rather have lead than this one. */
    private @Nullable Integer preferredHeir() {
        int rank = group.assignment().rank(group.self());
        if (rank == 0) {
            return null;
        }
        List<Integer> target = group.assignment().wantedVoters();
        List<Integer> voters = group.members().getVotersList();
        // Each hand-over puts the calls in flight in doubt, so in mid-move it waits until it is the one to go.
        if (!voters.containsAll(target) && voters.size() <= target.size()) {
            return null;
        }
        // A node that is to leave the group must hand on, even if all that stay are slower.
        boolean mayStay = rank < target.size() || target.stream().anyMatch(this::isFit);
        for (int node : target.subList(0, Math.min(rank, target.size()))) {
            // One that knows better might hand straight back, and the group would never serve.
            if (voters.contains(node)
                    && followers.isCaughtUp(node)
                    && !followers.knowsLaterPlan(node)
                    && (isFit(node) || !mayStay)) {
                return followers.asksForTime(node) ? null : node;
            }
        }
        return null;
    }

    /** Takes the next step of a hand-over or a change of members, if what was in flight has finished. */
    void proceed() {
        switch (stage) {
            case Draining(int heir, long deadline) -> {
                if (!followers.isWilling(heir)) {
                    enter(new Leading(0));
                } else if ((store == null || store.isDrained()) && consensus.matchIndex(heir) == log.lastIndex()) {
                    end();
                    enter(new Abdicated(heir, pulse.now() + STEP_PULSES));
                    consensus.askToTakeOver(heir);
                } else {
                    giveUpAfter(deadline);
                }
            }
            case Changing(long deadline) -> {
                // So a new voter's word counts for no entry unless its log also says that it votes.
                if (store != null && store.isDrained()) {
                    nextMembership().ifPresent(store::change);
                    enter(new Leading(0));
                } else {
                    giveUpAfter(deadline);
                }
            }
            case Leading _, Abdicated _ -> {}
        }
    }

    void onPulse() {
        if (group.members().getLearnersCount() > 0 && !followers.haveQuorum()) {
            // MicroRaft's own check counts a learner's replies, so it would lead on, unable to commit.
            consensus.stepDown();
        } else if (stage instanceof Abdicated(int heir, long deadline)) {
            if (pulse.now() > deadline) {
                // A term is served at most once, so this node needs a new one.
                consensus.stepDown();
            } else {
                consensus.askToTakeOver(heir);
            }
        } else if (store != null && isFree() && nextMembership().isPresent()) {
            enter(new Changing(pulse.now() + STEP_PULSES));
        }
    }

    private Optional<Membership> nextMembership() {
        // Until the map has a child, it is sought, opened and counted on its parent's nodes alone.
        if (hasUnplacedChild.getAsBoolean()) {
            return Optional.empty();
        }
        Membership now = group.members();
        List<Integer> wanted = group.assignment().target();
        if (now.getLearnersCount() == 0
                && !now.hasAway()
                && now.getVotersCount() == wanted.size()
                && now.getVotersList().containsAll(wanted)
                && !group.assignment().recordPlan()) {
            return Optional.empty();
        }
        // The map would record the change, and the right disks could never reach it.
        if (store != null && !store.isChecked()) {
            return Optional.empty();
        }
        return new MembershipChange(
                        group.self(), group.assignment(), followers::isSilent, gate::mayJoin, followers::isCaughtUp)
                .next(now);
    }

    private void giveUpAfter(long deadline) {
        if (pulse.now() > deadline) {
            enter(new Leading(pulse.now() + RETRY_PULSES));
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
            store.hold(!(next instanceof Leading));
        }
    }
}
