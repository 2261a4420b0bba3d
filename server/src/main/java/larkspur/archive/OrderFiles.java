package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import larkspur.archive.v1.Block;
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

    /** A try fails on a sound archive only if a sweep replaces the file during it, or a read is damaged on its way. */
    private static final int MOST_TRIES = 4;

    /** By the original's name, the least recently used first: where each of its blocks is now, by its offset. */
    private final LinkedHashMap<ByteString, Map<Integer, Place>> replacements =
            new LinkedHashMap<>(REMEMBERED_REPLACEMENTS, 0.75f, true);

    /** Work on the original of a file, or on one that replaces it. */
    interface Use<T> {
        T of(ShardFiles folder, ByteString version) throws IOException;
    }

    /** Uses the first version of a file for which that succeeds. Each has all the orders. */
    static <T> T withAnyVersion(ShardFiles orders, ByteString file, Use<T> use) throws IOException {
        ShardFiles folder = orders.replacementsOf(file);
        for (int tries = 1; ; tries++) {
            IOException failure;
            try {
                return use.of(orders, file);
            } catch (NoSuchFileException | DamagedFileException e) {
                failure = e;
            }
            for (ByteString replacement : folder.listReplacements()) {
                try {
                    return use.of(folder, replacement);
                } catch (IOException e) {
                    failure = e;
                }
            }
            if (tries == MOST_TRIES) {
                throw failure;
            }
        }
    }

    /** The blocks of orders that a file has now, by their offsets in the original. */
    static Map<Integer, List<Entry>> readAll(ShardFiles orders, ByteString file) throws IOException {
        return withAnyVersion(
                orders, file, (folder, version) -> blocksIn(folder.pathOf(version), folder.readIntact(version)));
    }

    /** One version's blocks of orders, by their offsets in the original. */
    static Map<Integer, List<Entry>> blocksIn(String path, byte[] file) throws IOException {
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

    List<Entry> read(ShardFiles orders, Place block) throws IOException {
        return read(orders, block, files -> place -> files.read(place.getFile(), place));
    }

    /** @param sources gives the way to read blocks from a folder */
    List<Entry> read(ShardFiles orders, Place block, Function<ShardFiles, ShardFiles.Source> sources)
            throws IOException {
        Map<Integer, Place> known = remembered(block.getFile());
        if (known != null) {
            try {
                return sources.apply(orders.replacementsOf(block.getFile())).read(moved(known, block));
            } catch (NoSuchFileException _) {
                // It has been replaced in turn, or an older copy of the archive has been put back.
                forget(block.getFile());
            }
        }
        return withAnyVersion(orders, block.getFile(), (folder, version) -> {
            if (version.equals(block.getFile())) {
                return sources.apply(folder).read(block);
            }
            Map<Integer, Place> places = placesIn(folder, version);
            List<Entry> entries = sources.apply(folder).read(moved(places, block));
            remember(block.getFile(), places);
            return entries;
        });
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

    private synchronized void forget(ByteString file) {
        replacements.remove(file);
    }

    private synchronized void remember(ByteString file, Map<Integer, Place> places) {
        replacements.put(file, places);
        if (replacements.size() > REMEMBERED_REPLACEMENTS) {
            replacements.pollFirstEntry();
        }
    }
}
