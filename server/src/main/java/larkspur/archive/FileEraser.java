package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import larkspur.archive.v1.Block;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Move;
import larkspur.events.OrderRef;
import larkspur.intake.orders.PersonalData;
import larkspur.intake.v1.Erasure;

/**
 * Replaces a file of orders with one that lacks some customers' personal data. It deletes only a file that it has read itself, and
 * only after reading back a replacement with all the same orders. So a copy is left however many do this at once, and wherever they stop.
 */
final class FileEraser {
    /** @param damaged the paths that could not be looked into */
    record Outcome(long bytesRead, List<String> damaged) {}

    private final ShardFiles orders;
    private final StoreWorker.Task requireHome;
    private final Map<String, Long> newestStamps;

    /** @param requireHome throws unless the store is the cluster's archive, which may be unmounted at any moment */
    FileEraser(ShardFiles orders, List<Erasure> erasures, StoreWorker.Task requireHome) {
        this.orders = orders;
        this.requireHome = requireHome;
        this.newestStamps = erasures.stream()
                .map(erasure -> new OrderRef(erasure.getNewestOrder()))
                .collect(Collectors.toMap(OrderRef::customer, OrderRef::stamp, Math::max));
    }

    /** Blocks. It looks at the file and at all that replace it, since a crash may have left both. */
    Outcome eraseFrom(ByteString file, ByteString nonce) throws IOException {
        ShardFiles replacements = orders.replacementsOf(file);
        List<String> damaged = new ArrayList<>();
        long bytes = 0;
        requireHome.run();
        if (exists(file)) {
            bytes += replace(orders, file, replacements, nonce, damaged);
        }
        for (ByteString replacement : replacements.list()) {
            bytes += replace(replacements, replacement, replacements, nonce.concat(replacement), damaged);
        }
        requireHome.run();
        return new Outcome(bytes, damaged);
    }

    private boolean exists(ByteString file) throws IOException {
        try {
            var _ = orders.vault().read(orders.pathOf(file), 0, 1);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Returns the size of the file. */
    private int replace(
            ShardFiles folder, ByteString file, ShardFiles replacements, ByteString nonce, List<String> damaged)
            throws IOException {
        String path = folder.pathOf(file);
        Optional<byte[]> bytes = folder.readIfIntact(file);
        if (bytes.isEmpty()) {
            damaged.add(path);
            return 0;
        }
        Map<Integer, List<Entry>> before = blocksOf(path, bytes.get());
        Map<Integer, List<Entry>> after = new LinkedHashMap<>(before);
        after.replaceAll((_, block) -> block.stream().map(this::erased).toList());
        if (!after.equals(before)) {
            ByteString replacement = replacements.store(encode(after, nonce));
            requireHome.run();
            if (replacements.readIfIntact(replacement).isEmpty()) {
                throw new IOException(replacements.pathOf(replacement) + " is damaged");
            }
            folder.vault().delete(List.of(path));
        }
        return bytes.get().length;
    }

    private Entry erased(Entry entry) {
        OrderRef order = new OrderRef(entry.getKey());
        return order.stamp() <= newestStamps.getOrDefault(order.customer(), Long.MIN_VALUE)
                ? entry.toBuilder()
                        .setRow(PersonalData.removedFromRow(entry.getRow()))
                        .build()
                : entry;
    }

    /** The blocks that have orders, by their offsets in the original file. */
    private static Map<Integer, List<Entry>> blocksOf(String path, byte[] file) throws IOException {
        Map<Integer, List<Entry>> blocks = new LinkedHashMap<>();
        List<Move> moves = new ArrayList<>();
        for (int offset = 0; offset < file.length; ) {
            byte[] frame = Blocks.frameAt(path, file, offset);
            Block block = Blocks.parse(path, frame);
            moves.addAll(block.getMovesList());
            if (block.getEntriesCount() > 0) {
                blocks.put(
                        moves.isEmpty() ? offset : moves.get(blocks.size()).getOriginalOffset(),
                        block.getEntriesList());
            }
            offset += frame.length;
        }
        return blocks;
    }

    private static byte[] encode(Map<Integer, List<Entry>> blocks, ByteString nonce) {
        try (Blocks file = new Blocks(nonce)) {
            List<Move> moves = new ArrayList<>();
            blocks.forEach((offset, block) -> moves.add(Move.newBuilder()
                    .setOriginalOffset(offset)
                    .setPlace(file.add(block))
                    .build()));
            return file.bytesAfter(moves);
        }
    }
}
