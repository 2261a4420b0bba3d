package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Run;
import larkspur.events.OrderRef;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.Reattach;
import larkspur.intake.v1.Slice;
import larkspur.platform.ShardRange;
import larkspur.spi.Bytes;

/**
 * Reads the files of orders that a shard's slices don't name. Its calls block.
 *
 * @param known has all the shard's slices
 */
record UnnamedFiles(Home home, int folder, ShardRange range, Lookup known, Finder finder) {
    private static final int SENT_AT_ONCE = 128;
    private static final int MOST_SENT_BYTES = 256 << 10;

    /** @param isOwned whether the archive's folder names this cluster as its owner */
    record File(String archive, ByteString name, boolean isOwned) {}

    List<File> list(String lineage) throws IOException {
        Map<Map.Entry<String, ByteString>, File> files = new LinkedHashMap<>();
        // Each cluster that was restored from before the archive's label has drawn an id of its own.
        for (String archive : Labels.idsIn(home.store())) {
            boolean isOwned = Owners.isOwner(home.store(), archive, lineage);
            home.orders(archive, folder)
                    .list()
                    .forEach(name -> files.put(Map.entry(archive, name), new File(archive, name, isOwned)));
        }
        for (Slice slice : known.getSlicesList()) {
            for (Run index : Index.parseFrom(slice.getIndex()).getRunsList()) {
                try {
                    Walk.filesNamedBy(home.indexes(known.getArchive(), folder), slice, index)
                            .forEach(name -> files.remove(Map.entry(known.getArchive(), name)));
                } catch (IOException _) {
                    // The files of a lost index count as unnamed. The scrubber reports the loss.
                }
            }
        }
        return List.copyOf(files.values());
    }

    /** The shard's orders in a file. There are none if an operator has deleted it, as one that is damaged beyond repair. */
    List<Entry> ordersIn(File file) throws IOException {
        ShardFiles orders = home.orders(file.archive, folder);
        try {
            return OrderFiles.readAll(orders, file.name).values().stream()
                    .flatMap(List::stream)
                    .filter(order -> range.contains(new OrderRef(order.getKey()).bucket()))
                    .toList();
        } catch (NoSuchFileException e) {
            if (orders.list().contains(file.name)) {
                throw e;
            }
            return List.of();
        }
    }

    /**
     * As many of the orders as fit into one request, with what the slices have of each.
     *
     * @param onUnknown told when that can't be read, which must not keep the file's other orders from the shard
     */
    Reattach.Builder firstOf(File file, List<Entry> orders, Consumer<IOException> onUnknown) {
        Reattach.Builder some = Reattach.newBuilder()
                .setOtherArchive(List.of(home.id(), known.getArchive()).contains(file.archive) ? "" : file.archive)
                .setWasOwnArchive(file.isOwned);
        int bytes = 0;
        for (Entry order : orders.subList(0, Math.min(SENT_AT_ONCE, orders.size()))) {
            some.addCopies(Copy.newBuilder().setKey(order.getKey()).setRow(order.getRow()));
            if (new OrderRef(order.getKey()).stamp() <= known.getNewestStamp()) {
                try {
                    Copy indexed = indexed(order.getKey());
                    some.addIndexed(indexed);
                    bytes += indexed.getSerializedSize();
                } catch (IOException e) {
                    onUnknown.accept(e);
                    break;
                }
            }
            bytes += order.getSerializedSize();
            if (bytes > MOST_SENT_BYTES) {
                break;
            }
        }
        return some;
    }

    private Copy indexed(ByteString key) throws IOException {
        Lookup.Builder one = Lookup.newBuilder()
                .setArchive(known.getArchive())
                .setFrom(key)
                .setTo(Bytes.next(key))
                .setLimit(1);
        known.getSlicesList().stream()
                .filter(slice -> Bytes.compare(key, slice.getTo()) < 0)
                .findFirst()
                .ifPresent(one::addSlices);
        return finder.find(folder, one.build(), () -> false).copies().stream()
                .findFirst()
                .orElse(Copy.newBuilder().setKey(key).build());
    }
}
