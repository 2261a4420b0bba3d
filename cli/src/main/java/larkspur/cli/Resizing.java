package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Grows or shrinks a running local cluster. It goes by the directory's roll and not by what an earlier run meant to do, so one
 * that was interrupted is finished, or turned round, by the next.
 */
record Resizing(LocalCluster cluster, PrintWriter out) {
    static final int COPIES = 3;

    /** Refuses what the directory would refuse only halfway. */
    static void check(ClusterPlan plan, int count) {
        ClusterPlan.requireCount(count);
        int copies = Math.min(COPIES, plan.members().size());
        if (count < copies) {
            throw new Failure("the cluster keeps %d copies of every order, so it needs %1$d nodes".formatted(copies));
        }
        if (count != plan.members().size() && plan.nodeOptions().containsKey(UpCommand.SERVICE_NODES)) {
            throw new Failure("the cluster has --service-nodes, and `up` can't tell which services should gain or lose"
                    + " a node. Use `larkspur node --join --services` and `larkspur nodes drain`");
        }
        if (count > 1 && plan.founders() == 1) {
            throw new Failure("a cluster that was created with one node can't grow. Use another --dir");
        }
    }

    /** Returns the nodes that it started. */
    List<Member> to(int count) throws IOException, InterruptedException {
        Roll roll = Roll.read(cluster.api());
        List<Integer> members = cluster.plan().members();
        List<Integer> serving = members.stream()
                .filter(id -> !roll.state(id).startsWith("drain"))
                .toList();
        List<Integer> wanted = Stream.of(serving.stream(), formerMembers(roll), unusedNumbers(roll))
                .flatMap(numbers -> numbers)
                .distinct()
                .limit(count)
                .toList();
        if (wanted.size() < count) {
            throw new Failure("the ports of this cluster have room for only " + wanted.size() + " nodes");
        }
        grow(wanted.stream().filter(id -> !serving.contains(id)).toList(), roll);
        shrink(members.stream().filter(id -> !wanted.contains(id)).toList());
        awaitBalance(wanted);
        return wanted.stream()
                .filter(id -> !members.contains(id))
                .map(cluster::node)
                .toList();
    }

    /** Those that ran on this machine. Their folders and numbers serve again. */
    private Stream<Integer> formerMembers(Roll roll) {
        return IntStream.range(0, Math.min(roll.size(), ClusterPlan.MAX_NODES))
                .filter(id -> roll.lists(id, cluster.plan().url(id)))
                .boxed();
    }

    private static Stream<Integer> unusedNumbers(Roll roll) {
        return IntStream.range(roll.size(), ClusterPlan.MAX_NODES).boxed();
    }

    /** One at a time, so that each gets the number that its ports and folder are named by. */
    private void grow(List<Integer> arriving, Roll before) throws IOException, InterruptedException {
        for (int id : arriving) {
            if (before.holds(id) == 0) {
                cluster.admitOnAnyFolder(id, out);
            } else {
                cluster.admit(id);
            }
            if (id < before.size()) {
                Roll.act(cluster.api(), id, "resume");
            }
            out.printf("Node %d has joined.%n", id);
        }
    }

    private void shrink(List<Integer> leaving) throws IOException, InterruptedException {
        if (leaving.isEmpty()) {
            return;
        }
        Roll.drain(cluster.api(), leaving, out);
        for (int id : leaving) {
            Member node = cluster.node(id);
            cluster.retire(id);
            Running.stop(
                    node.process().map(process -> new Running(node.pidFile(), process)).stream()
                            .toList(),
                    out);
            out.printf("Node %d is drained and stopped.%n", id);
        }
    }

    /** A map may show a new node a moment before it shows the moves to it. */
    private void awaitBalance(List<Integer> nodes) throws InterruptedException {
        boolean enoughForAll = nodes.size() <= COPIES * cluster.plan().shards();
        Roll.follow(
                cluster.api(),
                roll -> roll.moves().underWay() == 0
                        && nodes.stream()
                                .allMatch(
                                        id -> roll.state(id).equals("active") && (roll.holds(id) > 0 || !enoughForAll)),
                roll -> "Spreading the shards: %,d to go".formatted(roll.moves().underWay()),
                out);
    }
}
