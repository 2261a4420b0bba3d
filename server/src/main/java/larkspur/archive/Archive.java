package larkspur.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import larkspur.intake.archive.Recalled;
import larkspur.intake.storefront.OrderSearches;
import larkspur.intake.storefront.PageRoom;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Label;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
import larkspur.platform.Network;
import larkspur.platform.PeriodicJobs;
import larkspur.platform.ReadRate;
import org.jspecify.annotations.Nullable;

/** One node's part in the archive. Use it on the loop. */
public final class Archive {
    private static final Reply UNAVAILABLE =
            Reply.newBuilder().setRefusal(Refusal.ARCHIVE_UNAVAILABLE).build();

    private static final int READERS = 32;
    private static final String ARCHIVING_FAILS = "Orders stay on the nodes, since archiving fails";

    /**
     * How a node reaches stores.
     *
     * @param writers is given four tasks at a time at most
     */
    public record Setup(
            Function<StoreAddress, ObjectStore> open, Sizes sizes, StoreThreads writers, StoreThreads readers) {
        /** It starts no thread until there is an archive. */
        public static Setup real(Function<StoreAddress, ObjectStore> open) {
            return new Setup(open, Sizes.PRODUCTION, threads("archive-write-", 2), threads("archive-read-", READERS));
        }

        private static StoreThreads threads(String name, int count) {
            return StoreThreads.pool(name, count, Runnable::run);
        }
    }

    /**
     * Counts are since the node started.
     *
     * @param usable whether the node finds the cluster's label in its object store, and another node has too
     */
    public record Status(boolean usable, long archived, long failedWrites, long failedReads) {}

    /**
     * What is behind, though nothing may have failed.
     *
     * @param held whether orders stay on the nodes because they would have only one copy in the archive
     * @param singleCopies at least so many files have yet to get their second copy
     * @param uncopiedFiles so many files could not be given two readable copies
     * @param unsureOfCopies whether some files have yet to be compared with their second copies
     * @param overdue zero, unless a shard has gone without a whole sweep for far too long
     */
    public record Delays(boolean held, int singleCopies, int uncopiedFiles, boolean unsureOfCopies, Duration overdue) {}

    private final MemoryBudget budget;
    private final ReadRate rate;
    private final List<StoreWorker> workers = new ArrayList<>();
    private final StoreWorker reads;
    private final StoreWorker writes;
    private final Loop loop;
    private final PeriodicJobs jobs;
    private final Network network;
    private final RandomGenerator random;
    private final Intakes intakes;
    private final Setup setup;
    private final Supplier<Duration> eraseWithin;
    private final MovableStore objectStore;
    private ArchiveSettings settings = ArchiveSettings.NONE;

    /** Null until the settings first name a store. */
    private @Nullable Reader reader;

    private Supplier<Delays> delays = () -> new Delays(false, 0, 0, false, Duration.ZERO);
    private Supplier<Status> status;
    private Supplier<Optional<String>> trouble;

    /** Until the settings name a store it does nothing, but to say that any archived order is unavailable. */
    public Archive(
            Loop loop,
            PeriodicJobs jobs,
            Network network,
            RandomGenerator random,
            MemoryBudget budget,
            Intakes intakes,
            Setup setup,
            Function<StoreAddress, SecondCopies> openSecond,
            Supplier<Duration> eraseWithin) {
        this.loop = loop;
        this.jobs = jobs;
        this.network = network;
        this.random = random;
        this.intakes = intakes;
        this.setup = setup;
        this.eraseWithin = eraseWithin;
        this.objectStore = new MovableStore(setup.open(), openSecond);
        this.budget = budget;
        this.rate = new ReadRate(loop);
        this.reads = newWorker(setup.readers(), "Archived orders can't be read");
        this.writes = newWorker(setup.writers(), ARCHIVING_FAILS);
        this.trouble = reads::recentTrouble;
        this.status = () -> new Status(false, 0, 0, reads.failures());
        network.listen(Network.Topic.ARCHIVE, (_, _) -> {});
    }

    /**
     * Takes the cluster's settings, which may be unchanged.
     *
     * @param backup the store for second copies, or {@link StoreAddress#NONE}
     */
    public void follow(ArchiveSettings next, StoreAddress backup) {
        if (next.store().lacksKeys() && !settings.isOn()) {
            return;
        }
        boolean moved = !next.store().equals(settings.store());

        settings = next;
        objectStore.moveTo(new MovableStore.Places(next.store(), backup));
        if (moved && next.isOn()) {
            leaveStores();
            makePrivate(next.store());
            if (reader == null) {
                start();
            }
        }
    }

    /** Stops waiting for the work that is under way, since a store has been left or mounted anew, and its calls may never return. */
    public void leaveStores() {
        if (reader != null) {
            workers.forEach(StoreWorker::leaveStore);
        }
    }

    /** Calls back with why the cluster can't go over to this store, or to none, if it can't. */
    public void probe(StoreAddress address, Consumer<Optional<String>> then) {
        long nonce = random.nextLong();
        Consumer<Optional<String>> once = StoreProbe.timed(loop, then);
        Labels.read(
                intakes,
                true,
                known -> known.ifPresentOrElse(
                        label -> setup.readers().fresh().execute(() -> {
                            Optional<String> objection = objectionTo(address, label, nonce);
                            loop.execute(() -> once.accept(objection));
                        }),
                        () -> once.accept(Optional.of("shard 0, which knows the cluster's archive, does not answer"))));
    }

    private Optional<String> objectionTo(StoreAddress address, Label label, long nonce) {
        if (address.equals(StoreAddress.NONE)) {
            return Optional.of(
                            "the archive may hold the only copy of some orders. To send no more there, raise archive_after")
                    .filter(_ -> label.getSettled());
        }
        try {
            StoreProbe.requireOutsideDataFolders(address);
            ObjectStore store = setup.open().apply(address);
            List<String> ids = idsIn(store);
            if (label.getSettled() && !ids.contains(label.getId())) {
                return Optional.of(
                        "%s lacks the cluster's archive, %s. Copy that there first".formatted(address, label.getId()));
            }
            StoreProbe.check(store, nonce);
            return Optional.empty();
        } catch (IOException | RuntimeException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private StoreWorker newWorker(StoreThreads threads, String consequence) {
        workers.add(new StoreWorker(loop, threads, consequence));
        return workers.getLast();
    }

    private void start() {
        StoreWorker departures =
                new StoreWorker(loop, setup.readers(), "The archive's old place gets no note of the move");
        // On threads of its own, since it must not seem to hang behind a long piece of work.
        StoreWorker looks = newWorker(setup.readers().fresh(), ARCHIVING_FAILS);
        looks.expectPromptAnswers(
                () -> Optional.of(objectStore.places().archive()),
                new RemountWatch(loop, setup.readers(), setup.open(), this::leaveStores));
        Labels labels = new Labels(loop, random, intakes, objectStore, looks, departures);
        StoreWorker sightings = newWorker(setup.readers(), "This node can't find what another has just archived");
        PeerReadCheck witnesses = new PeerReadCheck(loop, network, intakes, labels, sightings);
        SaleWatch sale = new SaleWatch(loop, setup.sizes().saleOrdersASecond());
        Archivist archivist =
                new Archivist(loop, random, intakes, () -> settings, setup.sizes(), labels, witnesses, writes, sale);
        StoreWorker checks =
                newWorker(setup.readers(), "A file of the archive fails its check, so its orders may not be read");
        Scrubber scrubber = new Scrubber(
                loop, jobs, random, intakes, labels, checks, setup.sizes().betweenChecks());
        loop.execute(scrubber::rest);
        RollCall rollCall = new RollCall(loop, intakes, labels, checks, scrubber::suspect);
        loop.execute(rollCall::rest);
        Finder finder = new Finder(objectStore::current, file -> loop.execute(() -> scrubber.suspect(file)));
        reader = new Reader(loop, intakes::folderOf, finder, reads);
        ArchiveRecall restorer = new ArchiveRecall(loop, jobs, intakes, reader, sale);
        loop.execute(() -> restorer.visitFrom(0));
        StoreWorker erasures = newWorker(setup.writers(), "Erased data stays in the archive");
        loop.execute(new ErasureSweeper(loop, random, intakes, labels, erasures, eraseWithin)::rest);
        trouble = () -> Stream.of(looks, writes, reads, checks, erasures)
                .flatMap(worker -> worker.recentTrouble().stream())
                .findFirst()
                .map(cause -> labels.usable()
                        .map(home -> home.withAdvice(cause, archivist.lackingFiles()))
                        .orElse(cause))
                .or(archivist::lackingFiles);
        delays = () -> new Delays(
                !archivist.mayArchive() && settings.isOn(),
                rollCall.singleCopies(),
                rollCall.uncopiedFiles(),
                rollCall.isUnsureOfCopies(),
                archivist.overdue());
        status = () -> new Status(
                labels.usable().isPresent(),
                archivist.archived(),
                looks.failures() + writes.failures() + erasures.failures(),
                reads.failures() + checks.failures());
    }

    /** Blocks, and returns the ids of the archives that any clusters have begun in the object store. */
    public static List<String> idsIn(ObjectStore objectStore) throws IOException {
        return Labels.idsIn(objectStore);
    }

    public Status status() {
        return status.get();
    }

    public Delays delays() {
        return delays.get();
    }

    /** What has failed in the last minute, or "". */
    public String trouble() {
        return trouble.get().orElse("");
    }

    /** Passes on a reply that has a look-up, with what it needs from the archive. */
    public void complete(int shard, Request request, Reply reply, Consumer<Reply> then) {
        if (reply.getLookup().getSlicesCount() == 0 && (request.hasList() || reply.hasKeySearch())) {
            // It takes no room in the budget, which other look-ups fill while the archive hangs.
            then.accept(guarded(() -> Recalled.complete(request, reply, List.of())));
            return;
        }
        Optional<Reply> withoutIt = attempt(() -> Recalled.beginning(request, reply, List.of()));
        if (reader == null) {
            reads.complain("the cluster has an archive, and its settings name none with --archive");
            then.accept(withoutIt.orElse(UNAVAILABLE));
            return;
        }
        String customer = Recalled.customerOf(request);
        // What the archive will return is unknown, so the most that it can is set aside.
        int mostBytes = reply.getSerializedSize()
                + (reply.hasOrders() || reply.hasErasing() || reply.hasKeySearch()
                        ? PageRoom.MOST_PAGE_BYTES
                        : PageRoom.MOST_ORDER_BYTES);
        if (!rate.allows(customer)) {
            then.accept(UNAVAILABLE);
            return;
        }
        if (!budget.tryHoldForLong(customer, mostBytes)) {
            // Look-ups fill the budget while the archive hangs.
            then.accept(withoutIt.orElse(UNAVAILABLE));
            return;
        }
        if (request.hasSearch()) {
            reader.search(shard, request.getSearch(), reply.getLookup(), found -> {
                budget.release(customer, mostBytes);
                then.accept(found.filter(step -> charge(customer, step.copies()))
                        .map(step -> guarded(
                                () -> OrderSearches.complete(request.getSearch(), reply, step.copies(), step.end())))
                        .orElse(UNAVAILABLE));
            });
            return;
        }
        reader.find(shard, reply.getLookup(), withoutIt.isEmpty(), found -> {
            budget.release(customer, mostBytes);
            List<Copy> copies = found.copies();
            if (!charge(customer, copies)) {
                then.accept(UNAVAILABLE);
                return;
            }
            then.accept(guarded(() -> found.whole()
                    ? Recalled.complete(request, reply, copies)
                    : Recalled.beginning(request, reply, copies).orElse(UNAVAILABLE)));
        });
    }

    private Reply guarded(Supplier<Reply> making) {
        return attempt(() -> Optional.of(making.get())).orElse(UNAVAILABLE);
    }

    /** Making a reply changes no state, so an order that it can't be made from costs only this request. */
    private Optional<Reply> attempt(Supplier<Optional<Reply>> making) {
        try {
            return making.get();
        } catch (RuntimeException bug) {
            reads.complain("a reply could not be made from its orders, with a "
                    + bug.getClass().getSimpleName() + " at "
                    + Arrays.stream(bug.getStackTrace()).limit(3).toList());
            return Optional.empty();
        }
    }

    private boolean charge(String customer, List<Copy> copies) {
        return rate.charge(
                customer, copies.stream().mapToInt(Copy::getSerializedSize).sum());
    }

    /** On a writer's thread, since a folder that hangs must not keep the node from starting. */
    private void makePrivate(StoreAddress address) {
        if (!address.equals(settings.store())) {
            return;
        }
        writes.attempt(
                () -> {
                    if (objectStore.current().copies().getFirst() instanceof FolderObjectStore folder) {
                        folder.makePrivate();
                    }
                },
                done -> {
                    if (!done) {
                        loop.schedule(Duration.ofMinutes(1), () -> makePrivate(address));
                    }
                });
    }
}
