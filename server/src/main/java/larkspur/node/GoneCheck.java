package larkspur.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.api.v1.NodeReport;
import larkspur.directory.ClusterMap;
import larkspur.directory.Directory;
import larkspur.directory.GroupPlacements;
import larkspur.directory.v1.GroupPlacement;
import larkspur.directory.v1.NodeRecord;

/**
 * What the map can't say about declaring a node gone. A write is on two of three disks, so it outlasts that node only if the
 * group's other disks have lost nothing. An old backup looks like any restart, and the third node may have missed the write. So
 * only a replica that is ready is known to be whole: its start gate has heard from all its peers, this node among them.
 */
record GoneCheck(ClusterMap clusterMap, Reports reports, int node) {
    /** Asks for the node, also through each of its peers, and for those peers. It calls back with the reason to refuse, if there is one. */
    void run(Consumer<Optional<String>> callback) {
        if (isGone(node)) {
            callback.accept(Optional.empty());
            return;
        }
        // The map trails the groups, so any node that it names may be a voter by now.
        List<GroupPlacement> groupPlacements = clusterMap.groupPlacements().stream()
                .filter(groupPlacement ->
                        GroupPlacements.nodesNeededBy(groupPlacement).contains(node))
                .toList();
        List<Integer> peers =
                groupPlacements.stream().flatMap(this::survivors).distinct().toList();
        Map<Integer, Optional<NodeReport>> answers = new HashMap<>();
        List<Boolean> heard = new ArrayList<>();
        Runnable judge = () -> {
            if (answers.size() == peers.size() && heard.size() == peers.size() + 1) {
                callback.accept(
                        heard.contains(true)
                                ? Optional.of(Directory.stillAnswers(node))
                                : refusal(groupPlacements, answers));
            }
        };
        Consumer<Optional<NodeReport>> onOwnReport = report -> {
            heard.add(report.isPresent());
            judge.run();
        };
        reports.ask(node, onOwnReport);
        for (int peer : peers) {
            reports.askThrough(peer, node, onOwnReport);
            reports.ask(peer, report -> {
                answers.put(peer, report);
                judge.run();
            });
        }
    }

    private Optional<String> refusal(List<GroupPlacement> groupPlacements, Map<Integer, Optional<NodeReport>> answers) {
        return groupPlacements.stream()
                .flatMap(groupPlacement -> survivors(groupPlacement)
                        .flatMap(other ->
                                doubt(groupPlacement, other, answers.getOrDefault(other, Optional.empty())).stream()
                                        .map(doubt -> refusal(groupPlacement, other, doubt))))
                .findFirst();
    }

    private String refusal(GroupPlacement groupPlacement, int survivor, String doubt) {
        return ("Node %d may have the last copy of some of %s, since node %d %s. Start node %1$d on its disk. If that is lost for"
                        + " good, start node %1$d on an empty folder, on any machine, which gives up what only that disk held.")
                .formatted(node, GroupPlacements.idOf(groupPlacement), survivor, doubt);
    }

    private static Optional<String> doubt(GroupPlacement groupPlacement, int survivor, Optional<NodeReport> report) {
        if (report.isEmpty()) {
            return Optional.of("doesn't answer");
        }
        Optional<NodeReport.Replica> replica = report.get().getReplicasList().stream()
                .filter(each -> each.getService().equals(groupPlacement.getService())
                        && each.getShard() == groupPlacement.getShard())
                .findAny();
        boolean ready = replica.filter(NodeReport.Replica::getReady).isPresent();
        boolean waits = replica.filter(each -> each.getWaitingForCount() > 0).isPresent();
        if (ready || !(waits || groupPlacement.getRecorded().getVotersList().contains(survivor))) {
            return Optional.empty();
        }
        if (report.get().getRebuilding()
                || replica.filter(NodeReport.Replica::getDamaged).isPresent()) {
            return Optional.of("has lost its own and has not caught up");
        }
        return Optional.of(
                waits ? "has restarted, and can't tell whether its disk is an old copy" : "has not caught up");
    }

    private Stream<Integer> survivors(GroupPlacement groupPlacement) {
        return GroupPlacements.nodesNeededBy(groupPlacement).stream().filter(other -> other != node && !isGone(other));
    }

    private boolean isGone(int number) {
        return clusterMap.seats().get(number).getState() == NodeRecord.State.GONE;
    }
}
