package larkspur.simulation;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import larkspur.archive.Archive;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.ObjectStore;
import larkspur.archive.SecondCopies;
import larkspur.archive.Sizes;
import larkspur.archive.StoreAddress;
import larkspur.archive.StoreProbe;
import larkspur.archive.StoreThreads;
import larkspur.platform.Loop;
import larkspur.platform.Seal;

/** The archive that the nodes share, and what each of them sees of it. */
final class ObjectStores {
    static final Duration BETWEEN_CHECKS = Duration.ofSeconds(40);

    /** A second place that the settings can name. */
    static final String ELSEWHERE = "/elsewhere";

    /** Any bucket there has the files of {@link #ELSEWHERE}. */
    static final String OTHER_ENDPOINT = "https://elsewhere.example";

    enum Trouble {
        DOWN,
        /** A read takes so long that a list is hurried. */
        SLOW,
        /** No call returns until the trouble ends. */
        HANGING,
        /** The node sees an empty folder of its own. */
        UNMOUNTED,
        /** Some writes that it acknowledges are dropped or damaged. */
        LOSING_WRITES,
        /** Some calls fail. A write may have been stored by then, and a delete may have taken some of its files. */
        FAILING_HALFWAY
    }

    private final Story story;
    private final Plant plant;
    private final Dice dice;
    private final BackupStore backup;
    private final Map<String, Integer> firstContents = new HashMap<>();
    private final SortedMap<String, byte[]> shared = new TreeMap<>();
    private final SortedMap<String, byte[]> elsewhere = new TreeMap<>();
    private final Map<Integer, Map<String, byte[]>> mountPoints = new HashMap<>();
    private final Map<Integer, Trouble> troubles = new HashMap<>();
    private final Set<String> uploads = new HashSet<>();
    private Map<String, byte[]> copiedFiles = Map.of();
    private Optional<Duration> age;
    private boolean stalls = true;
    private boolean keepsCopies = true;
    private Duration writersDelay = Duration.ZERO;
    private Duration betweenChecks = BETWEEN_CHECKS;
    private int saleOrdersASecond = Sizes.PRODUCTION.saleOrdersASecond();
    private long reads;
    private int mounts;
    private Runnable afterUploadBegins = () -> {};
    private Runnable afterWrite = () -> {};
    private Consumer<String> duringRead = _ -> {};

    /** A plan without faults of the archive has none. */
    ObjectStores(Plan plan, Plant plant, Story story, Dice dice, BackupStore backup) {
        this.backup = backup;
        this.story = story;
        this.plant = plant;
        this.dice = dice;
        this.age = Optional.of(dice.millis(1, 4000))
                .filter(_ -> plan.faults().contains(Fault.ARCHIVE_AWAY)
                        || plan.faults().contains(Fault.ARCHIVE_LOSES_WRITES));
    }

    /** For nodes that start from now on. */
    void archiveAfter(Optional<Duration> newAge) {
        age = newAge;
    }

    /** The same, so that only a backup lets them archive. */
    void withholdWordOnCopies() {
        keepsCopies = false;
    }

    /** The same for the rest between two readings of all files. */
    void checkEvery(Duration time) {
        betweenChecks = time;
    }

    /** The same for the rate of orders above which a node is in a sale. */
    void takeForASale(int ordersASecond) {
        saleOrdersASecond = ordersASecond;
    }

    /** For a script that counts rows at set times, which a run of stalled writes would miss by chance. */
    void neverStall() {
        stalls = false;
    }

    /** Of orders and indexes. */
    long reads() {
        return reads;
    }

    /** For the work that writers are given from now on. */
    void delayWrites(Duration delay) {
        writersDelay = delay;
    }

    void afterEachUploadBegins(Runnable listener) {
        afterUploadBegins = listener;
    }

    void afterEachWrite(Runnable listener) {
        afterWrite = listener;
    }

    /** The listener is given the file's name. */
    void duringEachRead(Consumer<String> listener) {
        duringRead = listener;
    }

    boolean isInUse() {
        return age.isPresent();
    }

    void begin(int node, Trouble trouble) {
        troubles.put(node, trouble);
    }

    /** As {@link Trouble#UNMOUNTED}, but under the mount point lies a clone of the archive's disk as it is now. */
    void showCopy(int node) {
        showOneCopy(List.of(node));
    }

    void showOneCopy(List<Integer> nodes) {
        Map<String, byte[]> copy = new HashMap<>(shared);
        for (int node : nodes) {
            mountPoints.put(node, copy);
            begin(node, Trouble.UNMOUNTED);
        }
    }

    /** The same with a copy of its files, which have other identities. */
    Map<String, byte[]> showCopiedFiles(List<Integer> nodes) {
        showOneCopy(nodes);
        copiedFiles = Objects.requireNonNull(mountPoints.get(nodes.getFirst()));
        return copiedFiles;
    }

    /** Ends all trouble. The calls that are under way never return. */
    void remount() {
        mounts++;
        troubles.clear();
    }

    void end(int node) {
        troubles.remove(node);
    }

    SortedMap<String, byte[]> files() {
        return shared;
    }

    SortedMap<String, byte[]> filesElsewhere() {
        return elsewhere;
    }

    /** Work on the object store takes long enough for a leader to be deposed meanwhile. */
    Archive.Setup setup(int node, Loop loop) {
        BooleanSupplier hangs = () -> troubles.get(node) == Trouble.HANGING;
        StoreThreads slowly = new SimulatedThreads(
                loop,
                () -> writersDelay.plus(stalls && dice.chance(0.1) ? dice.millis(50, 3000) : dice.millis(1, 50)),
                hangs,
                () -> mounts);
        StoreThreads soon = new SimulatedThreads(
                loop,
                () -> troubles.get(node) == Trouble.SLOW ? dice.millis(2100, 2500) : dice.millis(0.1, 200),
                hangs,
                () -> mounts);
        // At these sizes a few orders reach merges, splits and trees of several levels.
        return new Archive.Setup(
                address -> plant.objectStore(new View(node, address)),
                new Sizes(1500, 300, 3, 12, betweenChecks, saleOrdersASecond),
                slowly,
                soon);
    }

    ArchiveSettings settings() {
        return age.map(after -> new ArchiveSettings(StoreAddress.ofFolder("/archive"), after, keepsCopies))
                .orElse(ArchiveSettings.NONE);
    }

    static List<String> childrenAmong(Collection<String> names, String folder) {
        String prefix = folder.isEmpty() ? "" : folder + "/";
        return names.stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .sorted()
                .toList();
    }

    private boolean isReplaced(String name) {
        String replacements = name.replaceFirst("(/orders/\\d+/../\\w{32}).*", "$1/");
        return shared.entrySet().stream()
                .anyMatch(file -> file.getKey().startsWith(replacements) && isIntact(file.getKey(), file.getValue()));
    }

    private static boolean isIntact(String name, byte[] file) {
        return name.endsWith(HexFormat.of().formatHex(Seal.sha256(file), 0, 16) + ".zst") || !name.endsWith(".zst");
    }

    private final class View implements ObjectStore {
        private final int node;
        private final StoreAddress address;

        View(int node, StoreAddress address) {
            this.address = address;
            this.node = node;
        }

        @Override
        public void put(String name, byte[] bytes) throws IOException {
            byte[] stored = bytes.clone();
            if (troubles.get(node) == Trouble.LOSING_WRITES && dice.chance(0.5)) {
                story.count("archive writes lost", 1);
                if (dice.chance(0.5)) {
                    return;
                }
                stored[dice.below(stored.length)] ^= 1;
            }
            // Only a repair from the second copy may write a file again, and only with the bytes that it had.
            int first = firstContents.computeIfAbsent(name, _ -> Arrays.hashCode(bytes));
            if (folder().put(name, stored) != null
                    && !(backup.files().containsKey(SecondCopies.FOLDER + name) && first == Arrays.hashCode(bytes))) {
                throw new AssertionError(name + " was written twice");
            }
            story.count("archive files written", 1);
            afterWrite.run();
            failByChance();
        }

        @Override
        public Upload beginUpload(String name) throws IOException {
            var _ = folder();
            uploads.add(name);
            afterUploadBegins.run();
            failByChance();
            return new Upload() {
                @Override
                public void complete(byte[] bytes) throws IOException {
                    if (!uploads.remove(name)) {
                        throw new NoSuchFileException(name);
                    }
                    put(name, bytes);
                }

                @Override
                public void cancel() {
                    uploads.remove(name);
                }
            };
        }

        @Override
        public void cancelUploads(String folder) throws IOException {
            failByChance();
            if (folder().equals(shared)) {
                uploads.removeIf(name -> name.startsWith(folder + "/"));
            }
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // A copy's files are equal to the original's.
        public String identityOf(String name) throws IOException {
            if (folder() == copiedFiles) {
                return "copy";
            }
            return address.place().equals(ELSEWHERE) ? "elsewhere" : "original";
        }

        @Override
        public List<String> list(String folder) throws IOException {
            failByChance();
            return folder().keySet().stream()
                    .filter(name -> name.startsWith(folder + "/"))
                    .sorted()
                    .toList();
        }

        @Override
        public List<String> children(String folder) throws IOException {
            return childrenAmong(folder().keySet(), folder);
        }

        @Override
        public void delete(List<String> names) throws IOException {
            for (String name : names) {
                byte[] file = folder().remove(name);
                if (file != null
                        && folder().equals(shared)
                        && isIntact(name, file)
                        && !isReplaced(name)
                        && !name.startsWith(StoreProbe.FOLDER)) {
                    throw new AssertionError("the archive has deleted " + name + ", which nothing replaces");
                }
                failByChance();
            }
            story.count("archive files deleted", names.size());
        }

        @Override
        public byte[] read(String name, int offset, int length) throws IOException {
            reads += name.endsWith(".zst") ? 1 : 0;
            duringRead.accept(name);
            failByChance();
            byte[] file = folder().get(name);
            if (file == null) {
                throw new NoSuchFileException(name);
            }
            return Arrays.copyOfRange(file, Math.min(file.length, offset), Math.min(file.length, offset + length));
        }

        private void failByChance() throws IOException {
            if (troubles.get(node) == Trouble.FAILING_HALFWAY && dice.chance(0.3)) {
                story.count("archive calls that failed halfway", 1);
                throw new IOException("Input/output error");
            }
        }

        private Map<String, byte[]> folder() throws IOException {
            if (troubles.get(node) == Trouble.DOWN) {
                throw new IOException("the archive is down");
            }
            if (troubles.get(node) == Trouble.UNMOUNTED) {
                return mountPoints.computeIfAbsent(node, _ -> new HashMap<>());
            }
            return address.place().equals(ELSEWHERE) || address.endpoint().equals(OTHER_ENDPOINT) ? elsewhere : shared;
        }
    }
}
