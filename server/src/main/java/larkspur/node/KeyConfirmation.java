package larkspur.node;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import larkspur.api.Round;
import larkspur.directory.Directory;
import larkspur.directory.v1.NodeRecord;
import larkspur.platform.Loop;

/**
 * Finds out when a replaced key is dead. A node that is cut off can't be told from one that is down, and no time-out covers one that still
 * has a shard's majority. So only each node's own word counts. A node that has given it never takes the key again, since after a restart it
 * checks no key until it has its peers' settings. See journal/confirming-a-replaced-key.md.
 */
record KeyConfirmation(Loop loop, Directory directory, Reports reports) {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofMillis(100);

    /** Calls back with the nodes that were not seen in time to have the settings which this node has now. Gone nodes are not asked. */
    void await(Consumer<List<Integer>> then) {
        List<Integer> nodes = directory.clusterMap().seats().stream()
                .filter(seat -> seat.getState() != NodeRecord.State.GONE)
                .map(NodeRecord::getNode)
                .toList();
        poll(nodes, directory.clusterMap().settings().getNumber(), loop.nanoTime() + PATIENCE.toNanos(), then);
    }

    private void poll(List<Integer> nodes, long number, long deadlineNanos, Consumer<List<Integer>> then) {
        Set<Integer> awaited = new TreeSet<>(nodes);
        Round.Question question = (index, ended) -> reports.ask(nodes.get(index), report -> {
            if (report.filter(given -> given.getSettingsNumber() >= number).isPresent()) {
                awaited.remove(nodes.get(index));
            }
            ended.run();
        });
        Round.run(loop, nodes.size(), question, () -> {}, () -> {
            if (awaited.isEmpty() || loop.nanoTime() - deadlineNanos >= 0) {
                then.accept(List.copyOf(awaited));
            } else {
                loop.schedule(PAUSE, () -> poll(List.copyOf(awaited), number, deadlineNanos, then));
            }
        });
    }
}
