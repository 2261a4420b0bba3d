package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Place;
import larkspur.archive.v1.Run;
import larkspur.intake.v1.Slice;
import larkspur.spi.Bytes;
import org.jspecify.annotations.Nullable;

/** Walks the entries of one index in a range of keys, and reads a block only when it gets there. */
final class Walk {
    private static final Comparator<Entry> BY_KEY = Comparator.comparing(Entry::getKey, Bytes::compare);

    private final ShardFiles.Source file;
    private final ByteString from;
    private final ByteString to;
    private final Predicate<Entry> skipped;
    private final Deque<Iterator<Entry>> path = new ArrayDeque<>();
    private @Nullable Entry head;

    /** {@code skipped} says whether the block below an entry is known to have nothing that is wanted */
    Walk(List<Entry> root, ShardFiles.Source file, ByteString from, ByteString to, Predicate<Entry> skipped) {
        this.file = file;
        this.from = from;
        this.to = to;
        this.skipped = skipped;
        enter(root);
    }

    /** Takes the least key that any of the walks has left, with its entry from the first walk that has it. */
    static @Nullable Entry next(List<Walk> newestFirst) throws IOException {
        Entry least = null;
        for (Walk walk : newestFirst) {
            Entry head = walk.peek();
            if (head != null && (least == null || Bytes.compare(head.getKey(), least.getKey()) < 0)) {
                least = head;
            }
        }
        for (Walk walk : newestFirst) {
            if (least != null && walk.head != null && walk.head.getKey().equals(least.getKey())) {
                walk.head = null;
            }
        }
        return least;
    }

    /** Fetches one of a slice's indexes, to walk all that it has of the slice. */
    static Walk whole(ShardFiles indexes, Slice slice, Run index) throws IOException {
        return whole(indexes.fetch(index.getRoot()), slice, index.getRoot());
    }

    static Walk whole(ShardFiles.Source file, Slice slice, Place root) throws IOException {
        return new Walk(file.read(root), file, slice.getFrom(), slice.getTo(), _ -> false);
    }

    /** The files of orders that one of a slice's indexes names. */
    static Set<ByteString> filesNamedBy(ShardFiles indexes, Slice slice, Run index) throws IOException {
        List<Walk> walk = List.of(whole(indexes, slice, index));
        Set<ByteString> named = new LinkedHashSet<>();
        for (Entry entry = next(walk); entry != null; entry = next(walk)) {
            named.add(entry.getPlace().getFile());
        }
        return named;
    }

    boolean hasNext() throws IOException {
        return peek() != null;
    }

    private @Nullable Entry peek() throws IOException {
        while (head == null && !path.isEmpty()) {
            if (path.getFirst().hasNext()) {
                visit(path.getFirst().next());
            } else {
                path.pop();
            }
        }
        return head;
    }

    private void enter(List<Entry> block) {
        int place =
                Collections.binarySearch(block, Entry.newBuilder().setKey(from).build(), BY_KEY);
        path.push(block.listIterator(place < 0 ? -place - 1 : place));
    }

    private void visit(Entry entry) throws IOException {
        boolean beyond = Bytes.compare(entry.getKey(), to) >= 0;
        if (beyond) {
            path.clear();
        }
        if (entry.getPlace().getFile().isEmpty()) {
            if (!skipped.test(entry)) {
                enter(file.read(entry.getPlace()));
            }
        } else if (!beyond) {
            head = entry;
        }
    }
}
