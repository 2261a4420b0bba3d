package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Place;
import larkspur.archive.v1.Run;
import larkspur.events.OrderRef;
import larkspur.intake.orders.OrderKeys;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Slice;
import larkspur.platform.ShardRange;
import larkspur.spi.Bytes;

/**
 * Looks for one slice's files in the archive's home, and rebuilds the indexes that are missing from the files of orders that are there. The slice
 * keeps a note of what is lost, so that it can be made whole if that turns up. Each step blocks, and reads about one file.
 */
final class SliceRepair {
    /** A file's first and last key. */
    record Span(ByteString first, ByteString last) {}

    /** @param index a new file, which other nodes can be asked to find */
    record Repaired(Slice slice, ByteString index) {}

    private record Candidate(long version, Place place) {}

    private final ShardFiles orders;
    private final ShardFiles indexes;
    private final Slice slice;
    /** The part of the slice that is this shard's. After a split the rest is a sibling's. */
    private final Slice own;

    private final long newestStamp;
    private final boolean announced;
    private final Map<ByteString, Span> spans;
    private final Deque<StoreWorker.Task> steps = new ArrayDeque<>();
    private final List<Run> runs;
    private final List<Run> lostBefore;
    /** With the files that each names. */
    private final Map<Run, Set<ByteString>> readable = new LinkedHashMap<>();
    /** With the path of one file that each lacks. */
    private final Map<Run, String> lost = new LinkedHashMap<>();

    private final NavigableMap<ByteString, Candidate> found = new TreeMap<>(Bytes::compare);
    private boolean changed;

    /**
     * @param lookup has the one slice
     * @param announced whether an operator has just said that the home has all the files that there are. Otherwise no run is given up
     * @param spans shared by a shard's slices, so that each reads only the files that reach into it
     */
    SliceRepair(
            ShardFiles orders,
            ShardFiles indexes,
            Lookup lookup,
            ShardRange range,
            boolean announced,
            Map<ByteString, Span> spans) {
        this.orders = orders;
        this.indexes = indexes;
        this.slice = lookup.getSlices(0);
        this.own = Slice.newBuilder()
                .setFrom(Collections.max(List.of(slice.getFrom(), OrderKeys.startOf(range.first())), Bytes::compare))
                .setTo(Collections.min(List.of(slice.getTo(), OrderKeys.startOf(range.end())), Bytes::compare))
                .build();
        this.newestStamp = lookup.getNewestStamp();
        this.announced = announced;
        this.spans = spans;
        this.runs = Bytes.decode(Index.parser(), slice.getIndex()).getRunsList();
        this.lostBefore =
                Bytes.decode(Index.parser(), slice.getLost().getIndex()).getRunsList();
        lostBefore.forEach(run -> steps.add(() -> inspect(run)));
        steps.add(() -> {
            if (announced || lost.size() < lostBefore.size()) {
                runs.stream().filter(run -> !lostBefore.contains(run)).forEach(run -> steps.add(() -> inspect(run)));
                steps.add(this::planRebuild);
            }
        });
    }

    /** Returns whether there are more steps. */
    boolean advance(int mostSteps) throws IOException {
        for (int step = 0; step < mostSteps && !steps.isEmpty(); step++) {
            steps.removeFirst().run();
        }
        return !steps.isEmpty();
    }

    /** The path of a file that the slice still lacks. */
    Optional<String> lacking() {
        return lost.values().stream().findFirst();
    }

    /** Blocks, and returns nothing if the slice stays as it is. */
    Optional<Repaired> finish(int fanOut, ByteString nonce) throws IOException {
        if (!changed) {
            return Optional.empty();
        }
        try (Blocks file = new Blocks(nonce)) {
            IndexWriter writer = new IndexWriter(file, fanOut);
            found.forEach((key, copy) -> writer.add(
                    Entry.newBuilder().setKey(key).setPlace(copy.place).build()));
            Optional<Place> root = found.isEmpty() ? Optional.empty() : Optional.of(writer.finish());
            ByteString name = indexes.store(file.bytes());
            Stream<Run> rebuilt = root.stream()
                    .map(place -> Run.newBuilder()
                            .setRoot(place.toBuilder().setFile(name))
                            .setKeys(found.size())
                            .build());
            Slice.Builder repaired = slice.toBuilder()
                    .setIndex(indexOf(Stream.concat(rebuilt, kept().stream())))
                    .clearLost();
            if (!lost.isEmpty()) {
                repaired.getLostBuilder()
                        .setIndex(indexOf(lost.keySet().stream()))
                        .setThroughStamp(
                                lostBefore.containsAll(lost.keySet())
                                        ? slice.getLost().getThroughStamp()
                                        : newestStamp);
            }
            return Optional.of(new Repaired(repaired.build(), name));
        }
    }

    private void inspect(Run run) throws IOException {
        String path = indexes.pathOf(run.getRoot().getFile());
        try {
            Set<ByteString> files = Walk.filesNamedBy(indexes, own, run);
            indexes.sync(run.getRoot().getFile());
            readable.put(run, files);
            files.forEach(file -> steps.addFirst(() -> lookFor(run, file)));
        } catch (NoSuchFileException | DamagedFileException e) {
            if (!announced && runs.contains(run)) {
                throw e;
            }
            lost.put(run, path);
        }
    }

    private void lookFor(Run run, ByteString file) throws IOException {
        try {
            lookFor(file);
        } catch (NoSuchFileException _) {
            lost.put(run, orders.pathOf(file));
        }
    }

    /** It syncs the file too, since whoever copied it may not have, and is about to delete the old place. */
    private void lookFor(ByteString file) throws IOException {
        var _ = OrderFiles.withAnyVersion(orders, file, (folder, version) -> {
            folder.sync(version);
            return folder.objectStore().read(folder.pathOf(version), 0, 1);
        });
    }

    private List<Run> kept() {
        return runs.stream().filter(readable::containsKey).toList();
    }

    private void planRebuild() throws IOException {
        changed = !lost.isEmpty() || !lostBefore.isEmpty();
        if (kept().containsAll(runs) && runs.containsAll(lostBefore)) {
            return;
        }
        Set<ByteString> named = filesOf(runs::contains);
        Set<ByteString> needed = filesOf(run -> !lost.containsKey(run));
        for (ByteString file : orders.list()) {
            if (!named.contains(file) && mayReachIn(file)) {
                steps.add(() -> take(file, needed.contains(file)));
            }
        }
        steps.add(this::planComparisons);
    }

    private Set<ByteString> filesOf(Predicate<Run> wanted) {
        Set<ByteString> files = new HashSet<>();
        readable.forEach((run, named) -> files.addAll(wanted.test(run) ? named : Set.of()));
        return files;
    }

    private boolean mayReachIn(ByteString file) {
        Span span = spans.get(file);
        return span == null
                || (Bytes.compare(span.last, own.getFrom()) >= 0 && Bytes.compare(span.first, own.getTo()) < 0);
    }

    /** @param needed whether the slice is about to count as having this file */
    private void take(ByteString file, boolean needed) throws IOException {
        NavigableMap<ByteString, Candidate> copies = copiesIn(file, needed);
        if (copies.isEmpty()) {
            return;
        }
        lookFor(file);
        spans.put(file, new Span(copies.firstKey(), copies.lastKey()));
        Map<ByteString, Candidate> ours = copies.subMap(own.getFrom(), own.getTo());
        // Any other file is of a history that a restore has lost, and stays unnamed for the search for lost orders.
        if (ours.keySet().stream().allMatch(key -> new OrderRef(key).stamp() <= newestStamp)) {
            ours.forEach(
                    (key, copy) -> found.merge(key, copy, (one, other) -> other.version > one.version ? other : one));
        }
    }

    /** The rebuilt index goes before the kept ones, so it must leave out each order of which they have a copy that is as new. */
    private void planComparisons() throws IOException {
        List<Walk> walks = new ArrayList<>();
        for (Run run : kept()) {
            walks.add(Walk.whole(indexes, own, run));
        }
        Map<ByteString, List<ByteString>> rivals = new LinkedHashMap<>();
        for (Entry entry = Walk.next(walks); entry != null; entry = Walk.next(walks)) {
            if (found.containsKey(entry.getKey())) {
                rivals.computeIfAbsent(entry.getPlace().getFile(), _ -> new ArrayList<>())
                        .add(entry.getKey());
            }
        }
        rivals.forEach((file, keys) -> steps.add(() -> compare(file, keys)));
    }

    /** A copy that can't be read may be the newer one, so it wins too. */
    private void compare(ByteString file, List<ByteString> keys) throws IOException {
        Map<ByteString, Candidate> copies = copiesIn(file, false);
        for (ByteString key : keys) {
            Candidate rival = copies.get(key);
            found.computeIfPresent(key, (_, copy) -> rival != null && copy.version > rival.version ? copy : null);
        }
    }

    /** There are none if the file is missing or damaged, and not needed. */
    private NavigableMap<ByteString, Candidate> copiesIn(ByteString file, boolean needed) throws IOException {
        NavigableMap<ByteString, Candidate> copies = new TreeMap<>(Bytes::compare);
        try {
            OrderFiles.readAll(orders, file).forEach((block, entries) -> {
                Place place = block.toBuilder().setFile(file).build();
                entries.forEach(order -> copies.put(
                        order.getKey(),
                        new Candidate(
                                Bytes.decode(OrderRow.parser(), order.getRow()).getVersion(), place)));
            });
        } catch (NoSuchFileException | DamagedFileException e) {
            if (needed) {
                throw e;
            }
        }
        return copies;
    }

    private static ByteString indexOf(Stream<Run> runs) {
        return Index.newBuilder().addAllRuns(runs.toList()).build().toByteString();
    }
}
