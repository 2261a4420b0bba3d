package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Run;
import larkspur.intake.v1.ArchiveRequest;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Reattach;
import larkspur.intake.v1.Slice;

/**
 * Gives a recovered shard the orders in the files that its slices don't name, which were archived after its backup was taken. It
 * stores nothing, and starts over after any failure.
 */
final class LostOrderSearch {
    private static final int SENT_AT_ONCE = 128;

    private record File(String archive, ByteString name) {}

    private final Intakes intakes;
    private final StoreWorker worker;
    private final Home home;
    private final int shard;
    private final Lookup known;
    private final Consumer<Boolean> then;

    /** Calls back once, with whether the search has succeeded. */
    LostOrderSearch(Intakes intakes, StoreWorker worker, Home home, int shard, Lookup known, Consumer<Boolean> then) {

        this.intakes = intakes;
        this.worker = worker;
        this.home = home;
        this.shard = shard;
        this.known = known;
        this.then = then;
    }

    void start() {
        worker.run(
                this::unnamedFiles,
                files -> files.ifPresentOrElse(all -> readNext(all.iterator()), () -> then.accept(false)));
    }

    private List<File> unnamedFiles() throws IOException {
        // On both sides, since a folder that is unmounted would seem to have no files.
        home.require();
        Set<File> files = new LinkedHashSet<>();
        // A cluster whose backup is older than its archive's label has drawn a new id since.
        for (String archive : known.getEdition() == 0 ? Labels.idsIn(home.store()) : List.of(home.id())) {
            ShardFiles.orders(home.store(), archive, intakes.folderOf(shard))
                    .list()
                    .forEach(name -> files.add(new File(archive, name)));
        }
        home.require();
        ShardFiles indexes = ShardFiles.indexes(home.store(), home.id(), intakes.folderOf(shard));
        for (Slice slice : known.getSlicesList()) {
            for (Run index : Index.parseFrom(slice.getIndex()).getRunsList()) {
                try {
                    Walk.filesNamedBy(indexes, slice, index).forEach(name -> files.remove(new File(home.id(), name)));
                } catch (IOException _) {
                    // The files of a lost index are read too, and the shard ignores their orders. The scrubber reports
                    // the loss.
                }
            }
        }
        return List.copyOf(files);
    }

    private void readNext(Iterator<File> files) {
        if (!files.hasNext()) {
            send(Reattach.newBuilder().setLast(true), () -> then.accept(true));
            return;
        }
        File file = files.next();
        ShardFiles orders = ShardFiles.orders(home.store(), file.archive, intakes.folderOf(shard));
        worker.run(() -> ordersIn(orders, file.name), read -> {
            if (read.isEmpty()) {
                then.accept(false);
            } else if (read.get().isEmpty()) {
                // A write that failed its read-back leaves such a file, so it must not hold up the shard for good.
                worker.complain(orders.pathOf(file.name) + " is damaged, so recovery takes no orders from it");
                readNext(files);
            } else {
                sendAll(file, read.get().get().iterator(), () -> readNext(files));
            }
        });
    }

    private static Optional<List<Entry>> ordersIn(ShardFiles orders, ByteString file) throws IOException {
        try {
            return Optional.of(OrderFiles.readAll(orders, file).values().stream()
                    .flatMap(List::stream)
                    .toList());
        } catch (DamagedFileException _) {
            return Optional.empty();
        }
    }

    private void sendAll(File file, Iterator<Entry> orders, Runnable next) {
        Reattach.Builder some =
                Reattach.newBuilder().setOtherArchive(file.archive.equals(home.id()) ? "" : file.archive);
        while (orders.hasNext() && some.getCopiesCount() < SENT_AT_ONCE) {
            Entry order = orders.next();
            some.addCopies(Copy.newBuilder().setKey(order.getKey()).setRow(order.getRow()));
        }
        send(some, orders.hasNext() ? () -> sendAll(file, orders, next) : next);
    }

    private void send(Reattach.Builder found, Runnable next) {
        intakes.ask(
                shard,
                ArchiveRequest.newBuilder().setReattach(found.setTimeline(known.getTimeline())),
                reply -> reply.filter(answer -> answer.getChore().getDone())
                        .ifPresentOrElse(_ -> next.run(), () -> then.accept(false)));
    }
}
