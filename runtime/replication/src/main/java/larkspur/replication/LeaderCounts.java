package larkspur.replication;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * Who leads how many of some groups. A node that sheds orders makes its groups look light, but it can't distort a count. Half of a node's
 * groups is what a peer's death would leave it with, and so what it has been sized for.
 */
record LeaderCounts(List<Replica> groups) {
    /** Times less work than the median group, as the directory has. */
    private static final int NEGLIGIBLE = 16;

    static LeaderCounts of(Collection<Replica> replicas) {
        long leastBytes = usualLastingBytes(replicas) / NEGLIGIBLE;
        return new LeaderCounts(replicas.stream()
                .filter(replica ->
                        Math.max(replica.rate().bytesPerSecond(), replica.rate().lastingBytesPerSecond()) >= leastBytes)
                .toList());
    }

    /** The median group's {@link LogRate#lastingBytesPerSecond}. */
    static long usualLastingBytes(Collection<Replica> replicas) {
        return replicas.stream()
                .mapToLong(replica -> replica.rate().lastingBytesPerSecond())
                .sorted()
                .toArray()[replicas.size() / 2];
    }

    LeaderCounts sharedWith(int peer) {
        return new LeaderCounts(groups.stream()
                .filter(replica -> replica.group().members().getVotersList().contains(peer))
                .toList());
    }

    /** Whether the node would lead less than half of the groups, if it took so many more. */
    boolean isUnderHalf(int node, int more) {
        return 2 * (ledBy(node) + more) < groups.size();
    }

    /** Whether the first node leads more than half, and so many more than the second that one hand-over would bring them closer. */
    boolean isPiledOn(int node, int other) {
        return 2 * ledBy(node) > groups.size() && ledBy(node) > ledBy(other) + 1;
    }

    long ledBy(int node) {
        return groups.stream()
                .flatMap(replica -> Stream.ofNullable(replica.leadership()))
                .filter(leader -> leader.node() == node)
                .count();
    }
}
