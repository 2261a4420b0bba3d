package larkspur.simulation;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import larkspur.storage.SealedName;
import larkspur.storage.StoreFolder;

/** The sealed files on the nodes' disks. */
final class SealedCopies {
    private SealedCopies() {}

    /** For each store that has any, the names that each of its replicas has. */
    static Map<String, List<List<String>>> byStore(Fleet fleet) {
        return fleet.inService().stream()
                .<Disk>map(fleet.cluster()::disk)
                .flatMap(SealedCopies::on)
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, TreeMap::new, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    }

    private static Stream<Map.Entry<String, List<String>>> on(Disk disk) {
        return StoreFolder.stores(disk).stream()
                .map(store -> Map.entry(
                        store,
                        disk.list("stores/" + store + "/rows").stream()
                                .filter(SealedName::is)
                                .toList()))
                .filter(files -> !files.getValue().isEmpty());
    }

    /** Replicas may differ, since one may not have pruned yet or may have had no room for a cut. That breaks no promise. */
    static void count(Fleet fleet, Story story) {
        byStore(fleet).values().forEach(replicas -> {
            story.count("sealed files at the end", replicas.getFirst().size());
            boolean alike = replicas.stream().distinct().count() == 1;
            story.count(alike ? "stores whose sealed files are alike" : "stores whose sealed files differ", 1);
        });
    }
}
