package larkspur.simulation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import larkspur.node.SealedTables;
import larkspur.storage.Corruption;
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

    /** A node reads its files through every ten minutes. */
    private static final int PURGES_TO_A_SCRUB = 11;

    private SealedCopies() {}

    /** For each store that has any, the names that each of its replicas has. */
    static Map<String, List<List<String>>> byStore(Fleet fleet) {
        return ofReplicas(fleet, SealedCopies::namesIn);
    }

    static List<String> pathsOn(SimulatedDisk disk) {
        return StoreFolder.stores(disk).stream()
                .map(store -> "stores/" + store + "/rows")
                .flatMap(folder -> namesIn(disk, folder).stream().map(name -> folder + "/" + name))
                .toList();
    }

    static void damage(SimulatedDisk disk, String path, Dice dice) {
        int size = (int) disk.open(path).size();
        if (size > 0 && dice.chance(0.6)) {
            disk.flipBit(path, dice.below(size));
        } else {
            disk.takeAway(path, dice.chance(0.5));
        }
    }

    /** Returns what is broken, in words. Replicas must have the same rows, while other files cost only a copy. */
    static List<String> judge(World world) {
        for (int purges = 0; !areSound(world.fleet); purges++) {
            if (purges == PURGES_TO_A_SCRUB) {
                return List.of("A damaged sealed file has not been mended");
            }
            world.simulation.runFor(PURGE);
        }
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

    private static boolean areSound(Fleet fleet) {
        try {
            for (int node : fleet.inService()) {
                SimulatedDisk copy = fleet.cluster().disk(node).backUp();
                StoreFolder.stores(copy).stream()
                        .map(store -> "stores/" + store + "/rows")
                        .forEach(folder -> new SortedEngine(copy, _ -> {}).verify(folder, () -> {}));
            }
            return true;
        } catch (Corruption _) {
            return false;
        }
    }

    private static void count(World world, String when) {
        Map<String, List<List<String>>> names = byStore(world.fleet);
        world.story.count("stores with sealed files " + when, names.size());
        world.story.count(
                "stores whose sealed files differ " + when, unlike(names).size());
    }

    private static <T> List<String> unlike(Map<String, List<T>> byStore) {
        return byStore.entrySet().stream()
                .filter(store -> store.getValue().stream().distinct().count() > 1)
                .map(Map.Entry::getKey)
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
