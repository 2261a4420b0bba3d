package larkspur.replication;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import larkspur.replication.v1.Fork;
import larkspur.replication.v1.Membership;
import larkspur.storage.GroupLog;
import larkspur.storage.Position;
import larkspur.storage.Rows;
import larkspur.storage.StoreFolder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node's replica of a group that another has {@linkplain Store#fork forked}, from links to the parent's files.
 *
 * <p>A parent's replica stops applying at the fork's entry, and checkpoints there. It goes on only once the child has committed an entry, and
 * so has its rows on a majority. Until then every snapshot of the parent can still yield the child. The map learns of the child only
 * afterwards, so a replica that finds it there as it starts copies nothing, and fetches the child's rows as any new replica does.
 */
final class Forker {
    private static final Logger LOG = LoggerFactory.getLogger(Forker.class);

    /** The node's other replicas. */
    interface Siblings {
        /** Whether the map has the group, and its replica here does not wait for the fork. */
        boolean isPlaced(GroupId id);

        /** Whether the replica is open, or its folder is being worked on. */
        boolean exists(GroupId id);

        long committedIndex(GroupId id);

        /** Keeps the replica from being opened until it is released. */
        void reserve(GroupId id);

        /** See {@link StartGate#StartGate} for what makes it newborn. */
        void open(Group group, boolean newborn);

        void release(GroupId id);
    }

    private final Host host;
    private final Siblings siblings;
    private final Map<GroupId, Replica> waitingParents = new HashMap<>();
    private final Set<GroupId> committedChildren = new HashSet<>();
    /** The parents of the children that are being opened, and that were born before those replicas started. */
    private final Map<GroupId, Replica> openingLate = new HashMap<>();

    /** The entry of the fork of each child that was opened without its parent. */
    private final Map<GroupId, Position> leftBehind = new HashMap<>();

    private final Set<GroupId> inspected = new HashSet<>();

    Forker(Host host, Siblings siblings) {
        this.host = host;
        this.siblings = siblings;
    }

    /** Takes the next step for a fork that the parent's rows name, and returns whether none is left. */
    boolean advance(Replica parent, Rows rows, Fork fork) {
        GroupId child = new GroupId(parent.group().id().name(), fork.getShard());
        Position entry = Positions.read(fork.getPosition());
        boolean atFork = rows.applied().equals(entry);
        if (child.equals(parent.group().id())) {
            return true;
        }
        if (atFork && !parent.checkpointer().hurry(() -> host.commit.include(parent))) {
            return false;
        }
        if (siblings.isPlaced(child)) {
            return true;
        }
        if (!siblings.exists(child) && Memberships.includes(fork.getMembers(), host.machine.node())) {
            boolean isFirst = atFork && host.log.group(child.toString()).lastIndex() == 0;
            boolean sawBirth = parent.gate().openedBefore(entry);
            if (!sawBirth) {
                openingLate.put(child, parent);
            }
            open(new Group(child, firstAssignment(parent.group(), fork), host), isFirst ? rows : null, sawBirth);
        }
        if (!atFork || siblings.committedIndex(child) > entry.index() || parent.hasCommittedWriteAfter(entry)) {
            committedChildren.add(child);
            return true;
        }
        waitingParents.put(child, parent);
        return false;
    }

    /** Whether only this fork can give the node its replica of the child, and has yet to. */
    boolean lacksChild(Replica parent, Fork fork) {
        GroupId child = new GroupId(parent.group().id().name(), fork.getShard());
        return !siblings.isPlaced(child)
                && !siblings.exists(child)
                && Memberships.includes(fork.getMembers(), host.machine.node());
    }

    boolean isOpeningLateChildOf(Replica parent) {
        return openingLate.containsValue(parent);
    }

    boolean isPlaced(GroupId child) {
        return siblings.isPlaced(child);
    }

    /** See {@link Stores#hasForkCommitted}. */
    boolean hasCommitted(GroupId child) {
        Position entry = leftBehind.get(child);
        return committedChildren.contains(child) || (entry != null && siblings.committedIndex(child) > entry.index());
    }

    /** Opens a child from its own rows, which name its fork. Only release 0.6.0 moves a parent away before the map has its child. */
    void openLeftBehind(GroupId child) {
        if (!inspected.add(child)) {
            return;
        }
        StoreFolder folder = new StoreFolder(host.machine.disk(), host.machine.engine(), child.toString());
        siblings.reserve(child);
        host.rowsWorker.call(() -> forkIn(folder), found -> {
            found.filter(fork -> fork.getShard() == child.shard() && !siblings.isPlaced(child))
                    .ifPresent(fork -> {
                        LOG.warn("Opening {}, which was split off here and is not in the cluster's map", child);
                        leftBehind.put(child, Positions.read(fork.getPosition()));
                        Membership members = fork.getMembers();
                        Assignment asBorn =
                                new Assignment(members.getVotersList(), members.getPlan(), members, false, true);
                        siblings.open(new Group(child, asBorn, host), false);
                    });
            siblings.release(child);
        });
    }

    private static Optional<Fork> forkIn(StoreFolder folder) {
        Rows rows = folder.recover(true);
        Optional<Fork> fork = Optional.ofNullable(ForkRow.inCheckpointOf(rows));
        rows.database().close();
        return fork;
    }

    /** The group may have committed an entry. A parent that waits for that holds its shard's requests up, so it must not wait for a pulse. */
    void wakeParentOf(GroupId child) {
        Replica parent = waitingParents.isEmpty() ? null : waitingParents.remove(child);
        if (parent != null) {
            host.commit.include(parent);
        }
    }

    /** @param source null if the parent has gone on, or the child has been here before */
    private void open(Group child, @Nullable Rows source, boolean sawBirth) {
        StoreFolder folder = new StoreFolder(host.machine.disk(), host.machine.engine(), child.name());
        siblings.reserve(child.id());
        host.rowsWorker.call(() -> source == null || folder.fillIfEmpty(source.database()), hadRoom -> {
            if (hadRoom) {
                GroupLog log = host.log.group(child.name());
                if (log.lastIndex() == 0 && !child.hasPeers()) {
                    log.reset(folder.lastCheckpoint());
                }
                siblings.open(
                        child,
                        sawBirth
                                && source != null
                                && Epochs.latest(host.log, child.name(), child.self()) == Epochs.NONE);
            }
            openingLate.remove(child.id());
            siblings.release(child.id());
        });
    }

    /** It stays where it was born until the map has it. */
    private static Assignment firstAssignment(Group parent, Fork fork) {
        Membership members = fork.getMembers();
        List<Integer> target = members.getVotersList().stream()
                .sorted(Comparator.comparingInt(parent.assignment()::rank))
                .toList();
        return new Assignment(target, members.getPlan(), members, false, true);
    }
}
