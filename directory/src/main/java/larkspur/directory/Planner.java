package larkspur.directory;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import larkspur.directory.v1.Berth;
import larkspur.directory.v1.Seat;
import larkspur.replication.StoreId;

/** Works out where every group should end up, given the nodes as they are now. */
final class Planner {
    private Planner() {}

    static Map<StoreId, List<Integer>> goals(Atlas atlas, Set<Integer> shortOfDisk) {
        Map<StoreId, List<Integer>> goals = new HashMap<>();
        atlas.berths().stream()
                .collect(groupingBy(Berth::getService, TreeMap::new, toList()))
                .forEach((service, berths) -> {
                    List<ReplicaSpread.Host> hosts = atlas.seats().stream()
                            .filter(seat -> seat.getState() == Seat.State.ACTIVE && atlas.serves(seat, service))
                            .map(seat -> new ReplicaSpread.Host(
                                    seat.getNode(), seat.getProfile().getZone(), !shortOfDisk.contains(seat.getNode())))
                            .toList();
                    List<List<Integer>> spread = LeaderSpread.plan(ReplicaSpread.plan(
                            berths.stream().map(Berth::getTargetList).toList(), hosts));
                    for (int i = 0; i < berths.size(); i++) {
                        goals.put(Berths.idOf(berths.get(i)), goal(atlas, berths.get(i), spread.get(i)));
                    }
                });
        return goals;
    }

    private static List<Integer> goal(Atlas atlas, Berth berth, List<Integer> spread) {
        // A lone founder that had lost its disk could not tell that its group had gained other members.
        if (berth.getTargetCount() == 1) {
            return berth.getTargetList();
        }
        // With nowhere else to go, a replica stays on a node that may come back.
        Stream<Integer> kept = berth.getTargetList().stream().filter(node -> atlas.stateOf(node) != Seat.State.GONE);
        return Stream.concat(spread.stream(), kept)
                .distinct()
                .limit(Founding.COPIES)
                .toList();
    }
}
