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
import larkspur.intake.orders.PageRoom;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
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
     * @param writers is given two tasks at a time at most
     */
    public record Setup(Vault vault, Duration age, Sizes sizes, Executor writers, Executor readers) {}

    /**
     * Counts are since the node started.
     *
     * @param usable whether the node finds the cluster's label in its vault, and another node has too
     */
    public record Status(boolean usable, long archived, long failedWrites, long failedReads) {}

    private final Loop loop;
    private final MemoryBudget budget;
    private final ReadRate rate;
    private final Errands reads;
    private final @Nullable Reader reader;
    private final Supplier<Status> status;

    /** Sets to work. Without a setup it does nothing, but to say that any archived order is unavailable. */
    public Archive(Loop loop, RandomGenerator random, MemoryBudget budget, Intakes intakes, Optional<Setup> given) {
        this.budget = budget;
        this.rate = new ReadRate(loop);
        this.loop = loop;
        reads = new Errands(loop, given.map(Setup::readers).orElse(loop::execute), "Archived orders can't be read");
        if (given.isEmpty()) {
            reader = null;
            status = () -> new Status(false, 0, 0, reads.failures());
            return;
        }
        Setup setup = given.get();
        Errands writes = new Errands(loop, setup.writers(), "Orders stay on the nodes, since archiving fails");
        Labels labels = new Labels(loop, random, intakes, setup.vault(), writes);
        Archivist archivist = new Archivist(loop, random, intakes, setup, labels, writes);
        reader = new Reader(loop, new Finder(setup.vault()), reads);
        Restorer restorer = new Restorer(loop, intakes, reader);
        loop.execute(() -> restorer.visitFrom(0));
        status = () ->
                new Status(labels.usable().isPresent(), archivist.archived(), writes.failures(), reads.failures());
    }

    /** Blocks, and returns the ids of the archives that any clusters have begun in the vault. */
    public static List<String> idsIn(Vault vault) throws IOException {
        return Labels.idsIn(vault);
    }

    public Status status() {
        return status.get();
    }

    /**
     * Passes on a reply that has a look-up, with what it needs from the archive.
     *
     * @param waitUntilNanos until when a read may wait for a change
     */
    public void complete(int shard, Request request, long waitUntilNanos, Reply reply, Consumer<Reply> then) {
        if (reader == null) {
            reads.complain("the cluster has an archive, and this node was started without --archive");
            then.accept(UNAVAILABLE);
        } else {
            recall(reader, shard, request, waitUntilNanos, reply, then);
        }
    }

    private void recall(
            Reader from, int shard, Request request, long waitUntilNanos, Reply reply, Consumer<Reply> then) {
        String customer = Recalled.customerOf(request);
        // What the archive will return is unknown, so the most that it can is set aside.
        int mostBytes =
                reply.getSerializedSize() + (request.hasList() ? PageRoom.MOST_PAGE_BYTES : PageRoom.MOST_ORDER_BYTES);
        if (!rate.allows(customer) || !budget.tryHoldForLong(customer, mostBytes)) {
            then.accept(UNAVAILABLE);
            return;
        }
        from.find(shard, reply.getLookup(), found -> {
            budget.release(customer, mostBytes);
            Reply whole = found.filter(copies -> rate.charge(
                            customer,
                            copies.stream().mapToInt(Copy::getSerializedSize).sum()))
                    .map(copies -> Recalled.complete(request, reply, copies))
                    .orElse(UNAVAILABLE);
            if (whole.hasOrder()
                    && whole.getOrder().getVersion() <= request.getRead().getAfterVersion()) {
                answerLate(customer, whole, waitUntilNanos, then);
            } else {
                then.accept(whole);
            }
        });
    }

    /** An archived order won't change, but a client that was told so at once would ask again at once, for ever. */
    private void answerLate(String customer, Reply whole, long atNanos, Consumer<Reply> then) {
        int bytes = whole.getSerializedSize();
        if (!budget.tryHoldForLong(customer, bytes)) {
            then.accept(UNAVAILABLE);
            return;
        }
        loop.schedule(Duration.ofNanos(Math.max(0, atNanos - loop.nanoTime())), () -> {
            budget.release(customer, bytes);
            then.accept(whole);
        });
    }
}
