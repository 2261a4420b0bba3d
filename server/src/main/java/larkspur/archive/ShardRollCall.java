package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import larkspur.archive.SweepBatch.File;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Run;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.BatchPage;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Slice;
import larkspur.platform.Loop;
import larkspur.spi.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the files that one shard needs with listings of the archive and of its second copies, and mends each that is not in both.
 *
 * <p>A listed name stands for a readable copy only once the store has a {@link CopiedNote}. Until then the roll call is <i>thorough</i>: it
 * opens each second copy, and reads the indexes, which alone name the files of early releases. That is how a new place for the backup gets
 * all its copies, and how they are encrypted anew after a change of the secret.
 */
final class ShardRollCall {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRollCall.class);

    /** At most some 20 MB a second are copied, which leaves the node's core and link to its orders. */
    private static final long REST_NANOS_A_BYTE = 50;

    /** A file that is being written just then is in one store for a moment, which is no cause for an alarm. */
    private static final Duration UNTIL_ALARM = Duration.ofSeconds(10);

    /**
     * @param uncopied the files that the shard needs, and that could not be given two readable copies
     * @param coversAll whether this or an earlier roll call was thorough, and could read every index
     */
    record Findings(MovableStore.Places places, Set<File> uncopied, boolean coversAll) {}

    private record SliceIndex(Slice slice, Run run) {}

    private final Loop loop;
    private final Intakes intakes;
    private final StoreWorker worker;
    private final Home home;
    private final BooleanSupplier isStillHome;
    private final int shard;
    private final Consumer<File> onLoss;
    private final Consumer<Optional<Findings>> then;
    private final Set<File> needed = new LinkedHashSet<>();
    private final Deque<SliceIndex> indexes = new ArrayDeque<>();
    private final Deque<File> toMend = new ArrayDeque<>();
    private final Deque<File> toOpen = new ArrayDeque<>();
    private final Set<File> uncopied = new LinkedHashSet<>();
    private Optional<Findings> earlier = Optional.empty();
    private String archive = "";
    private boolean noted;
    private boolean thorough;
    private boolean coversAll = true;
    private long listedNanos;
    private int copied;

    /** @param then is given nothing if a store or the shard has failed to answer */
    ShardRollCall(
            Loop loop,
            Intakes intakes,
            StoreWorker worker,
            Home home,
            BooleanSupplier isStillHome,
            int shard,
            Consumer<File> onLoss,
            Consumer<Optional<Findings>> then) {
        this.loop = loop;
        this.intakes = intakes;
        this.worker = worker;
        this.home = home;
        this.isStillHome = isStillHome;
        this.shard = shard;
        this.onLoss = onLoss;
        this.then = then;
    }

    /** The names come first, so that each is older than the listing. */
    void begin(Optional<Findings> last) {
        earlier = last;
        gatherBatches(ByteString.EMPTY);
    }

    int singleCopies() {
        return home.places().hasSecondCopies() && loop.nanoTime() - listedNanos >= UNTIL_ALARM.toNanos()
                ? toMend.size()
                : 0;
    }

    private void gatherBatches(ByteString from) {
        ask(ArchiveRequest.newBuilder().setListBatches(from), reply -> {
            BatchPage page = reply.getChore().getBatches();
            archive = page.getArchive();
            page.getFilesList().forEach(name -> needed.add(new File(orderFiles(), name)));
            if (!page.getNext().isEmpty()) {
                gatherBatches(page.getNext());
            } else if (home.places().hasSecondCopies() && !archive.isEmpty()) {
                gatherIndexes(
                        OrderKeys.startOf(intakes.shardMap().rangeOf(shard).first()));
            } else {
                compare();
            }
        });
    }

    private void gatherIndexes(ByteString from) {
        ask(ArchiveRequest.newBuilder().setFindSlice(from), reply -> {
            ByteString next = OrderKeys.END;
            for (Slice slice : reply.getLookup().getSlicesList()) {
                for (Run run : Bytes.decode(Index.parser(), slice.getIndex()).getRunsList()) {
                    indexes.add(new SliceIndex(slice, run));
                    needed.add(new File(indexFiles(), run.getRoot().getFile()));
                }
                next = slice.getTo();
            }
            ByteString end = OrderKeys.startOf(intakes.shardMap().rangeOf(shard).end());
            if (Bytes.compare(next, end) < 0 && !next.equals(OrderKeys.END)) {
                gatherIndexes(next);
            } else {
                readNote();
            }
        });
    }

    private void readNote() {
        run(() -> home.within(() -> note().holds()), holds -> {
            noted = holds;
            thorough = !holds && earlier.filter(Findings::coversAll).isEmpty();
            if (!thorough) {
                indexes.clear();
            }
            readNextIndex();
        });
    }

    private void readNextIndex() {
        SliceIndex index = indexes.poll();
        if (index == null) {
            compare();
            return;
        }
        ShardFiles folder = indexFiles();
        run(() -> unlessLost(() -> Walk.filesNamedBy(folder, index.slice, index.run)), named -> {
            named.ifPresentOrElse(names -> names.forEach(name -> needed.add(new File(orderFiles(), name))), () -> {
                coversAll = false;
                noteUncopied(new File(folder, index.run.getRoot().getFile()));
            });
            readNextIndex();
        });
    }

    private void compare() {
        boolean mirrored = home.places().hasSecondCopies();
        List<ShardFiles> folders = mirrored ? List.of(orderFiles(), indexFiles()) : List.of(orderFiles());
        run(() -> home.within(() -> countCopies(folders)), copies -> {
            // The shard's indexes change, but a file of orders is needed for good.
            Set<File> uncopiedBefore = earlier.map(Findings::uncopied).orElse(Set.of());
            uncopiedBefore.stream().filter(this::hasOrders).forEach(needed::add);
            Set<File> files = new LinkedHashSet<>(needed);
            if (shard == intakes.folderOf(shard)) {
                // A restore may need files that no slice names. The parts of a split shard share its folders, so one
                // copies those for all.
                files.addAll(copies.keySet());
            }
            for (File file : files) {
                if (copies.getOrDefault(file, 0) < home.store().copies().size() || uncopiedBefore.contains(file)) {
                    toMend.add(file);
                } else if (thorough) {
                    toOpen.add(file);
                }
            }
            listedNanos = loop.nanoTime();
            takeNextFile();
        });
    }

    /** How many of the stores list some version of each file. */
    static Map<File, Integer> countCopies(List<ShardFiles> folders) throws IOException {
        Map<File, Integer> copies = new LinkedHashMap<>();
        for (ShardFiles folder : folders) {
            for (ShardFiles copy : folder.copies()) {
                List<ByteString> names = new ArrayList<>(copy.listVersions().keySet());
                names.sort(Bytes::compare);
                names.forEach(name -> copies.merge(new File(folder, name), 1, Integer::sum));
            }
        }
        return copies;
    }

    private void takeNextFile() {
        if (!toMend.isEmpty()) {
            mend(toMend.removeFirst());
        } else if (!toOpen.isEmpty()) {
            File file = toOpen.removeFirst();
            run(() -> secondCopyOpens(file), opens -> {
                if (opens) {
                    goOnAfter(SecondCopies.CHUNK_BYTES);
                } else {
                    mend(file);
                }
            });
        } else {
            finish();
        }
    }

    /** Blocks. A copy is written under one secret, so its first chunk tells which. */
    private boolean secondCopyOpens(File file) {
        SecondCopies second = secondCopies();
        try {
            return OrderFiles.withAnyVersion(
                    new ShardFiles(second, file.folder().folder()),
                    file.name(),
                    (folder, version) -> second.opensWithCurrentSecret(folder.pathOf(version)));
        } catch (IOException _) {
            // Mending it tells a bad copy from a store that fails.
            return false;
        }
    }

    /** A bad file that the shard does not need may be what a failed write has left. */
    private void mend(File file) {
        run(() -> unlessLost(() -> home.mend(file.folder(), file.name()).bytes().length), bytes -> {
            if (bytes.isPresent()) {
                copied++;
            } else if (needed.contains(file)) {
                noteUncopied(file);
            }
            goOnAfter(bytes.orElse(0));
        });
    }

    private void noteUncopied(File file) {
        uncopied.add(file);
        if (hasOrders(file)) {
            onLoss.accept(file);
        } else {
            worker.complain(file.folder().pathOf(file.name()) + " is missing or damaged");
        }
    }

    private void goOnAfter(int bytes) {
        loop.schedule(Duration.ofNanos(bytes * REST_NANOS_A_BYTE), this::takeNextFile);
    }

    private void finish() {
        if (copied > 0 && home.places().hasSecondCopies()) {
            LOG.info("Shard {} has given {} files of the archive a second copy", shard, copied);
        }
        Optional<Findings> found = Optional.of(new Findings(home.places(), uncopied, coversAll));
        if (noted || !uncopied.isEmpty() || !home.places().hasSecondCopies() || archive.isEmpty()) {
            then.accept(found);
            return;
        }
        // Without the note the findings still hold, and the next leader is only more thorough.
        worker.attempt(
                () -> {
                    home.require();
                    note().write();
                },
                _ -> then.accept(found));
    }

    /** Blocks. Empty if the stores answer, and the work has failed for the sake of its own file. */
    private <T> Optional<T> unlessLost(StoreWorker.Work<T> work) throws IOException {
        try {
            return Optional.of(work.run());
        } catch (NoSuchFileException | DamagedFileException | ShardFiles.CancelledException _) {
            home.require();
            return Optional.empty();
        }
    }

    private <T> void run(StoreWorker.Work<T> work, Consumer<T> next) {
        worker.run(
                work,
                result -> result.filter(_ -> isStillHome.getAsBoolean())
                        .ifPresentOrElse(next, () -> then.accept(Optional.empty())));
    }

    private void ask(ArchiveRequest.Builder request, Consumer<Reply> next) {
        intakes.ask(shard, request, reply -> reply.ifPresentOrElse(next, () -> then.accept(Optional.empty())));
    }

    private boolean hasOrders(File file) {
        return file.folder().folder().equals(orderFiles().folder());
    }

    private ShardFiles orderFiles() {
        return home.orders(archive, intakes.folderOf(shard));
    }

    private ShardFiles indexFiles() {
        return home.indexes(archive, intakes.folderOf(shard));
    }

    private SecondCopies secondCopies() {
        return ((MirroredStore) home.store()).second();
    }

    private CopiedNote note() {
        return new CopiedNote(secondCopies(), archive, shard);
    }
}
