package larkspur.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.archive.v1.Run;
import larkspur.events.OrderRef;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.ArchiveResult;
import larkspur.intake.v1.Copies;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Gather;
import larkspur.intake.v1.Gathered;
import larkspur.intake.v1.Shelve;
import larkspur.intake.v1.Slice;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.spi.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps the shards that this node leads, one batch at a time: gather, begin the upload, have it cleared, write and read back both copies, have a peer find it, shelve, release. It is an ordinary
 * client of intake, which keeps its place, so it may stop or lose the lead between any two steps. Before the shelving that
 * leaves files which nothing names, and after it orders that are in both places, and are archived again.
 */
final class Archivist {
    /** While a disk is filling, an order stays only until its shopper has seen it finish. */
    private static final Duration AGE_WHEN_PRESSED = Duration.ofSeconds(10);

    /** A sweep reads every row that is not sealed, so this is about how often such an order is read before it goes. */
    private static final int SWEEPS_IN_AN_AGE = 3;

    /** Each sweep adds a file to every slice. At the normal load, a final run of sealed files holds a little less than this. */
    private static final Duration LONGEST_BETWEEN_SWEEPS = Duration.ofDays(1);

    /** A recovered shard withholds its lost orders until their search is found to be due. */
    private static final Duration IDLE_POLL = Duration.ofMillis(200);

    private static final Duration LATE_AFTER = Duration.ofMinutes(10);

    /** A sweep waits for a sale for its period and this much more. That is too short to make it {@link #overdue}. */
    private static final Duration GRACE_FOR_A_SALE = LATE_AFTER.dividedBy(2);

    private static final Duration REST = Duration.ofSeconds(1);
    private static final Duration BREATH = Duration.ofMillis(2);

    /** Between two steps while the node has no CPU to spare. It then archives about 200 orders a second. */
    private static final Duration BREATH_UNDER_LOAD = Duration.ofMillis(500);

    private static final int RELEASED_AT_ONCE = 128;

    private record Written(Shelve.Builder shelve, ByteString index) {}

    private final Loop loop;
    private final RandomGenerator random;
    private final Intakes intakes;
    private final Supplier<ArchiveSettings> settings;
    private final Sizes sizes;
    private final Labels labels;
    private final Shelver shelver;
    private final MoveCheck moves;
    private final StoreWorker archiveWorker;
    private final SaleWatch sale;
    private final Map<Integer, Sweep> sweeps = new HashMap<>();

    /** By led shard, when a sweep last ended with all its batches shelved, or when this node was first seen to lead it. */
    private final Map<Integer, Long> sweptNanos = new HashMap<>();

    private int lastShard;
    private long archived;

    Archivist(
            Loop loop,
            RandomGenerator random,
            Intakes intakes,
            Supplier<ArchiveSettings> settings,
            Sizes sizes,
            Labels labels,
            PeerReadCheck witnesses,
            StoreWorker archiveWorker,
            SaleWatch sale) {
        this.loop = loop;
        this.random = random;
        this.intakes = intakes;
        this.settings = settings;
        this.sizes = sizes;
        this.labels = labels;
        this.shelver = new Shelver(intakes, labels, witnesses, archiveWorker);
        this.moves = new MoveCheck(
                loop,
                intakes,
                archiveWorker,
                new IndexRepair(random, intakes, shelver, archiveWorker, sizes),
                this::searchAgain);
        this.archiveWorker = archiveWorker;
        this.sale = sale;
        loop.execute(this::takeTurn);
    }

    long archived() {
        return archived;
    }

    /** For how long a led shard has gone without a whole sweep, if that is longer than orders stay, and otherwise zero. Call it often. */
    Duration overdue() {
        long now = loop.nanoTime();
        for (int shard = 0; shard < intakes.shards(); shard++) {
            if (intakes.leads(shard) && mayArchive()) {
                sweptNanos.putIfAbsent(shard, now);
            } else {
                sweptNanos.remove(shard);
            }
        }
        Duration longest = Duration.ofNanos(sweptNanos.values().stream()
                .mapToLong(swept -> now - swept)
                .max()
                .orElse(0));
        return longest.compareTo(settings.get().age().plus(LATE_AFTER)) > 0 ? longest : Duration.ZERO;
    }

    /** An order that leaves the nodes must have two copies. */
    boolean mayArchive() {
        return labels.places().hasSecondCopies() || settings.get().keepsCopies();
    }

    Optional<String> lackingFiles() {
        return moves.trouble();
    }

    private void searchAgain(int shard) {
        sweeps.computeIfAbsent(shard, Sweep::new).search = null;
    }

    /** A sweep slows down on a busy loop, unless a disk is filling or the next sweep is due already. So a node that is always busy keeps up too. */
    private boolean givesWay(Sweep sweep) {
        return loop.load().headroom(LoadMonitor.Priority.UPKEEP) < 1
                && !intakes.isPressed(sweep.shard)
                && loop.nanoTime() - sweep.beganNanos < sweep.periodNanos();
    }

    private void afterBreath(Sweep sweep, Runnable step) {
        loop.schedule(givesWay(sweep) ? BREATH_UNDER_LOAD : BREATH, step);
    }

    private void takeTurn() {
        Optional<Home> archive = labels.usable();
        for (int tried = 0; archive.isPresent() && tried < intakes.shards(); tried++) {
            lastShard = (lastShard + 1) % intakes.shards();
            if (intakes.leads(lastShard)) {
                Sweep sweep = sweeps.computeIfAbsent(lastShard, Sweep::new);
                Runnable batchIfDue = () -> {
                    if (!sweep.advance()) {
                        takeTurn();
                    }
                };
                if (moves.advance(archive.get(), lastShard, batchIfDue) || sweep.advance()) {
                    return;
                }
            } else if (sweeps.containsKey(lastShard)) {
                sweeps.get(lastShard).leave();
            }
        }
        loop.schedule(IDLE_POLL, this::takeTurn);
    }

    /** How far this node has got through a shard's keys. */
    private final class Sweep {
        final int shard;
        ByteString next = ByteString.EMPTY;
        long beganNanos;

        /** The time from this sweep's beginning to the next's, which is under a period if a run of sealed files falls due sooner. */
        long untilNextNanos = Long.MAX_VALUE;

        @Nullable
        LostOrderSearch search;

        boolean complete;

        /** Whether this node has asked the shard where its last sweep stopped, since it came to lead it. */
        boolean resumed;

        Sweep(int shard) {
            this.shard = shard;
        }

        /** Goes on with the search for lost orders or begins a batch, or returns false if neither is due. */
        boolean advance() {
            Home home = labels.usable().orElse(null);
            if (home == null) {
                return false;
            }
            if (search == null || !search.isFor(home)) {
                search = new LostOrderSearch(loop, intakes, archiveWorker, home, shard);
            }
            if (search.advance(() -> loop.schedule(BREATH, Archivist.this::takeTurn))) {
                return true;
            }
            boolean due = isDue() && mayArchive() && !waitsForSale();
            if (due) {
                new Batch(home, this).gather();
            }
            return due;
        }

        /** A batch that has begun is finished, so that its copies don't lie in the heap, and hold up no search for lost orders. */
        boolean waitsForSale() {
            return !intakes.isPressed(shard) && sale.isOnForLessThan(GRACE_FOR_A_SALE.plusNanos(periodNanos()));
        }

        boolean isDue() {
            return !next.isEmpty()
                    || !complete
                    || loop.nanoTime() - beganNanos >= Math.min(periodNanos(), untilNextNanos);
        }

        long periodNanos() {
            return Math.clamp(age().toNanos() / SWEEPS_IN_AN_AGE, REST.toNanos(), LONGEST_BETWEEN_SWEEPS.toNanos());
        }

        /** The next leader takes it further. */
        void leave() {
            next = ByteString.EMPTY;
            complete = false;
            resumed = false;
        }

        Duration age() {
            return intakes.isPressed(shard)
                            && AGE_WHEN_PRESSED.compareTo(settings.get().age()) < 0
                    ? AGE_WHEN_PRESSED
                    : settings.get().age();
        }
    }

    private final class Batch {
        private final Home home;
        private final Sweep sweep;
        private final List<Copy> copies = new ArrayList<>();
        private int bytes;

        /** Its edition is from before any copy was read, so if it still stands, no newer copy has been shelved. */
        private Gathered first = Gathered.getDefaultInstance();

        Batch(Home home, Sweep sweep) {
            this.home = home;
            this.sweep = sweep;
            if (sweep.next.isEmpty()) {
                sweep.beganNanos = loop.nanoTime();
                sweep.untilNextNanos = Long.MAX_VALUE;
                sweep.complete = true;
            }
        }

        void gather() {
            Gather.Builder gather = Gather.newBuilder()
                    .setFrom(sweep.next)
                    .setAgeMillis(sweep.age().toMillis());
            if (!intakes.isPressed(sweep.shard)) {
                gather.setPeriodMillis(NANOSECONDS.toMillis(sweep.periodNanos()));
            }
            if (!sweep.resumed) {
                gather.setResumeWithinMillis(NANOSECONDS.toMillis(sweep.periodNanos()));
            }
            ask(ArchiveRequest.newBuilder().setGather(gather), result -> {
                if (result.hasUnsearched()) {
                    sweep.complete = false;
                    loop.schedule(IDLE_POLL, Archivist.this::takeTurn);
                    return;
                }
                Gathered gathered = result.getGathered();
                sweep.resumed = true;
                sweep.beganNanos -= MILLISECONDS.toNanos(gathered.getSweptAgoMillis());
                if (gathered.hasNextSweepInMillis() && sweep.untilNextNanos == Long.MAX_VALUE) {
                    sweep.untilNextNanos =
                            loop.nanoTime() - sweep.beganNanos + MILLISECONDS.toNanos(gathered.getNextSweepInMillis());
                }
                if (!first.hasSlice()) {
                    first = gathered;
                }
                copies.addAll(gathered.getCopiesList());
                bytes += gathered.getSerializedSize();
                sweep.next = gathered.getNext();
                if (!sweep.next.isEmpty()
                        && Bytes.compare(sweep.next, first.getSlice().getTo()) < 0
                        && bytes < sizes.batchBytes()) {
                    afterBreath(sweep, this::gather);
                } else if (copies.isEmpty()) {
                    noteProgress();
                    afterBreath(sweep, Archivist.this::takeTurn);
                } else {
                    begin();
                }
            });
        }

        /**
         * This node may stand still at any moment, and for longer than a sweep for erased data takes. A sweep that begins before the shard's
         * answer has the shard refuse. One that begins after it finds the upload, and cancels it, or finds the file.
         */
        private void begin() {
            Packer packer = new Packer(
                    home.orders(first.getArchive(), intakes.folderOf(sweep.shard)),
                    home.indexes(first.getArchive(), intakes.folderOf(sweep.shard)),
                    sizes,
                    Bytes.of(random.nextLong(), random.nextLong()));
            Predicate<Run> lost = moves.lostIndexes(home, sweep.shard);
            archiveWorker.run(
                    () -> {
                        home.require();
                        return packer.begin(first.getSlice(), copies, lost);
                    },
                    begun -> begun.ifPresentOrElse(upload -> askToWrite(packer, upload), this::giveUp));
        }

        private void askToWrite(Packer packer, Packer.Begun begun) {
            intakes.ask(sweep.shard, ArchiveRequest.newBuilder().setMayWrite(first.getErasures()), reply -> {
                if (reply.filter(answer -> answer.getChore().getDone()).isPresent()) {
                    write(packer, begun);
                } else {
                    archiveWorker.attempt(begun.file()::cancel, _ -> giveUp());
                }
            });
        }

        private void write(Packer packer, Packer.Begun begun) {
            archiveWorker.run(
                    () -> {
                        List<Slice> slices;
                        try {
                            slices = home.within(() -> packer.finish(begun));
                        } catch (ShardFiles.CancelledException _) {
                            return Optional.<Written>empty();
                        }
                        Shelve.Builder shelve = Shelve.newBuilder()
                                .setArchive(home.idFor(first.getArchive()))
                                .setEdition(first.getEdition())
                                .addAllSlices(slices)
                                .setSummary(Summaries.of(
                                        begun.file().name(),
                                        begun.file().name(),
                                        copies.getFirst().getKey(),
                                        copies.getLast().getKey()))
                                .setNewestStamp(copies.stream()
                                        .mapToLong(copy -> new OrderRef(copy.getKey()).stamp())
                                        .max()
                                        .orElseThrow());
                        ByteString index = Packer.newestIndex(slices.getFirst());
                        if (first.getNoted()) {
                            shelve.setOrigin(Packer.originOf(index, begun));
                        }
                        return Optional.of(new Written(shelve, index));
                    },
                    written -> written.flatMap(files -> files).ifPresentOrElse(this::shelve, this::giveUp));
        }

        private void shelve(Written written) {
            shelver.shelve(home, sweep.shard, written.shelve, written.index, () -> release(0), this::giveUp);
        }

        private void release(int from) {
            if (from == copies.size()) {
                noteProgress();
                takeTurn();
                return;
            }
            int to = Math.min(from + RELEASED_AT_ONCE, copies.size());
            Copies.Builder shelved = Copies.newBuilder()
                    .setEdition(first.getEdition() + 1)
                    .setUsualAgeMillis(settings.get().age().toMillis());
            copies.subList(from, to)
                    .forEach(copy -> shelved.addCopies(copy.toBuilder().clearRow()));
            if (to == copies.size()) {
                shelved.setNext(sweep.next);
            }
            ask(ArchiveRequest.newBuilder().setRelease(shelved), _ -> {
                archived += to - from;
                if (to < copies.size() && givesWay(sweep)) {
                    loop.schedule(BREATH_UNDER_LOAD, () -> release(to));
                } else {
                    release(to);
                }
            });
        }

        private void noteProgress() {
            if (sweep.next.isEmpty() && sweep.complete) {
                sweptNanos.replace(sweep.shard, loop.nanoTime());
            }
        }

        private void ask(ArchiveRequest.Builder archiveRequest, Consumer<ArchiveResult> then) {
            intakes.ask(
                    sweep.shard,
                    archiveRequest,
                    reply -> reply.ifPresentOrElse(answer -> then.accept(answer.getChore()), this::giveUp));
        }

        /** The sweep goes on, so that one damaged slice holds up no other, and is then repeated. */
        private void giveUp() {
            sweep.complete = false;
            loop.schedule(REST, Archivist.this::takeTurn);
        }
    }
}
