package larkspur.storage;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's folders, and the moves between them, each of which a crash may interrupt. All methods block. */
public final class StoreFolder {
    private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);
    static final String STORES = "stores";
    private static final String ROWS = "rows";
    private static final String COMPLETE = "complete";
    private static final String DAMAGED = "damaged";
    private static final String EPOCH = "epoch-";
    private static final String INCOMING = "incoming";
    private static final String OUTGOING = "outgoing";

    /** Takes a few seconds to read. The node is away meanwhile, so any more is left to the scrub. */
    private static final long MOST_INSPECTED_BYTES = 1L << 30;

    private final Disk disk;
    private final Database.Engine engine;
    private final String root;
    private final NotedNumbers epochs;

    public StoreFolder(Disk disk, Database.Engine engine, String store) {
        this.disk = disk;
        this.engine = engine;
        this.root = STORES + "/" + store;
        this.epochs = new NotedNumbers(disk, root, EPOCH);
    }

    /** Where a snapshot is gathered. */
    public String incoming() {
        return path(INCOMING);
    }

    /** Where a snapshot waits for one peer to fetch it. */
    public String outgoing(int node) {
        return path(OUTGOING) + "/" + node;
    }

    /**
     * Opens the rows at a start.
     *
     * @param hasPeers whether there may be another copy. If so, damaged rows open as {@link Rows#lost lost}. Their files stay until a
     *     snapshot replaces them, since the other copies may be no better
     */
    public Rows recover(boolean hasPeers) {
        disk.delete(path(INCOMING));
        disk.delete(path(OUTGOING));
        if (has(COMPLETE)) {
            replaceRows();
        }
        try {
            if (isMarkedDamaged() && hasPeers) {
                throw new Corruption("The rows in " + path(ROWS) + " were found damaged before this start");
            }
            if (isMarkedDamaged()) {
                verifyRows();
            }
            List<Corruption> missing = hasPeers ? engine.standInForMissingFiles(path(ROWS)) : List.of();
            Rows rows = open();
            rows.database().repairs().ifPresent(repairs -> {
                repairs.setHasPeers(hasPeers);
                missing.forEach(repairs::take);
            });
            return rows;
        } catch (Corruption damage) {
            if (!hasPeers) {
                throw damage.withoutOtherCopy();
            }
            return giveUp(damage);
        }
    }

    /** Marks the rows, which must be closed, as damaged. */
    public Rows giveUp(Corruption damage) {
        LOG.error("{}. This replica serves nothing until a peer has sent it sound rows", damage.getMessage());
        markDamaged();
        return Rows.lost(lastCheckpoint());
    }

    /** Deletes the rows, which must be closed, to make room for a snapshot. Their manifest stays, and says how far they had got. */
    public Rows drop() {
        markDamaged();
        Position checkpoint = lastCheckpoint();
        filesOfRows().forEach(disk::delete);
        return Rows.lost(checkpoint);
    }

    /** Replaces the rows, which must be closed, with the incoming snapshot, whose files must be synced. */
    public Rows install() {
        // From here on a restart finishes the job.
        disk.rename(path(INCOMING), path(COMPLETE));
        replaceRows();
        return reopen();
    }

    /** Gives a replica that has no rows links to another's files. A crash leaves all of them or none. Returns false if the disk has no room. */
    public boolean fillIfEmpty(Database source) {
        try {
            if (!has(COMPLETE) && lastCheckpoint().index() == 0) {
                disk.delete(path(INCOMING));
                source.export(path(INCOMING));
                disk.rename(path(INCOMING), path(COMPLETE));
            }
            if (has(COMPLETE)) {
                replaceRows();
            }
            return true;
        } catch (DiskFull _) {
            return false;
        }
    }

    /** Notes an epoch that the log durably holds. Returns false if the disk has no room for that. */
    public boolean noteEpoch(long epoch) {
        return epochs.replaceAll(epoch);
    }

    /** Those noted. A crash, or a backup that was copied over the folder, leaves more than one, and earlier releases none. */
    public List<Long> epochs() {
        return epochs.list();
    }

    /** How far the rows, which need not be open or sound, had got. */
    public Position lastCheckpoint() {
        return engine.lastCheckpoint(path(ROWS));
    }

    public boolean isMarkedDamaged() {
        return has(DAMAGED);
    }

    /**
     * Reads the rows through, and clears their mark if they are sound. The damage may have been a read error that has passed, or
     * the file may have been put back.
     */
    public boolean inspect() {
        try {
            verifyRows();
            return true;
        } catch (Corruption damage) {
            LOG.warn("{}", damage.getMessage());
            return false;
        }
    }

    private void verifyRows() {
        engine.verify(path(ROWS), this::markDamaged);
        disk.delete(path(DAMAGED));
    }

    /** Opens rows that should be sound. If they are not, they are lost. */
    public Rows reopen() {
        try {
            return open();
        } catch (Corruption damage) {
            return giveUp(damage);
        }
    }

    /** Adds the rows' sealed files to the {@link SpareFiles}, unless they are known to be damaged. */
    public void keepSealedFiles() {
        if (!isMarkedDamaged()) {
            SpareFiles.takeFrom(disk, path(ROWS));
        }
    }

    /** Deletes the replica, whose rows must be closed. They are moved first, so that a crash leaves all of them or none. */
    public void delete() {
        disk.delete(path(INCOMING));
        if (has(ROWS)) {
            disk.rename(path(ROWS), path(INCOMING));
        }
        disk.delete(root);
    }

    /** See {@link Disk#spareBytes}. */
    public static long spareBytes(Disk disk) {
        return disk.spareBytes(STORES);
    }

    /** Deletes the files that were on their way to a store when the node stopped. */
    public static void deleteArrivals(Disk disk) {
        disk.list(Arrival.FOLDER).forEach(name -> new Arrival(disk, name).close());
    }

    /** The stores that have a folder. */
    public static List<String> stores(Disk disk) {
        return disk.list(STORES).stream().filter(StoreFolder::isNameOfAStore).toList();
    }

    /** The root of a mount may hold other names, such as {@code lost+found} or {@code .snapshot}. A store's ends with its shard. */
    public static boolean isNameOfAStore(String name) {
        return name.matches("[a-z]+-[0-9]+");
    }

    /** Damage seldom comes alone, and each find by a request stops the node. So a start after one reads the other stores through. */
    public static void inspectAfterDamage(Disk disk, Database.Engine engine) {
        List<StoreFolder> folders = stores(disk).stream()
                .map(store -> new StoreFolder(disk, engine, store))
                .toList();
        if (folders.stream().noneMatch(StoreFolder::isMarkedDamaged)) {
            return;
        }
        long leftBytes = MOST_INSPECTED_BYTES;
        for (StoreFolder folder : folders) {
            long bytes = folder.sizeOfRows();
            if (!folder.isMarkedDamaged() && bytes <= leftBytes) {
                leftBytes -= bytes;
                folder.inspect();
            }
        }
    }

    private Stream<String> filesOfRows() {
        return disk.list(path(ROWS)).stream()
                .filter(name -> name.endsWith(Database.IMMUTABLE_SUFFIX))
                .map(name -> path(ROWS) + "/" + name);
    }

    /** The room that {@link #drop} would make. Sealed files that the incoming snapshot has taken over would stay. */
    public long sizeOfRows() {
        Set<String> taken = disk.list(incoming()).stream()
                .filter(SealedName::is)
                .map(name -> path(ROWS) + "/" + name)
                .collect(Collectors.toSet());
        return filesOfRows()
                .filter(path -> !taken.contains(path))
                .mapToLong(this::sizeOf)
                .sum();
    }

    private long sizeOf(String path) {
        try (Disk.File file = disk.open(path)) {
            return file.size();
        }
    }

    /**
     * Links into the incoming snapshot those of these sealed files that the rows or the {@link SpareFiles} have too. It reads each one through, unless it is from rows that are not known to be damaged, which the scrub reads.
     *
     * @param wanted the sizes by name
     * @return the names that need not be fetched
     */
    public Set<String> reuse(Map<String, Long> wanted) {
        Set<String> sound = new HashSet<>();
        reuse(path(ROWS), isMarkedDamaged(), wanted, sound);
        reuse(SpareFiles.FOLDER, true, wanted, sound);
        return sound;
    }

    private void reuse(String folder, boolean suspect, Map<String, Long> wanted, Set<String> sound) {
        List<String> names = disk.list(folder).stream()
                .filter(name -> wanted.containsKey(name) && !sound.contains(name))
                .toList();
        disk.linkAll(folder, incoming(), names);
        for (String name : names) {
            if (Long.valueOf(sizeOf(incoming() + "/" + name)).equals(wanted.get(name)) && (!suspect || isSound(name))) {
                sound.add(name);
            } else {
                disk.delete(incoming() + "/" + name);
            }
        }
    }

    private boolean isSound(String incomingName) {
        try {
            SealedName.verify(disk, incoming(), incomingName);
            return true;
        } catch (Corruption _) {
            return false;
        }
    }

    /** For a peer, from rows that are lost and closed. Returns nothing unless they have a sound copy of this sealed file. */
    public Optional<FileRepairs.Piece> salvage(String name, long offset, int mostBytes) {
        try {
            return SealedName.is(name) && disk.list(path(ROWS)).contains(name)
                    ? Optional.of(FileRepairs.Piece.read(disk, path(ROWS), name, offset, mostBytes))
                    : Optional.empty();
        } catch (Corruption _) {
            return Optional.empty();
        }
    }

    /** Checks an outgoing snapshot, so that damage does not spread to a healthy node. */
    public void verify(int node, boolean sealedFilesToo) {
        if (sealedFilesToo) {
            engine.verify(outgoing(node), this::markDamaged);
        } else {
            engine.verifyUnsealed(outgoing(node), this::markDamaged);
        }
    }

    private void replaceRows() {
        disk.delete(path(ROWS));
        disk.delete(path(DAMAGED));
        disk.rename(path(COMPLETE), path(ROWS));
    }

    private Rows open() {
        Database database = engine.open(path(ROWS), this::markDamaged);
        try {
            return new Rows(database);
        } catch (Corruption damage) {
            database.close();
            throw damage;
        }
    }

    private void markDamaged() {
        disk.open(path(DAMAGED)).close();
    }

    private boolean has(String name) {
        return disk.list(root).contains(name);
    }

    private String path(String name) {
        return root + "/" + name;
    }
}
