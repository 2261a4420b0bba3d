package larkspur.node;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import larkspur.platform.Loop;
import larkspur.replication.GroupId;
import larkspur.replication.Stores;

/** Tells a replica that is between two leaders, as at each hand-over, from one that has lost its group. */
final class Elections {
    /** A failover takes under 2 s, and the last look before it may be a second old. */
    private static final Duration LONGEST = Duration.ofSeconds(3);

    private final Loop loop;
    private final Stores stores;
    private final Map<GroupId, Long> ledNanos = new HashMap<>();

    Elections(Loop loop, Stores stores) {
        this.loop = loop;
        this.stores = stores;
    }

    /** Call it at least once a second. */
    void look() {
        stores.status().stream()
                .filter(replica -> replica.ready() && replica.leadership() != null)
                .forEach(replica -> ledNanos.put(replica.id(), loop.nanoTime()));
    }

    /** Whether this node's replica had a leader, and had caught up with it, no longer ago than an election may take. */
    boolean wasLedLately(GroupId group) {
        Long atNanos = ledNanos.get(group);
        return atNanos != null && loop.nanoTime() - atNanos < LONGEST.toNanos();
    }

    boolean wasAnyLedLately(String groupName) {
        return ledNanos.keySet().stream().anyMatch(group -> group.name().equals(groupName) && wasLedLately(group));
    }
}
