package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Move;
import larkspur.archive.v1.Place;
import org.jspecify.annotations.Nullable;

/**
 * Reads files of orders by the names and offsets that indexes have, also once an erasure has replaced them. So no index changes with
 * an erasure, and those of an old backup stay good. Any thread may use it.
 */
final class OrderFiles {
    /** Holds the moves of the largest file several times over. */
    private static final int FIRST_BLOCK_BYTES = 32 << 10;
    /** About 20 KiB each. */
    private static final int REMEMBERED_REPLACEMENTS = 256;

    /** By the original's name, the least recently used first: where each of its blocks is now, by its offset. */
    private final LinkedHashMap<ByteString, Map<Integer, Place>> replacements =
            new LinkedHashMap<>(REMEMBERED_REPLACEMENTS, 0.75f, true);

    /** All that a file holds now, or nothing if it is damaged. */
    static Optional<byte[]> readAll(ShardFiles orders, ByteString file) throws IOException {
        try {
            return orders.readIfIntact(file);
        } catch (NoSuchFileException missing) {
            return readReplacement(orders.replacementsOf(file), missing);
        }
    }

    List<Entry> read(ShardFiles orders, Place block) throws IOException {
        return read(orders, block, files -> place -> files.read(place.getFile(), place));
    }

    /** @param sources gives the way to read blocks from a folder */
    List<Entry> read(ShardFiles orders, Place block, Function<ShardFiles, ShardFiles.Source> sources)
            throws IOException {
        Map<Integer, Place> known = remembered(block.getFile());
        try {
            return known == null
                    ? sources.apply(orders).read(block)
                    : sources.apply(orders.replacementsOf(block.getFile())).read(moved(known, block));
        } catch (NoSuchFileException missing) {
            ShardFiles folder = orders.replacementsOf(block.getFile());
            IOException failure = missing;
            // Each has all the orders. There are several only if two nodes swept at once, or one is being replaced.
            for (ByteString replacement : folder.list()) {
                try {
                    Map<Integer, Place> places = placesIn(folder, replacement);
                    List<Entry> entries = sources.apply(folder).read(moved(places, block));
                    remember(block.getFile(), places);
                    return entries;
                } catch (IOException e) {
                    failure = e;
                }
            }
            throw failure;
        }
    }

    private static Optional<byte[]> readReplacement(ShardFiles folder, NoSuchFileException ifNone) throws IOException {
        List<ByteString> names = folder.list();
        if (names.isEmpty()) {
            throw ifNone;
        }
        for (ByteString name : names) {
            Optional<byte[]> bytes = folder.readIfIntact(name);
            if (bytes.isPresent()) {
                return bytes;
            }
        }
        return Optional.empty();
    }

    private static Map<Integer, Place> placesIn(ShardFiles folder, ByteString replacement) throws IOException {
        String path = folder.pathOf(replacement);
        byte[] first = Blocks.frameAt(path, folder.objectStore().read(path, 0, FIRST_BLOCK_BYTES), 0);
        Map<Integer, Place> places = new HashMap<>();
        for (Move move : Blocks.parse(path, first).getMovesList()) {
            places.put(
                    move.getOriginalOffset(),
                    move.getPlace().toBuilder()
                            .setFile(replacement)
                            .setOffset(first.length + move.getPlace().getOffset())
                            .build());
        }
        return places;
    }

    private static Place moved(Map<Integer, Place> places, Place block) throws IOException {
        return Optional.ofNullable(places.get(block.getOffset()))
                .orElseThrow(() ->
                        new IOException("a replaced file of orders lacks the block that was at " + block.getOffset()));
    }

    private synchronized @Nullable Map<Integer, Place> remembered(ByteString file) {
        return replacements.get(file);
    }

    private synchronized void remember(ByteString file, Map<Integer, Place> places) {
        replacements.put(file, places);
        if (replacements.size() > REMEMBERED_REPLACEMENTS) {
            replacements.pollFirstEntry();
        }
    }
}
