package larkspur.simulation;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.archive.ObjectStore;
import larkspur.backup.Backup;
import larkspur.platform.Loop;
import larkspur.replication.GroupId;

/** The object store to which all nodes ship their backup. */
final class BackupStore implements ObjectStore {
    enum Trouble {
        NONE,
        DOWN,
        SLOW,
        /** No call returns until the trouble ends. */
        HANGING,
        FULL,
        /** A write leaves a partial file, and fails. */
        FAILING_HALFWAY,
        /** A write fails once its file can be read, and before that is durable. */
        FAILING_LATE,
        /** Half of the writes that it acknowledges are dropped or damaged. */
        LOSING_WRITES
    }

    private final Dice dice;
    private final NavigableMap<String, byte[]> files = new TreeMap<>();
    private final NavigableSet<String> partials = new TreeSet<>();
    private final Set<String> unsynced = new HashSet<>();
    private final Set<String> damaged = new HashSet<>();
    private final Set<Integer> barred = new HashSet<>();
    private final Map<Object, String> uploads = new LinkedHashMap<>();
    private Predicate<String> withholdsPart = _ -> false;
    private long calls;
    private int mounts;
    private Trouble trouble = Trouble.NONE;
    private Predicate<String> refused = _ -> false;
    private Duration bulkDelay = Duration.ZERO;
    private Duration segmentDelay = Duration.ZERO;

    BackupStore(Dice dice) {
        this.dice = dice;
    }

    NavigableMap<String, byte[]> files() {
        return files;
    }

    /** The files of which a failed write has left a part. */
    Set<String> partials() {
        return partials;
    }

    boolean hasDamaged(String name) {
        return damaged.contains(name);
    }

    void losePower() {
        files.keySet().removeAll(unsynced);
    }

    /** The node can't reach the store, if it opens it from now on. */
    void bar(int node) {
        barred.add(node);
    }

    /** A read of a base's part fails whenever this says so. */
    void withholdParts(BooleanSupplier now) {
        withholdsPart = _ -> now.getAsBoolean();
    }

    /** From now on only the reads of the parts that it has now fail. */
    void withholdPresentParts() {
        withholdsPart = Set.copyOf(files.keySet())::contains;
    }

    void refuseBases() {
        refuse("/bases/");
    }

    void refuseBasesOf(GroupId group) {
        refused = name -> name.contains("/" + group + "/") && name.contains("/bases/");
    }

    /** From now on it takes no file whose name has one of these parts. */
    void refuse(String... parts) {
        refused = name -> Stream.of(parts).anyMatch(name::contains);
    }

    /** For each step of a base, among other work. */
    void delayBulk(Duration delay) {
        bulkDelay = delay;
    }

    /** For each write of a segment, among other work. */
    void delaySegments(Duration delay) {
        segmentDelay = delay;
    }

    /** Ends any trouble. The calls that are under way never return. */
    void remount() {
        mounts++;
        trouble = Trouble.NONE;
    }

    void setTrouble(Trouble next) {
        trouble = next;
    }

    /** Now and then a write takes long enough for its leader to be deposed meanwhile. */
    Backup.Setup setup(int node, Loop loop) {
        BooleanSupplier hangs = () -> trouble == Trouble.HANGING;
        return new Backup.Setup(
                _ -> barred.contains(node) ? unreachable() : this,
                new SimulatedThreads(loop, () -> delay().plus(segmentDelay), hangs, () -> mounts),
                new SimulatedThreads(loop, () -> delay().plus(bulkDelay), hangs, () -> mounts));
    }

    private BackupStore unreachable() {
        BackupStore store = new BackupStore(dice);
        store.setTrouble(Trouble.DOWN);
        return store;
    }

    private Duration delay() {
        return trouble == Trouble.SLOW ? dice.millis(3000, 9000) : dice.millis(1, dice.chance(0.05) ? 400 : 40);
    }

    @Override
    public void put(String name, byte[] bytes) throws IOException {
        requireUp();
        if (trouble == Trouble.FULL || refused.test(name)) {
            throw new IOException("No space left on device");
        }
        if (trouble == Trouble.FAILING_HALFWAY) {
            partials.add(name);
            throw new IOException("Input/output error");
        }
        byte[] stored = bytes.clone();
        if (trouble == Trouble.LOSING_WRITES && dice.chance(0.5)) {
            if (dice.chance(0.5)) {
                return;
            }
            stored[dice.below(stored.length)] ^= 1;
            damaged.add(name);
        }
        files.put(name, stored);
        unsynced.add(name);
        sync(name);
    }

    @Override
    public void sync(String name) throws IOException {
        requireUp();
        if (trouble == Trouble.FAILING_LATE) {
            throw new IOException("Input/output error");
        }
        unsynced.remove(name);
    }

    @Override
    public boolean putIfAbsent(String name, byte[] bytes) throws IOException {
        requireUp();
        if (files.containsKey(name)) {
            return false;
        }
        put(name, bytes);
        return true;
    }

    @Override
    public Upload beginUpload(String name) throws IOException {
        requireUp();
        Object upload = new Object();
        uploads.put(upload, name);
        return new Upload() {
            @Override
            public void complete(byte[] bytes) throws IOException {
                if (uploads.remove(upload) == null) {
                    throw new NoSuchFileException(name);
                }
                try {
                    put(name, bytes);
                } finally {
                    // As a folder does when such an upload fails.
                    partials.remove(name);
                }
            }

            @Override
            public void cancel() {
                uploads.remove(upload);
            }
        };
    }

    @Override
    public void cancelUploads(String folder) throws IOException {
        requireUp();
        partials.subSet(folder + "/", folder + "0").clear();
        uploads.values().removeIf(name -> name.startsWith(folder + "/"));
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        requireUp();
        if (name.contains("/part-") && withholdsPart.test(name)) {
            throw new IOException("Connection reset");
        }
        byte[] file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return Arrays.copyOfRange(file, Math.min(file.length, offset), Math.min(file.length, offset + length));
    }

    @Override
    public String identityOf(String name) {
        return name;
    }

    @Override
    public List<String> list(String folder) throws IOException {
        requireUp();
        return List.copyOf(files.subMap(folder + "/", folder + "0").keySet());
    }

    @Override
    public List<String> children(String folder) throws IOException {
        requireUp();
        return ObjectStores.childrenAmong(folder.isEmpty() ? files.keySet() : list(folder), folder);
    }

    @Override
    public void delete(List<String> names) throws IOException {
        requireUp();
        names.forEach(files::remove);
    }

    /** How many calls it has had. */
    long calls() {
        return calls;
    }

    private void requireUp() throws IOException {
        calls++;
        if (trouble == Trouble.DOWN) {
            throw new IOException("the backup's store is down");
        }
    }
}
