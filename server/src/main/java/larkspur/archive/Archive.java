package larkspur.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import larkspur.intake.archive.Recalled;
import larkspur.intake.orders.OrderSearches;
import larkspur.intake.orders.PageRoom;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
import larkspur.platform.Network;
import larkspur.platform.ReadRate;
import org.jspecify.annotations.Nullable;

/** One node's part in the archive. Use it on the loop. */
public final class Archive {
    private static final Reply UNAVAILABLE =
            Reply.newBuilder().setRefusal(Refusal.ARCHIVE_UNAVAILABLE).build();

    /**
     * Where orders go, and when.
     *
     * @param age since its acceptance, after which a finished order goes
     * @param writers is given three tasks at a time at most
     */
    public record Setup(ObjectStore vault, Duration age, Sizes sizes, Executor writers, Executor readers) {}

    /**
     * Counts are since the node started.
     *
     * @param usable whether the node finds the cluster's label in its vault, and another node has too
     */
    public record Status(boolean usable, long archived, long failedWrites, long failedReads) {}

    private final MemoryBudget budget;
    private final ReadRate rate;
    private final StoreWorker reads;
    private final @Nullable Reader reader;
    private final Supplier<Status> status;

    /** Sets to work. Without a setup it does nothing, but to say that any archived order is unavailable. */
    public Archive(
            Loop loop,
            Network network,
            RandomGenerator random,
            MemoryBudget budget,
            Intakes intakes,
            Optional<Setup> given) {
        this.budget = budget;
        this.rate = new ReadRate(loop);
        reads = new StoreWorker(loop, given.map(Setup::readers).orElse(loop::execute), "Archived orders can't be read");
        if (given.isEmpty()) {
            network.listen(Network.Topic.ARCHIVE, (_, _) -> {});
            reader = null;
            status = () -> new Status(false, 0, 0, reads.failures());
            return;
        }
        Setup setup = given.get();
        StoreWorker writes = new StoreWorker(loop, setup.writers(), "Orders stay on the nodes, since archiving fails");
        if (setup.vault() instanceof FolderObjectStore folder) {
            makePrivate(loop, folder, writes);
        }
        Labels labels = new Labels(loop, random, intakes, setup.vault(), writes);
        StoreWorker sightings =
                new StoreWorker(loop, setup.readers(), "This node can't find what another has just archived");
        PeerReadCheck witnesses = new PeerReadCheck(loop, network, intakes, setup.vault(), labels, sightings);
        Archivist archivist = new Archivist(loop, random, intakes, setup, labels, witnesses, writes);
        reader = new Reader(loop, new Finder(setup.vault()), reads);
        ArchiveRecall restorer = new ArchiveRecall(loop, intakes, reader);
        loop.execute(() -> restorer.visitFrom(0));
        StoreWorker checks = new StoreWorker(
                loop, setup.readers(), "A file of the archive fails its check, so its orders may not be read");
        Scrubber scrubber = new Scrubber(loop, random, intakes, setup.vault(), labels, checks);
        loop.execute(scrubber::rest);
        status = () -> new Status(
                labels.usable().isPresent(),
                archivist.archived(),
                writes.failures(),
                reads.failures() + checks.failures());
    }

    /** Blocks, and returns the ids of the archives that any clusters have begun in the vault. */
    public static List<String> idsIn(ObjectStore vault) throws IOException {
        return Labels.idsIn(vault);
    }

    public Status status() {
        return status.get();
    }

    /** Passes on a reply that has a look-up, with what it needs from the archive. */
    public void complete(int shard, Request request, Reply reply, Consumer<Reply> then) {
        Optional<Reply> withoutIt = Recalled.beginning(request, reply, List.of());
        if (reader == null) {
            reads.complain("the cluster has an archive, and this node was started without --archive");
            then.accept(withoutIt.orElse(UNAVAILABLE));
            return;
        }
        String customer = Recalled.customerOf(request);
        // What the archive will return is unknown, so the most that it can is set aside.
        int mostBytes =
                reply.getSerializedSize() + (reply.hasOrders() ? PageRoom.MOST_PAGE_BYTES : PageRoom.MOST_ORDER_BYTES);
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
                        .map(step -> OrderSearches.complete(request.getSearch(), reply, step.copies(), step.end()))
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
            then.accept(
                    found.whole()
                            ? Recalled.complete(request, reply, copies)
                            : Recalled.beginning(request, reply, copies).orElse(UNAVAILABLE));
        });
    }

    private boolean charge(String customer, List<Copy> copies) {
        return rate.charge(
                customer, copies.stream().mapToInt(Copy::getSerializedSize).sum());
    }

    /** On a writer's thread, since a folder that hangs must not keep the node from starting. */
    private static void makePrivate(Loop loop, FolderObjectStore folder, StoreWorker writes) {
        writes.run(
                () -> {
                    folder.makePrivate();
                    return true;
                },
                done -> {
                    if (done.isEmpty()) {
                        loop.schedule(Duration.ofMinutes(1), () -> makePrivate(loop, folder, writes));
                    }
                });
    }
}
