package larkspur.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.api.v1.NodeReport;
import larkspur.directory.Atlas;
import larkspur.directory.Berths;
import larkspur.directory.v1.Berth;
import larkspur.directory.v1.Seat;

/**
 * What the map can't say about declaring a node gone. A write is on two of three disks, so it outlasts that node only if the
 * group's other disks have lost nothing.
 */
record GoneCheck(Atlas atlas, Reports reports, int node) {
    /** Asks the node and its peers, and calls back with the reason to refuse, if there is one. */
    void run(Consumer<Optional<String>> callback) {
        if (isGone(node)) {
            callback.accept(Optional.empty());
            return;
        }
        List<Berth> berths = atlas.berths().stream()
                .filter(berth -> berth.getRecorded().getVotersList().contains(node))
                .toList();
        List<Integer> asked = Stream.concat(Stream.of(node), berths.stream().flatMap(this::survivors))
                .distinct()
                .toList();
        Map<Integer, Optional<NodeReport>> answers = new HashMap<>();
        asked.forEach(each -> reports.ask(each, report -> {
            answers.put(each, report);
            if (answers.size() == asked.size()) {
                callback.accept(refusal(berths, answers));
            }
        }));
    }

    private Optional<String> refusal(List<Berth> berths, Map<Integer, Optional<NodeReport>> answers) {
        if (answers.getOrDefault(node, Optional.empty()).isPresent()) {
            return Optional.of("Node " + node + " still answers. Drain it instead.");
        }
        return berths.stream()
                .flatMap(berth -> survivors(berth)
                        .flatMap(other -> doubt(berth, answers.getOrDefault(other, Optional.empty())).stream()
                                .map(doubt ->
                                        ("Node %d may have the last copy of some of %s, since node %d %s. Start node %1$d on its disk. If that is"
                                                        + " lost for good, start a node with an empty disk under its URL, which gives up what only that disk held.")
                                                .formatted(node, Berths.idOf(berth), other, doubt))))
                .findFirst();
    }

    private static Optional<String> doubt(Berth berth, Optional<NodeReport> report) {
        if (report.isEmpty()) {
            return Optional.of("doesn't answer");
        }
        boolean whole = report.get().getReplicasList().stream()
                .filter(replica ->
                        replica.getService().equals(berth.getService()) && replica.getShard() == berth.getShard())
                .anyMatch(replica -> replica.getReady()
                        || (replica.getCommitIndex() > 0
                                && !replica.getDamaged()
                                && !report.get().getRebuilding()));
        return whole ? Optional.empty() : Optional.of("has lost its own and has not caught up");
    }

    private Stream<Integer> survivors(Berth berth) {
        return berth.getRecorded().getVotersList().stream().filter(other -> other != node && !isGone(other));
    }

    private boolean isGone(int number) {
        return atlas.seats().get(number).getState() == Seat.State.GONE;
    }
}
