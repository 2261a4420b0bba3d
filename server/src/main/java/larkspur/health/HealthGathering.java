package larkspur.health;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import larkspur.api.Round;
import larkspur.api.Topology;
import larkspur.api.v1.ClusterHealth;
import larkspur.api.v1.NodeReport;
import larkspur.platform.Loop;
import org.jspecify.annotations.Nullable;

/** Asks every node for its part of the health report. That takes one message to each, and none to a shard. Callers who come together share a round. */
public final class HealthGathering {
    /** For how long a report is shared, for each node. So however many ask, this node sends at most 500 questions a second. */
    private static final Duration SHARED_PER_NODE = Duration.ofMillis(2);

    private final Loop loop;
    private final BiConsumer<Integer, Consumer<Optional<NodeReport>>> askNode;
    private final List<Consumer<ClusterHealth>> waiting = new ArrayList<>();
    private @Nullable ClusterHealth last;
    private long sharedUntilNanos;

    /** @param askNode calls back with nothing if the node does not answer in time */
    public HealthGathering(Loop loop, BiConsumer<Integer, Consumer<Optional<NodeReport>>> askNode) {
        this.loop = loop;
        this.askNode = askNode;
    }

    public void gather(Topology map, int shards, Consumer<ClusterHealth> then) {
        if (last != null && loop.nanoTime() - sharedUntilNanos < 0) {
            then.accept(last);
            return;
        }
        waiting.add(then);
        if (waiting.size() > 1) {
            return;
        }
        ClusterJudge judge = new ClusterJudge(map, shards);
        List<Integer> nodes = judge.expectedNodes();
        Round.Question question = (place, ended) -> askNode.accept(nodes.get(place), answer -> {
            judge.take(nodes.get(place), answer);
            ended.run();
        });
        if (nodes.isEmpty()) {
            finish(judge.conclude());
        } else {
            Round.run(loop, nodes.size(), question, () -> {}, () -> finish(judge.conclude()));
        }
    }

    private void finish(ClusterHealth report) {
        last = report;
        sharedUntilNanos = loop.nanoTime() + SHARED_PER_NODE.toNanos() * report.getNodesCount();
        List<Consumer<ClusterHealth>> callers = List.copyOf(waiting);
        waiting.clear();
        callers.forEach(caller -> caller.accept(report));
    }
}
