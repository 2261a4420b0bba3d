package larkspur.node;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import larkspur.archive.ObjectStore;
import larkspur.backup.BackupFiles;
import larkspur.backup.Restore;
import larkspur.backup.RestoreSource;
import larkspur.directory.ClusterId;
import larkspur.directory.Founding;
import larkspur.directory.v1.Profile;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Disk;
import larkspur.platform.Folders;
import larkspur.replication.Limits;
import larkspur.storage.FileDisk;
import larkspur.storage.SortedEngine;
import larkspur.storage.StoreFolder;

/** A {@link Restore} into real folders, on this machine's cores. */
public final class FolderRestore {
    /** A shard takes up to 200 MB of heap. Its checkpoints and merges rest between strides, so each core needs several shards. */
    private static final int MOST_SHARDS_AT_ONCE = 12;

    private final Executor readers =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final Restore restore;

    /** Reads where the backup ends, and writes nothing. */
    public FolderRestore(ObjectStore from, ClusterSecret secret, Restore.Choice choice) throws IOException {
        restore = new Restore(new BackupFiles(new RestoreSource(from), secret), choice, readers);
    }

    public BackedUpSettings settings() {
        return new BackedUpSettings(restore.settings());
    }

    /** How many shards come back, with those that splits have made. */
    public int shards() {
        return restore.shards();
    }

    /**
     * The new cluster, which has the backup's shards.
     *
     * @param serviceNodes as {@code --service-nodes} gives them
     * @throws IllegalArgumentException if they are at fault
     */
    public Founding founding(int founders, List<String> serviceNodes) {
        Map<String, List<Integer>> placements = FounderOptions.placements(serviceNodes);
        placements.forEach((service, nodes) -> ClusterSettings.requirePlacement(service, nodes, founders));
        ClusterSettings.requireAllCopies(placements, founders);
        List<String> apart = restore.shape().getGroupsList().stream()
                .filter(group -> !group.equals(MapPlacement.SHARED))
                .toList();
        Checks.require(
                placements.keySet().equals(Set.copyOf(apart)),
                "--service-nodes must name the same services as in the cluster that was backed up: %s",
                apart.isEmpty() ? "none" : String.join(", ", apart));
        return ClusterSettings.founding(
                Collections.nCopies(founders, Profile.getDefaultInstance()),
                restore.shape().getShards(),
                placements);
    }

    /**
     * Fills founders' folders, which must hold no node's data. After a failure they hold none again.
     *
     * @param clusterSecret the one that the nodes will run with
     * @return see {@link Restore#into}
     */
    public SortedMap<Integer, Instant> into(
            Founding founding, BackedUpSettings settings, Map<Integer, Path> paths, String clusterSecret)
            throws IOException {
        for (Path path : paths.values()) {
            if (DataFolder.hasId(path) || DataFolder.hasReplicas(path)) {
                throw new IOException(
                        path
                                + " holds a node's data, or part of a restore that was interrupted. Move it aside, or give an empty folder");
            }
        }
        List<FileDisk> disks = new ArrayList<>();
        boolean done = false;
        ExecutorService workers = Executors.newFixedThreadPool(MOST_SHARDS_AT_ONCE);
        ExecutorService merges = Executors.newSingleThreadExecutor();
        try {
            List<Restore.Folder> folders = new ArrayList<>();
            for (var founder : new TreeMap<>(paths).entrySet()) {
                Folders.makeDurable(founder.getValue());
                disks.add(new FileDisk(founder.getValue()));
                LayoutFile.check(
                        founder.getValue(), LayoutFile.of(founder.getKey(), founding), ClusterSecret.of(clusterSecret));
                folders.add(new Restore.Folder(
                        founder.getKey(), disks.getLast(), new SortedEngine(disks.getLast(), merges)));
            }
            SortedMap<Integer, Instant> reached =
                    restore.into(founding, settings.row(), folders, Limits.PRODUCTION, workers, readers);
            done = true;
            return reached;
        } finally {
            workers.shutdownNow();
            workers.close();
            merges.close();
            for (FileDisk disk : disks) {
                if (!done) {
                    empty(disk);
                }
                disk.close();
            }
        }
    }

    /** The folders of the log and the stores stay, since they may be mounts. */
    private static void empty(Disk disk) {
        List.of("map", ClusterId.FILE, "layout", "cluster").forEach(disk::delete);
        StoreFolder.stores(disk).forEach(store -> disk.delete("stores/" + store));
        disk.list("log").stream()
                .filter(name -> Character.isDigit(name.charAt(0)))
                .forEach(name -> disk.delete("log/" + name));
    }
}
