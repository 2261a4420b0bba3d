package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import larkspur.node.SealedTables;
import larkspur.storage.Cursor;
import larkspur.storage.Database;
import larkspur.storage.Key;
import larkspur.storage.SealedName;
import larkspur.storage.SortedEngine;
import larkspur.storage.StoreFolder;
import larkspur.testkit.SimulatedDisk;

/** Compares what the replicas of each store have on their disks, once a run is at rest. No client ever reads a follower's files. */
final class SealedCopies {
    /** Longer than a seed's {@code erase-within}, so that every replica checkpoints and prunes in it. */
    private static final Duration PURGE = Duration.ofSeconds(65);

    /** Orders may still be leaving for the archive, and keys expiring. */
    private static final int MOST_PURGES = 4;

    private SealedCopies() {}

    /** For each store that has any, the names that each of its replicas has. */
    static Map<String, List<List<String>>> byStore(Fleet fleet) {
        return ofReplicas(fleet, SealedCopies::namesIn);
    }

    /** Returns what is broken, in words. Replicas must have the same rows, while other files cost only a copy. */
    static List<String> judge(World world) {
        count(world, "before a purge");
        List<String> unlike = List.of();
        for (int purges = 0; purges < MOST_PURGES && (purges == 0 || !unlike.isEmpty()); purges++) {
            world.simulation.runFor(PURGE);
            unlike = unlike(ofReplicas(world.fleet, SealedCopies::rowsIn));
        }
        count(world, "after a purge");
        return unlike.stream()
                .map(store -> "The replicas of " + store + " have different orders or keys in their files")
                .toList();
    }

    private static void count(World world, String when) {
        Map<String, List<List<String>>> names = byStore(world.fleet);
        world.story.count("stores with sealed files " + when, names.size());
        world.story.count("stores whose sealed files differ " + when, unlike(names).size());
    }

    private static <T> List<String> unlike(Map<String, List<T>> byStore) {
        return byStore.keySet().stream()
                .filter(store -> byStore.get(store).stream().distinct().count() > 1)
                .toList();
    }

    private static <T> Map<String, List<List<T>>> ofReplicas(
            Fleet fleet, BiFunction<SimulatedDisk, String, List<T>> inFolder) {
        Map<String, List<List<T>>> byStore = new TreeMap<>();
        for (int node : fleet.inService()) {
            SimulatedDisk disk = fleet.cluster().disk(node);
            for (String store : StoreFolder.stores(disk)) {
                String folder = "stores/" + store + "/rows";
                if (disk.list(folder).stream().anyMatch(name -> name.endsWith(Database.IMMUTABLE_SUFFIX))) {
                    byStore.computeIfAbsent(store, _ -> new ArrayList<>()).add(inFolder.apply(disk, folder));
                }
            }
        }
        byStore.values().removeIf(replicas -> replicas.stream().allMatch(List::isEmpty));
        return byStore;
    }

    private static List<String> namesIn(SimulatedDisk disk, String folder) {
        return disk.list(folder).stream().filter(SealedName::is).toList();
    }

    /** It opens a copy of the disk, and merges nothing there. */
    private static List<Map.Entry<Key, ByteString>> rowsIn(SimulatedDisk disk, String folder) {
        List<Map.Entry<Key, ByteString>> rows = new ArrayList<>();
        try (Database database = new SortedEngine(disk.backUp(), _ -> {}).open(folder, () -> {})) {
            for (int table : SealedTables.all().keySet().stream().sorted().toList()) {
                try (Cursor cursor = database.cursor(startOf(table), startOf(table + 1))) {
                    for (Key key = cursor.seek(startOf(table)); key != null; key = cursor.next()) {
                        rows.add(Map.entry(key, cursor.value()));
                    }
                }
            }
        }
        return rows;
    }

    private static Key startOf(int table) {
        return Key.of(ByteString.copyFrom(new byte[] {(byte) table}));
    }
}
