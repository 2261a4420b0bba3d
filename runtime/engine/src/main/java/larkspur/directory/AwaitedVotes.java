package larkspur.directory;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import larkspur.directory.v1.Stamp;
import larkspur.platform.Loop;

/**
 * The nodes whose options may yet change the settings: those that say so, and founders that have not been heard since this node started.
 * Every node keeps the list, since any may come to lead the directory.
 */
final class AwaitedVotes {
    /** A node that the leader has not heard for so long counts as down. Its vote is then that of a later restart. */
    private static final Duration SILENCE = Duration.ofMinutes(1);

    private final Loop loop;
    private final ClusterMap clusterMap;
    private final Map<Integer, Long> silentSinceNanos = new HashMap<>();

    AwaitedVotes(Loop loop, ClusterMap clusterMap) {
        this.loop = loop;
        this.clusterMap = clusterMap;
        for (int founder = 0; founder < clusterMap.founding().founders().size(); founder++) {
            silentSinceNanos.put(founder, loop.nanoTime());
        }
    }

    void hear(int node, Stamp stamp) {
        if (stamp.getAboutToVote()) {
            silentSinceNanos.put(node, loop.nanoTime());
        } else {
            silentSinceNanos.remove(node);
        }
    }

    /** Call it when this node begins to lead the directory. Until then nobody had a reason to speak to it. */
    void forgetSilence() {
        silentSinceNanos.replaceAll((_, _) -> loop.nanoTime());
    }

    boolean isEmpty() {
        return silentSinceNanos.entrySet().stream()
                .allMatch(node ->
                        clusterMap.hasRetired(node.getKey()) || loop.nanoTime() - node.getValue() > SILENCE.toNanos());
    }
}
