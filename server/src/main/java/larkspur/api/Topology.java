package larkspur.api;

import java.util.List;

/**
 * The map of the cluster that this node holds. It may be a moment behind the directory's.
 *
 * @param version rises with every change
 * @param era tells apart the maps that a restore has given the same version
 * @param nodes by number. The list only grows
 */
public record Topology(long version, long era, List<Node> nodes, List<Group> groups, Splits splits) {

    /**
     * Shards split until there are as many as wanted.
     *
     * @param wanted 0 if no split is due
     * @param waitsFor empty unless the next is held up
     */
    public record Splits(int wanted, String waitsFor) {
        public static final Splits NONE = new Splits(0, "");
    }

    /** One node. Its zone and its machine are empty if it has them to itself. */
    public record Node(int id, String url, String zone, String machine, State state) {}

    /** What the directory makes of a node. */
    public enum State {
        ACTIVE,
        /** Silent for too long. Its replicas are rebuilt on other nodes, if there are any. */
        LOST,
        DRAINING,
        /** It holds nothing, and may be switched off. */
        DRAINED,
        /** An operator has said that its disk is gone for good. */
        GONE
    }

    /**
     * One Raft group.
     *
     * @param target where its replicas should be, the preferred leader first
     * @param voters where they are
     * @param learners where one is being built, or a stand-in, which is outside the target
     * @param moving it has not reached its target, or the directory has more steps planned for it
     */
    public record Group(
            String service,
            int shard,
            List<Integer> target,
            List<Integer> voters,
            List<Integer> learners,
            boolean moving) {}

    /** What an operator can do to a node. Each may be repeated. */
    public enum Action {
        DRAIN,
        RESUME,
        DECLARE_GONE
    }

    /** How an action ended. */
    public sealed interface Result {}

    /** The map that this node holds shows it. */
    public record Done() implements Result {}

    /** Nothing has changed. The reason is a sentence for the operator. */
    public record Refused(String reason) implements Result {}

    /** The directory did not answer within a few seconds. It may have acted. */
    public record NoAnswer() implements Result {}

    /** The directory has made a change of keys, but these nodes were not seen to have it. */
    public record Unconfirmed(List<Integer> nodes) implements Result {}

    /** The directory has made a change of settings, but too few providers have a record of it. */
    public record Unrecorded() implements Result {}
}
