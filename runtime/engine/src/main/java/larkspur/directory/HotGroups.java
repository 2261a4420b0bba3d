package larkspur.directory;

import static java.util.stream.Collectors.groupingBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import larkspur.replication.GroupId;

/**
 * Finds the groups that have for minutes made far more work than others of their service, by what their leaders report. The
 * {@link Planner} counts each as several, so that other groups' replicas leave its nodes.
 */
final class HotGroups {
    /** Times the median group's load. */
    private static final int HOT = 4;

    /** Some hundreds of orders a second. A node has no need to be relieved of less. */
    private static final long LEAST_BYTES_PER_SECOND = 256 << 10;

    private static final int MOST_WEIGHT = 64;

    private final Map<GroupId, Long> bytesPerSecond = new HashMap<>();
    private Map<GroupId, Integer> weights = Map.of();

    void hear(GroupId group, long loggedBytesPerSecond) {
        bytesPerSecond.put(group, loggedBytesPerSecond);
    }

    /** For each hot group, how many ordinary ones it stands for. */
    Map<GroupId, Integer> weights() {
        return weights;
    }

    /** Returns whether the weights have changed. Each change may copy replicas, so a weight only doubles, until its group has cooled well. */
    boolean review(List<GroupId> groups) {
        Map<GroupId, Integer> before = weights;
        weights = new HashMap<>();
        for (List<GroupId> service :
                groups.stream().collect(groupingBy(GroupId::name)).values()) {
            long[] loads = service.stream().mapToLong(this::loadOf).sorted().toArray();
            long usual = Math.max(1, loads[loads.length / 2]);
            long threshold = Math.max(LEAST_BYTES_PER_SECOND, HOT * usual);
            for (GroupId group : service) {
                if (loadOf(group) >= (before.containsKey(group) ? threshold / 2 : threshold)) {
                    int weight = Integer.highestOneBit(Math.clamp(loadOf(group) / usual, 1, MOST_WEIGHT));
                    weights.put(group, Math.max(weight, before.getOrDefault(group, 0)));
                }
            }
        }
        return !weights.equals(before);
    }

    private long loadOf(GroupId group) {
        return bytesPerSecond.getOrDefault(group, 0L);
    }
}
