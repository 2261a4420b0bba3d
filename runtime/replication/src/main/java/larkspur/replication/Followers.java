package larkspur.replication;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.replication.v1.Raft;
import larkspur.replication.v1.Room;

/** What a leader has heard from its followers in this term. */
final class Followers {
    /** A follower this close to the leader can close the gap within one append. */
    static final int NEAR_ENTRIES = 64;

    private static final int FRESH_PULSES = RaftClock.PER_SECOND / 2;
    private static final int SILENT_PULSES = 2 * RaftClock.PER_SECOND;

    /** How much longer than any other a leader that is short of disk waits for an overdue voter. It may soon need that voter. */
    private static final int SHORT_LEADERS_GRACE_PULSES = 2 * RaftClock.PER_SECOND;

    private static final class Follower {
        long heardAt;
        long answeredAt;
        long plan;
        long willingAt = Long.MIN_VALUE;
        boolean notYet;
        int penaltyMillis;
        long overdueSince;
        Room room = Room.ROOM_ENOUGH;
    }

    private final Group group;
    private final Consensus consensus;
    private final RaftClock pulse;
    private final long startedAt;
    private final Map<Integer, Follower> followers = new HashMap<>();

    Followers(Group group, Consensus consensus, RaftClock pulse) {
        this.group = group;
        this.consensus = consensus;
        this.pulse = pulse;
        this.startedAt = pulse.now();
    }

    void heard(int node, Raft message) {
        Follower follower = followers.computeIfAbsent(node, _ -> new Follower());
        follower.heardAt = pulse.now();
        if (message.hasAppended()) {
            follower.plan = message.getPlan();
            follower.answeredAt = pulse.now();
        }
        follower.notYet = message.getNotYet();
        if (!LeaderPenalty.isOfFullDisk(follower.penaltyMillis)) {
            follower.overdueSince = pulse.now();
        }
        follower.penaltyMillis = message.getHandicapMillis();
        follower.room = message.getRoom();
        if (!message.getCanLead()) {
            follower.willingAt = Long.MIN_VALUE;
        } else if (message.hasAppended()) {
            follower.willingAt = pulse.now();
        }
    }

    /** Counts a word from its node, so many pulses ago, as a repeat of the follower's last answer. */
    void heardNode(int node, long pulsesAgo) {
        Follower follower = followers.get(node);
        if (follower != null) {
            follower.heardAt = Math.max(follower.heardAt, pulse.now() - pulsesAgo);
            if (follower.willingAt != Long.MIN_VALUE) {
                follower.willingAt = follower.heardAt;
            }
        }
    }

    long pulsesInTerm() {
        return pulse.now() - startedAt;
    }

    List<Integer> nodes() {
        return group.members().getVotersList().stream()
                .filter(node -> node != group.self())
                .toList();
    }

    boolean haveAllAnsweredSince(long pulseThen) {
        return nodes().stream()
                .map(followers::get)
                .allMatch(follower -> follower != null && follower.answeredAt >= pulseThen);
    }

    /** Whether each voter holds this entry, and could lead. */
    boolean areAllAt(long index) {
        return nodes().stream().allMatch(node -> consensus.matchIndex(node) == index && isWilling(node));
    }

    boolean isSilent(int node) {
        Follower follower = followers.get(node);
        return pulse.now() - (follower == null ? startedAt : follower.heardAt) > SILENT_PULSES;
    }

    /** Whether the leader and the voters that still speak to it make a majority. */
    boolean haveQuorum() {
        List<Integer> voters = group.members().getVotersList();
        long speaking = voters.stream()
                .filter(node -> node == group.self() || !isSilent(node))
                .count();
        return 2 * speaking > voters.size();
    }

    /**
     * The room that the group has, given the leader's own. A voter that is making room is waited for. One that has none for good is
     * not, while a majority can go on without it. Nor is one that takes too long.
     */
    Room room(Room own, boolean leaderIsShort) {
        if (own == Room.ROOM_ENOUGH && allHaveRoom()) {
            return own;
        }
        List<Integer> voters = group.members().getVotersList();
        List<Room> rooms = Stream.concat(
                        Stream.of(own),
                        followers.entrySet().stream()
                                .filter(each -> voters.contains(each.getKey()) && !isSilent(each.getKey()))
                                .map(each -> each.getValue().room))
                .toList();
        boolean majorityHasRoom = 2 * Collections.frequency(rooms, Room.ROOM_ENOUGH) > voters.size();
        if (own == Room.ROOM_ENOUGH
                && majorityHasRoom
                && nodes().stream().noneMatch(node -> isWorthWaitingFor(node, leaderIsShort))) {
            return own;
        }
        if (rooms.contains(Room.ROOM_LOG_WAITS)) {
            return Room.ROOM_LOG_WAITS;
        }
        if (rooms.contains(Room.ROOM_BEING_MADE)) {
            return Room.ROOM_BEING_MADE;
        }
        return rooms.contains(Room.ROOM_NONE) && !majorityHasRoom ? Room.ROOM_NONE : own;
    }

    private boolean allHaveRoom() {
        for (Follower follower : followers.values()) {
            if (follower.room != Room.ROOM_ENOUGH) {
                return false;
            }
        }
        return true;
    }

    private boolean isWorthWaitingFor(int node, boolean leaderIsShort) {
        Follower follower = followers.get(node);
        return follower != null
                && follower.room != Room.ROOM_ENOUGH
                && (!LeaderPenalty.isOfFullDisk(follower.penaltyMillis)
                        || (leaderIsShort && pulse.now() - follower.overdueSince < SHORT_LEADERS_GRACE_PULSES));
    }

    /** Also true in a term's first moments, when none has spoken yet. */
    boolean anyMayBeWilling() {
        return (startedAt >= pulse.now() - FRESH_PULSES && group.members().getVotersCount() > 1)
                || followers.keySet().stream().anyMatch(this::isWilling);
    }

    /** It has just said that it is past its gate and not about to stop. */
    boolean isWilling(int node) {
        Follower follower = followers.get(node);
        return follower != null && follower.willingAt >= pulse.now() - FRESH_PULSES;
    }

    /** Whether its map has a later target for the group than this node's has. */
    boolean knowsLaterPlan(int node) {
        Follower follower = followers.get(node);
        return follower != null && follower.plan > group.assignment().plan();
    }

    /** It is still taking on other groups. */
    boolean asksForTime(int node) {
        Follower follower = followers.get(node);
        return follower != null && follower.notYet;
    }

    /** Its {@link LeaderPenalty}, as it last said. */
    int penaltyMillis(int node) {
        Follower follower = followers.get(node);
        return follower == null ? 0 : follower.penaltyMillis;
    }

    /** It is willing, and its log is close behind and holds the members. */
    boolean isCaughtUp(int node) {
        return isWilling(node)
                && consensus.matchIndex(node) + NEAR_ENTRIES >= consensus.commitIndex()
                && consensus.matchIndex(node) >= consensus.indexOfMembers();
    }
}
