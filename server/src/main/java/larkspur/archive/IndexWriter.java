package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Place;
import larkspur.archive.v1.Run;

/** Builds a tree of blocks over entries that come in order. The root is written last. */
final class IndexWriter {
    private final Blocks file;
    private final int fanOut;
    private final List<Entry> leaf = new ArrayList<>();
    private final List<Entry> leaves = new ArrayList<>();
    private int keys;

    IndexWriter(Blocks file, int fanOut) {
        this.file = file;
        this.fanOut = fanOut;
    }

    void add(Entry entry) {
        if (leaf.size() == fanOut) {
            endLeaf();
        }
        leaf.add(entry);
        keys++;
    }

    void addAll(List<Walk> newestFirst) throws IOException {
        for (Entry entry = Walk.next(newestFirst); entry != null; entry = Walk.next(newestFirst)) {
            add(entry);
        }
    }

    /** Finishes the file, and returns once it is durable. */
    Run storeIn(ShardFiles indexes) throws IOException {
        Place.Builder root = finish().toBuilder();
        return Run.newBuilder()
                .setRoot(root.setFile(indexes.store(file.bytes())))
                .setKeys(keys)
                .build();
    }

    /** Returns the root, which is never a leaf. */
    Place finish() {
        endLeaf();
        List<Entry> level = leaves;
        while (level.size() > fanOut) {
            List<Entry> above = new ArrayList<>();
            for (int first = 0; first < level.size(); first += fanOut) {
                above.add(write(level.subList(first, Math.min(first + fanOut, level.size())))
                        .build());
            }
            level = above;
        }
        return file.add(level);
    }

    int keys() {
        return keys;
    }

    ByteString middleKey() {
        return leaves.get((leaves.size() - 1) / 2).getKey();
    }

    private void endLeaf() {
        leaves.add(write(leaf).setFilter(CustomerFilter.of(leaf)).build());
        leaf.clear();
    }

    private Entry.Builder write(List<Entry> block) {
        return Entry.newBuilder().setKey(block.getLast().getKey()).setPlace(file.add(block));
    }
}
