package larkspur.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.directory.ClusterId;
import larkspur.directory.History;
import larkspur.directory.MapFile;
import larkspur.directory.RestoreCount;
import larkspur.directory.v1.NodeRecord;
import larkspur.directory.v1.Settings;
import larkspur.platform.Disk;
import larkspur.platform.Folders;
import larkspur.platform.PrivateFiles;
import larkspur.platform.StorageFailure;
import larkspur.storage.FileDisk;
import larkspur.storage.SharedLog;
import larkspur.storage.StoreFolder;

/** What is done with a node's folder as a whole, before its stores are opened. */
public final class DataFolder {
    /**
     * A folder's entries, and the drafts of the small files among them.
     *
     * <ul>
     *   <li>{@code layout}, {@code cluster}, {@code cluster-id}, {@code welcome} and {@code map} hold the node's number
     *       and shape, a mark of the secret, the cluster's id, the answer to its join and its last map.
     *   <li>{@code rebuilding}, {@code on-hold}, {@code one-peer}, {@code upgraded}, {@code restored}, {@code restores}, {@code purged} and {@code log-id}
     *       are marks. One that has a number keeps it as the name of an empty file.
     *   <li>{@code log} and {@code stores} hold the replicas, and {@code rehearsal} those of the warm-up. Earlier releases made
     *       {@code log-damaged}, {@code log-spares} and {@code regions}.
     * </ul>
     */
    private static final String OWN_NAMES =
            "nodes|(layout|cluster|cluster-id|regions|welcome)(\\.new)?|map|rebuilding|on-hold|one-peer|upgraded|restored|restores|purged|storage\\.lock|log|log-id|log-damaged|log-spares|stores|rehearsal";

    private static final String STORES = "stores";

    /** A mark that the folder came from an earlier release with replicas. A start may fail long before the folder names its log. */
    private static final String UPGRADED = "upgraded";

    private DataFolder() {}

    /** Whether it holds no replica of any cluster. A start that was refused, or that found no cluster, leaves other files. */
    public static boolean isEmpty(Path folder) {
        return !hasId(folder) || !hasReplicas(folder);
    }

    /** Whether it was ever given to a cluster, by {@link #found} or by another node. */
    public static boolean hasId(Path folder) {
        return folder.resolve(ClusterId.FILE).toFile().length() > 0
                || hasEntry(folder.resolve("map"), _ -> true)
                || LayoutFile.isOfEarlierRelease(folder);
    }

    /** Makes it the first folder of a new cluster, and returns that cluster's id. A node may be waiting on it. */
    public static String found(Path folder) throws IOException {
        String id = ClusterId.draw(new SecureRandom());
        Folders.makeDurable(folder.resolve(STORES));
        FileDisk.replace(folder.resolve(ClusterId.FILE), ClusterId.lineOf(id).getBytes(US_ASCII));
        return id;
    }

    /**
     * Marks a copied folder as restored, while no node runs on it. Once a node has started on it, each shard of its cluster closes,
     * and stays closed until it is recovered. Marking several of a backup's folders, or one of them twice, closes the shards only once.
     */
    public static void markRestored(Path folder) {
        try {
            Folders.makeDurableWithContents(folder, MachineShare.otherNodesIn(folder));
        } catch (IOException e) {
            throw new StorageFailure("The copy in " + folder + " may not be on its disk", e);
        }
        try (FileDisk disk = new FileDisk(folder)) {
            RestoreCount.mark(disk);
        }
    }

    /** Throws a {@link StorageFailure} if a node is running on it. */
    public static void requireUnused(Path folder) {
        new FileDisk(folder).close();
    }

    /** Reads which cluster and history it is of. */
    static History identify(Path folder) {
        for (Path part : List.of(folder.resolve("log"), folder.resolve(STORES))) {
            if (Files.exists(part, LinkOption.NOFOLLOW_LINKS) && part.toFile().list() == null) {
                throw new StorageFailure(part + " can't be listed. Mount its disk, or mend the link");
            }
        }
        try (FileDisk disk = new FileDisk(folder)) {
            ReleaseCheck.requireFor("The data in " + folder, MapFile.load(disk));
            if (LayoutFile.isOfEarlierRelease(folder) && ClusterId.load(disk).equals(ClusterId.NONE)) {
                // A start would rewrite the layout, which is the only sign that the folder needs no id.
                if (!hasReplicas(folder)) {
                    throw notMounted(folder);
                }
                if (hasHeldReplicas(disk)) {
                    disk.open(UPGRADED).close();
                }
                ClusterId.save(disk, ClusterId.UPGRADED);
            }
            if (Files.exists(folder.resolve(UPGRADED)) && !hasHeldReplicas(disk)) {
                throw notMounted(folder);
            }
            FirstReleaseFolder.requireConfirmed(folder);
            History history = History.of(MapFile.load(disk));
            if (history.version() > 0 || hasReplicas(folder) || Files.isDirectory(folder.resolve(STORES))) {
                return history;
            }
            // A map says which groups have held data. With only their id, nodes would start the cluster again with no
            // orders.
            disk.delete(ClusterId.FILE);
            return History.of(MapFile.load(disk));
        }
    }

    /** Whether release 0.2.0 or earlier wrote it, and no start since has got as far as to record which log is the folder's own. */
    static boolean awaitsFirstLogId(Path folder) {
        return (LayoutFile.isOfEarlierRelease(folder) || Files.exists(folder.resolve(UPGRADED)))
                && !hasEntry(folder.resolve("log-id"), _ -> true);
    }

    private static IllegalStateException notMounted(Path folder) {
        return new IllegalStateException("An earlier release used " + folder + ", but its log/ and stores/ are empty."
                + " Mount their disks. If those are lost, empty the whole folder");
    }

    /** A segment alone doesn't show that, since any start makes a blank one. */
    private static boolean hasHeldReplicas(Disk disk) {
        return !StoreFolder.stores(disk).isEmpty() || SharedLog.hasBeenWritten(disk);
    }

    /** The URLs of the nodes that have joined, by the folder's map. */
    static List<URI> joinedNodes(Path folder, int founders) {
        try (FileDisk disk = new FileDisk(folder)) {
            return MapFile.load(disk).getSeatsList().stream()
                    .filter(seat -> seat.getNode() >= founders && seat.getState() != NodeRecord.State.GONE)
                    .map(seat -> URI.create(seat.getProfile().getUrl()))
                    .toList();
        }
    }

    /** The cluster's settings, by the folder's map. */
    static Settings settingsIn(Path folder) {
        try (FileDisk disk = new FileDisk(folder)) {
            return MapFile.load(disk).getSettings();
        }
    }

    public static void makePrivate(Path folder) throws IOException {
        PrivateFiles.restrictContents(folder, OWN_NAMES);
    }

    /** The root of a mount may hold other names than those of segments and stores. */
    static boolean hasReplicas(Path folder) {
        return hasEntry(folder.resolve("log"), name -> Character.isDigit(name.charAt(0)))
                || hasEntry(folder.resolve("log-damaged"), _ -> true)
                || hasEntry(folder.resolve(STORES), StoreFolder::isNameOfAStore);
    }

    private static boolean hasEntry(Path folder, Predicate<String> named) {
        String[] names = folder.toFile().list();
        return names != null && Stream.of(names).anyMatch(named);
    }
}
