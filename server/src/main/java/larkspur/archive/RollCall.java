package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.archive.SweepBatch.File;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.BatchPage;
import larkspur.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the batches that each led shard has shelved with listings of the archive and of its second copies, and copies the files that
 * only one of the two has. A listing reads no file, so it finds a loss far sooner than the {@link Scrubber}. This is also how the files of
 * earlier releases get their second copies, and how a new place for the backup gets them all.
 */
final class RollCall {
    private static final Logger LOG = LoggerFactory.getLogger(RollCall.class);
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final Duration LEAST_REST = Duration.ofMinutes(1);

    /** Stores bill each listing, and a large archive takes many. */
    private static final int RESTS_TO_WORK = 100;

    /** The health report warns meanwhile, so a roll call that has failed is repeated this many times sooner. */
    private static final int HURRY_WHEN_UNSURE = 10;

    /** Below it, a shard's other leaders may be of a release that writes no second copies. */
    private static final int VERSION_AT_WHICH_ALL_COPY = 6;

    private static final Duration LONGEST_REST = Duration.ofHours(1);

    /** At most some 20 MB a second are copied, which leaves the node's core and link to its orders. */
    private static final long REST_NANOS_A_BYTE = 50;

    /** A file that is being written just then is in one store for a moment, which is no cause for an alarm. */
    private static final Duration UNTIL_ALARM = Duration.ofSeconds(10);

    private record Findings(List<File> absent, List<File> single) {}

    private final Loop loop;
    private final Intakes intakes;
    private final Labels labels;
    private final StoreWorker worker;
    private final Consumer<File> onAbsence;

    /** The files of the shard in hand that have one copy. */
    private final Deque<File> single = new ArrayDeque<>();

    /** By shard, the stores that both had all its files at the end of a roll call. */
    private final Map<Integer, MovableStore.Places> copiedAt = new HashMap<>();

    private long singleSinceNanos;
    private long beganNanos;
    private long endedNanos;
    private long restNanos;
    private boolean unfinished;
    private Optional<Home> lastHome = Optional.empty();

    RollCall(Loop loop, Intakes intakes, Labels labels, StoreWorker worker, Consumer<File> onAbsence) {
        this.loop = loop;
        this.intakes = intakes;
        this.labels = labels;
        this.worker = worker;
        this.onAbsence = onAbsence;
        this.endedNanos = loop.nanoTime();
    }

    void rest() {
        loop.schedule(POLL, () -> {
            if (isDue()) {
                unfinished = false;
                lastHome = labels.usable();
                beganNanos = loop.nanoTime();
                visitFrom(0);
            } else {
                rest();
            }
        });
    }

    private boolean isDue() {
        long restedNanos = loop.nanoTime() - endedNanos;
        boolean isUnsure = isUnsureOfCopies();
        if (restedNanos >= LEAST_REST.toNanos()
                && (unfinished || !labels.usable().equals(lastHome) || restedNanos >= restNanos)) {
            return true;
        }
        return isUnsure && labels.usable().isPresent() && (!unfinished || restedNanos >= restNanos / HURRY_WHEN_UNSURE);
    }

    /** Whether this node leads a shard whose files it has not yet seen to be in both of the stores that the settings name. */
    boolean isUnsureOfCopies() {
        MovableStore.Places places = labels.places();
        boolean othersCopy = intakes.clusterVersion() >= VERSION_AT_WHICH_ALL_COPY;
        copiedAt.entrySet()
                .removeIf(entry -> !entry.getValue().equals(places) || !(othersCopy || intakes.leads(entry.getKey())));
        return places.hasSecondCopies()
                && !places.archive().equals(StoreAddress.NONE)
                && IntStream.range(0, intakes.shards())
                        .anyMatch(shard -> intakes.leads(shard)
                                && shard == intakes.folderOf(shard)
                                && !copiedAt.containsKey(shard));
    }

    /** At least so many files are known to have one copy. */
    int singleCopies() {
        return !single.isEmpty() && loop.nanoTime() - singleSinceNanos >= UNTIL_ALARM.toNanos() ? single.size() : 0;
    }

    private void visitFrom(int first) {
        for (int shard = first; shard < intakes.shards(); shard++) {
            if (intakes.leads(shard)) {
                int next = shard + 1;
                gather(shard, ByteString.EMPTY, new LinkedHashSet<>(), () -> visitFrom(next));
                return;
            }
        }
        endedNanos = loop.nanoTime();
        restNanos = Math.min(RESTS_TO_WORK * (endedNanos - beganNanos), LONGEST_REST.toNanos());
        rest();
    }

    /** The names come first, so that each is older than the listing. */
    private void gather(int shard, ByteString from, Set<ByteString> batches, Runnable then) {
        intakes.ask(shard, ArchiveRequest.newBuilder().setListBatches(from), reply -> {
            BatchPage page = reply.map(answer -> answer.getChore().getBatches()).orElse(BatchPage.getDefaultInstance());
            batches.addAll(page.getFilesList());
            Optional<Home> home = labels.usable();
            if (!page.getNext().isEmpty()) {
                gather(shard, page.getNext(), batches, then);
            } else if (reply.isEmpty() || home.isEmpty()) {
                unfinished = true;
                then.run();
            } else {
                compare(home.get(), page.getArchive(), shard, batches, then);
            }
        });
    }

    private void compare(Home home, String archive, int shard, Set<ByteString> batches, Runnable then) {
        int folder = intakes.folderOf(shard);
        ShardFiles orders = home.orders(archive, folder);
        // The parts of a split shard share its folders, so one of them copies for all.
        boolean copies = home.places().hasSecondCopies() && shard == folder;
        StoreWorker.Work<Findings> listing = () -> {
            List<File> inOneStore = new ArrayList<>();
            Set<ByteString> present = list(orders, inOneStore);
            if (copies) {
                var _ = list(home.indexes(archive, folder), inOneStore);
            }
            return new Findings(
                    batches.stream()
                            .filter(file -> !present.contains(file))
                            .map(file -> new File(orders, file))
                            .toList(),
                    copies ? inOneStore : List.of());
        };
        worker.run(() -> home.within(listing), found -> {
            if (found.isEmpty()) {
                unfinished = true;
                then.run();
                return;
            }
            found.get().absent.forEach(onAbsence);
            single.addAll(found.get().single);
            singleSinceNanos = loop.nanoTime();
            copyNext(home, shard, 0, then);
        });
    }

    /** Returns the files that either store has, and adds those that the other lacks to the list. */
    private static Set<ByteString> list(ShardFiles files, List<File> inOneStore) throws IOException {
        Set<ByteString> inAny = new LinkedHashSet<>();
        List<Set<ByteString>> listings = new ArrayList<>();
        for (ShardFiles copy : files.copies()) {
            List<ByteString> names = copy.list();
            inAny.addAll(names);
            listings.add(new HashSet<>(names));
        }
        inAny.stream()
                .filter(name -> !listings.stream().allMatch(listing -> listing.contains(name)))
                .forEach(name -> inOneStore.add(new File(files, name)));
        return inAny;
    }

    private void copyNext(Home home, int shard, int copied, Runnable then) {
        if (single.isEmpty()) {
            copiedAt.put(shard, home.places());
            if (copied > 0) {
                LOG.info("Shard {} has given {} files of the archive a second copy", shard, copied);
            }
            then.run();
            return;
        }
        File file = single.removeFirst();
        worker.run(() -> copy(home, file), bytes -> {
            if (bytes.isEmpty() || !labels.usable().equals(Optional.of(home))) {
                unfinished = true;
                single.clear();
                then.run();
            } else {
                loop.schedule(
                        Duration.ofNanos(bytes.get() * REST_NANOS_A_BYTE),
                        () -> copyNext(home, shard, copied + Integer.signum(bytes.get()), then));
            }
        });
    }

    /** Returns the file's size, or 0 if it is damaged or gone. It may then be what a failed write has left, so only the scrubber names it. */
    private static int copy(Home home, File file) throws IOException {
        try {
            return home.mend(file.folder(), file.name()).bytes().length;
        } catch (NoSuchFileException | DamagedFileException | ShardFiles.CancelledException _) {
            return 0;
        }
    }
}
