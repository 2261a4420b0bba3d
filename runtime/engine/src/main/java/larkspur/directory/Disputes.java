package larkspur.directory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import larkspur.directory.v1.Stamp;

/** The settings in which founders have a key that the cluster never had. A node that joined has no options by which to tell that itself. */
final class Disputes {
    private final LocalNode self;
    private final ClusterMap clusterMap;
    private final IntConsumer ask;
    private final Runnable onChange;
    private final Map<Integer, List<String>> byFounder = new HashMap<>();
    private boolean asking;

    Disputes(LocalNode self, ClusterMap clusterMap, IntConsumer ask, Runnable onChange) {
        this.self = self;
        this.clusterMap = clusterMap;
        this.ask = ask;
        this.onChange = onChange;
    }

    void hear(int node, Stamp stamp) {
        if (node < clusterMap.founding().founders().size() && !of(node).equals(stamp.getDisputedList())) {
            byFounder.put(node, List.copyOf(stamp.getDisputedList()));
            onChange.run();
            if (!asking) {
                asking = true;
                self.loop().execute(this::askFounders);
            }
        }
    }

    /** One founder's mistyped key must not close the other nodes. */
    boolean isByMost(String name) {
        return 2 * founders().filter(founder -> of(founder).contains(name)).count()
                > founders().count();
    }

    /** Nodes may have no other reason to speak, and must hear when a dispute is over. */
    private void askFounders() {
        asking = founders().anyMatch(founder -> !of(founder).isEmpty());
        if (asking) {
            founders().filter(founder -> founder != self.node()).forEach(ask);
            self.loop().schedule(HeartbeatSender.heartbeatPeriod(clusterMap), this::askFounders);
        }
    }

    private List<String> of(int founder) {
        return byFounder.getOrDefault(founder, List.of());
    }

    private IntStream founders() {
        return IntStream.range(0, clusterMap.founding().founders().size()).filter(node -> !clusterMap.hasRetired(node));
    }
}
