package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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

    /** The file itself or one that replaces it. A crash leaves both. */
    private record Version(ByteString name, String path, int bytes, Map<Integer, List<Entry>> blocks) {}

    private final StoreWorker.Task requireHome;
    private final Map<String, Long> newestStamps;

    /** @param requireHome throws unless the store is the cluster's archive, which may be unmounted at any moment */
    FileEraser(List<Erasure> erasures, StoreWorker.Task requireHome) {

        this.requireHome = requireHome;
        this.newestStamps = erasures.stream()
                .map(erasure -> new OrderRef(erasure.getNewestOrder()))
                .collect(Collectors.toMap(OrderRef::customer, OrderRef::stamp, Math::max));
    }

    /** Blocks. It looks again after each replacement, so that of two sweepers the later one sees what the other wrote. */
    Outcome eraseFrom(ShardFiles orders, ByteString file, ByteString nonce) throws IOException {
        ShardFiles replacements = orders.replacementsOf(file);
        List<Version> versions = new ArrayList<>();
        List<String> damaged = new ArrayList<>();
        requireHome.run();
        try {
            read(orders, file, versions, damaged);
        } catch (NoSuchFileException _) {
            // It has been replaced.
        }
        for (ByteString replacement : replacements.list()) {
            read(replacements, replacement, versions, damaged);
        }
        requireHome.run();
        Set<ByteString> erasedElsewhere = versions.size() > 1 ? erasedIn(versions) : Set.of();
        for (Version version : versions) {
            Map<Integer, List<Entry>> after = new LinkedHashMap<>(version.blocks);
            after.replaceAll((_, block) ->
                    block.stream().map(entry -> erased(entry, erasedElsewhere)).toList());
            if (!after.equals(version.blocks)) {
                // A store that refuses to delete must not get one more copy at each try.
                Optional<Version> written = versions.stream()
                        .filter(other -> other.blocks.equals(after))
                        .findFirst();
                Optional<ByteString> replacement = written.isPresent()
                        ? written.map(Version::name)
                        : write(version, replacements, encode(after, nonce));
                if (replacement.isPresent()) {
                    delete(version, replacements, replacement.get());
                }
                replacements.objectStore().cancelUploads(replacements.folder());
                return eraseFrom(orders, file, nonce.concat(version.name));
            }
        }
        return new Outcome(versions.stream().mapToLong(Version::bytes).sum(), damaged);
    }

    private static void read(ShardFiles folder, ByteString file, List<Version> versions, List<String> damaged)
            throws IOException {
        String path = folder.pathOf(file);
        Optional<byte[]> bytes = folder.readIfIntact(file);
        if (bytes.isPresent()) {
            versions.add(new Version(file, path, bytes.get().length, blocksOf(path, bytes.get())));
        } else {
            damaged.add(path);
        }
    }

    /**
     * Writes nothing if another sweeper has replaced the old version since it was read, since that one may know of later erasures. One
     * that replaces it after this check cancels the upload, or finds the file.
     */
    private static Optional<ByteString> write(Version old, ShardFiles replacements, byte[] bytes) throws IOException {
        ShardFiles.Pending replacement = replacements.begin(bytes);
        try {
            var _ = replacements.objectStore().read(old.path, 0, 1);
        } catch (NoSuchFileException _) {
            replacement.cancel();
            return Optional.empty();
        }
        return Optional.of(replacement.store());
    }

    private void delete(Version old, ShardFiles replacements, ByteString replacement) throws IOException {
        requireHome.run();
        if (replacements.readIfIntact(replacement).isEmpty()) {
            throw new IOException(replacements.pathOf(replacement) + " is damaged");
        }
        replacements.objectStore().delete(List.of(old.path));
    }

    /** Sweepers that replace one file at once may know of different erasures, and each version must end up with them all. */
    private static Set<ByteString> erasedIn(List<Version> versions) {
        return versions.stream()
                .flatMap(version -> version.blocks.values().stream())
                .flatMap(List::stream)
                .filter(entry -> PersonalData.isErased(entry.getRow()))
                .map(Entry::getKey)
                .collect(Collectors.toSet());
    }

    private Entry erased(Entry entry, Set<ByteString> erasedElsewhere) {
        OrderRef order = new OrderRef(entry.getKey());
        return order.stamp() <= newestStamps.getOrDefault(order.customer(), Long.MIN_VALUE)
                        || erasedElsewhere.contains(order.key())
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
