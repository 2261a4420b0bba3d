package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Run;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.Slice;
import larkspur.platform.ShardRange;
import larkspur.spi.Bytes;

/**
 * Checks that the archive's home has each of one slice's files, intact, and fetches those that it lacks from their second copies. It syncs them too, since whoever copied them may not have, and is about to
 * delete the old place. Each step blocks, and reads at most one file.
 */
final class SliceCheck {
    /** What the checks of one shard in one home have found, so that a repeat reads only what was amiss or is new. */
    static final class Findings {
        private final Set<ByteString> intactFiles = ConcurrentHashMap.newKeySet();
        private final Set<Part> wholeParts = ConcurrentHashMap.newKeySet();
        private final Set<ByteString> lostIndexes = ConcurrentHashMap.newKeySet();

        boolean isLost(Run index) {
            return lostIndexes.contains(index.getRoot().getFile());
        }
    }

    /** Slices that were one share their indexes, and each needs only the files of its own keys. */
    private record Part(Run index, Slice keys) {}

    private final Home home;
    private final ShardFiles orders;
    private final ShardFiles indexes;
    /** The part of the slice that is this shard's. After a split the rest is a sibling's. */
    private final Slice own;

    private final Findings findings;
    private final Deque<StoreWorker.Task> steps = new ArrayDeque<>();
    private final List<Run> lostIndexes = new ArrayList<>();
    private Optional<String> lacking = Optional.empty();

    SliceCheck(Home home, ShardFiles orders, ShardFiles indexes, Slice slice, ShardRange range, Findings findings) {
        this.home = home;
        this.orders = orders;
        this.indexes = indexes;
        this.own = Slice.newBuilder()
                .setFrom(Collections.max(List.of(slice.getFrom(), OrderKeys.startOf(range.first())), Bytes::compare))
                .setTo(Collections.min(List.of(slice.getTo(), OrderKeys.startOf(range.end())), Bytes::compare))
                .build();
        this.findings = findings;
        Bytes.decode(Index.parser(), slice.getIndex()).getRunsList().stream()
                .filter(index -> !findings.wholeParts.contains(new Part(index, own)))
                .forEach(index -> steps.add(() -> checkIndex(index)));
    }

    /** Returns whether there are more steps. */
    boolean advance(int mostSteps) throws IOException {
        for (int step = 0; step < mostSteps && !steps.isEmpty(); step++) {
            steps.removeFirst().run();
        }
        return !steps.isEmpty();
    }

    /** The path of a file that is missing or damaged. */
    Optional<String> lacking() {
        return lacking;
    }

    List<Run> lostIndexes() {
        return lostIndexes;
    }

    private void checkIndex(Run index) throws IOException {
        ByteString name = index.getRoot().getFile();
        try {
            home.mendIfMirrored(indexes, name);
            Set<ByteString> files = Walk.filesNamedBy(indexes, own, index);
            indexes.sync(name);
            findings.lostIndexes.remove(name);
            steps.addFirst(() -> {
                if (findings.intactFiles.containsAll(files)) {
                    findings.wholeParts.add(new Part(index, own));
                }
            });
            files.stream()
                    .filter(file -> !findings.intactFiles.contains(file))
                    .forEach(file -> steps.addFirst(() -> checkOrders(file)));
        } catch (NoSuchFileException | DamagedFileException _) {
            findings.lostIndexes.add(name);
            lostIndexes.add(index);
            lacking = Optional.of(indexes.pathOf(name));
        }
    }

    private void checkOrders(ByteString file) throws IOException {
        try {
            home.mendIfMirrored(orders, file);
            var _ = OrderFiles.withAnyVersion(orders, file, (folder, version) -> {
                folder.sync(version);
                return folder.readIntact(version);
            });
            findings.intactFiles.add(file);
        } catch (NoSuchFileException | DamagedFileException _) {
            lacking = Optional.of(orders.pathOf(file));
        }
    }
}
