package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Move;
import larkspur.events.OrderRef;
import larkspur.intake.changes.PersonalData;
import larkspur.intake.v1.Erasure;
import larkspur.intake.v1.FileSummary;

/**
 * Replaces a file of orders with one that lacks some customers' personal data. A version is deleted only for one that was written after it, by
 * the eraser that wrote that one and read it back. So the newest stays however many do this at once, and wherever they stop.
 */
final class FileEraser {
    sealed interface Outcome {}

    /**
     * Every version has been read, and none has the data.
     *
     * @param summary empty if there are several versions
     */
    record Clean(long bytesRead, Optional<FileSummary.Builder> summary) implements Outcome {}

    /** A clean version is durable, and the old ones have yet to be deleted. */
    record Replaced(ShardFiles replacements, ByteString name, List<String> old) implements Outcome {}

    /** What there is of one file: the original, those that replace it, or after a crash both. */
    private static final class Versions {
        final List<String> paths = new ArrayList<>();
        final List<Map<Integer, List<Entry>>> intact = new ArrayList<>();
        List<ByteString> listed = List.of();
        long bytes;

        void read(ShardFiles folder, ByteString version) throws IOException {
            try {
                byte[] file = folder.readIntact(version);
                bytes += file.length;
                intact.add(OrderFiles.blocksIn(folder.pathOf(version), file));
            } catch (DamagedFileException _) {
                // It may hold the data, so it is replaced like one that does.
            }
            paths.add(folder.pathOf(version));
        }
    }

    /** By the folder of their file's replacements. A store that refuses to delete must not get one more copy at each try. */
    private final Map<ShardFiles, Replaced> undeleted;

    private final StoreWorker.Task requireHome;
    private final Map<String, Long> newestStamps;

    /**
     * @param requireHome throws unless the store is the cluster's archive, which may be unmounted at any moment
     * @param undeleted shared by all of a node's erasers, on any threads
     */
    FileEraser(List<Erasure> erasures, StoreWorker.Task requireHome, Map<ShardFiles, Replaced> undeleted) {
        this.undeleted = undeleted;
        this.requireHome = requireHome;
        this.newestStamps = erasures.stream()
                .map(erasure -> new OrderRef(erasure.getNewestOrder()))
                .collect(Collectors.toMap(OrderRef::customer, OrderRef::stamp, Math::max));
    }

    /**
     * Blocks. Call it again after each deletion, so that of two sweepers the later one sees what the other wrote. It also throws when another
     * sweeper gets in its way.
     */
    Outcome eraseFrom(ShardFiles orders, ByteString file, ByteString nonce) throws IOException {
        ShardFiles replacements = orders.replacementsOf(file);
        Replaced earlier = undeleted.get(replacements);
        if (earlier != null) {
            return earlier;
        }
        requireHome.run();
        Versions versions = versionsOf(orders, file);
        requireHome.run();
        Set<ByteString> erasedElsewhere = versions.intact.size() > 1 ? erasedIn(versions.intact) : Set.of();
        Map<Integer, List<Entry>> clean = new LinkedHashMap<>(versions.intact.getFirst());
        clean.replaceAll((_, block) ->
                block.stream().map(entry -> erased(entry, erasedElsewhere)).toList());
        if (Collections.frequency(versions.intact, clean) == versions.paths.size()) {
            if (!versions.listed.isEmpty() && !versions.listed.equals(replacements.listReplacements())) {
                throw new IOException(replacements.folder() + " keeps changing");
            }
            List<List<Entry>> blocks = List.copyOf(clean.values());
            return new Clean(
                    versions.bytes,
                    Optional.of(Summaries.of(
                                    file,
                                    versions.listed.isEmpty() ? file : versions.listed.getFirst(),
                                    blocks.getFirst().getFirst().getKey(),
                                    blocks.getLast().getLast().getKey()))
                            .filter(_ -> versions.paths.size() == 1));
        }
        Replaced replaced =
                new Replaced(replacements, write(versions.paths, replacements, encode(clean, nonce)), versions.paths);
        undeleted.put(replacements, replaced);
        return replaced;
    }

    /** Blocks. It deletes nothing if the replacement is no longer there and intact. */
    void deleteOld(Replaced replaced) throws IOException {
        ShardFiles replacements = replaced.replacements;
        try {
            for (ShardFiles copy : replacements.copies()) {
                var _ = copy.readIntact(replaced.name);
            }
        } catch (NoSuchFileException _) {
            // Another sweeper has replaced it in turn.
            undeleted.remove(replacements);
            return;
        } catch (DamagedFileException e) {
            undeleted.remove(replacements);
            throw e;
        }
        requireHome.run();
        replacements.objectStore().deleteReplaced(replaced.old, replacements.pathOf(replaced.name));
        for (String path : replaced.old) {
            if (exists(replacements.objectStore(), path)) {
                throw new IOException(path + " is still there after its deletion");
            }
        }
        replacements.objectStore().cancelUploads(replacements.folder());
        undeleted.remove(replacements);
    }

    /** At least one is intact. A file that shows no version is not taken for clean, since a listing misses those that are being replaced. */
    private static Versions versionsOf(ShardFiles orders, ByteString file) throws IOException {
        ShardFiles replacements = orders.replacementsOf(file);
        Versions versions = new Versions();
        try {
            versions.read(orders, file);
        } catch (NoSuchFileException _) {
            // It has been replaced.
        }
        versions.listed = replacements.listReplacements();
        for (ByteString name : versions.listed) {
            versions.read(replacements, name);
        }
        if (versions.paths.isEmpty()) {
            throw new IOException("%s is missing. Put it back, or delete the folder %s if no copy has it"
                    .formatted(orders.pathOf(file), replacements.folder()));
        }
        if (versions.intact.isEmpty()) {
            throw new IOException(
                    versions.paths.getFirst() + " is damaged. Put it back, or delete it if no copy has it");
        }
        return versions;
    }

    /**
     * Writes nothing if another sweeper has replaced an old version since it was read, since that one may know of later erasures. One
     * that replaces it after this check cancels the upload, or finds the file.
     */
    private static ByteString write(List<String> old, ShardFiles replacements, byte[] bytes) throws IOException {
        ShardFiles.Pending replacement = replacements.begin(bytes);
        for (String path : old) {
            if (!exists(replacements.objectStore(), path)) {
                replacement.cancel();
                throw new ShardFiles.CancelledException(replacement.path());
            }
        }
        return replacement.store();
    }

    private static boolean exists(ObjectStore store, String path) throws IOException {
        try {
            var _ = store.read(path, 0, 1);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Sweepers that replace one file at once may know of different erasures, and each version must end up with them all. */
    private static Set<ByteString> erasedIn(List<Map<Integer, List<Entry>>> versions) {
        return versions.stream()
                .flatMap(version -> version.values().stream())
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
