package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Place;
import larkspur.archive.v1.Run;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.IndexOrigin;
import larkspur.intake.v1.Slice;

/**
 * Adds a batch of orders to a slice, as one file of orders and one index. The new index takes in the newest ones until the next
 * is at least twice its size, so a slice has few. Orders are never copied again, and no file is changed or deleted.
 */
record Packer(ShardFiles orders, ShardFiles indexes, Sizes sizes, ByteString nonce) {
    /**
     * A batch whose file of orders has been begun.
     *
     * @param places each order's block in that file
     * @param older the indexes that the new one takes in
     * @param kept the slice's other indexes
     */
    record Begun(
            Slice slice,
            List<Copy> batch,
            List<Place> places,
            ShardFiles.Pending file,
            List<Walk> older,
            List<Run> kept) {}

    /**
     * Writes nothing of any order.
     *
     * @param batch not empty, in the order of its keys, and all in the slice
     * @param lost indexes that can't be taken in. They keep their place, so that no reader passes over them to an outdated copy
     */
    Begun begin(Slice slice, List<Copy> batch, Predicate<Run> lost) throws IOException {
        List<Run> runs = Index.parseFrom(slice.getIndex()).getRunsList();
        List<Walk> older = new ArrayList<>();
        for (long keys = batch.size();
                older.size() < runs.size()
                        && runs.get(older.size()).getKeys() < 2 * keys
                        && !lost.test(runs.get(older.size())); ) {
            Run run = runs.get(older.size());
            older.add(Walk.whole(indexes, slice, run));
            keys += run.getKeys();
        }
        List<Run> kept = runs.subList(older.size(), runs.size());

        List<Place> places = new ArrayList<>();
        // Only now, so that an index that is lost doesn't leave another upload behind at each try.
        return new Begun(slice, batch, places, orders.begin(encode(batch, places)), older, kept);
    }

    /** Returns the slice or its halves, once all that they name is durable and has been read back. */
    List<Slice> finish(Begun begun) throws IOException {
        Slice slice = begun.slice;
        List<Run> kept = begun.kept;
        List<Walk> walks = new ArrayList<>(begun.older);
        walks.addFirst(new Walk(storeOrders(begun), _ -> List.of(), slice.getFrom(), slice.getTo(), _ -> false));
        try (Blocks file = new Blocks(nonce)) {
            IndexWriter index = new IndexWriter(file, sizes.fanOut());
            index.addAll(walks);
            Run.Builder run = index.storeIn(indexes).toBuilder();
            if (index.keys() <= sizes.sliceKeys()) {
                return List.of(indexed(slice.toBuilder(), run, kept));
            }
            // The halves share the file until each has merged its part into another.
            run.setKeys(index.keys() / 2);
            return List.of(
                    indexed(slice.toBuilder().setTo(index.middleKey()), run, kept),
                    indexed(slice.toBuilder().setFrom(index.middleKey()), run, kept));
        }
    }

    /** The index file that {@link #finish} wrote for a slice that it returned. */
    static ByteString newestIndex(Slice slice) throws IOException {
        return Index.parseFrom(slice.getIndex()).getRuns(0).getRoot().getFile();
    }

    /** Of the index that {@link #finish} wrote for a batch. */
    static IndexOrigin originOf(ByteString index, Begun begun) throws IOException {
        List<Run> runs = Index.parseFrom(begun.slice.getIndex()).getRunsList();
        return IndexOrigin.newBuilder()
                .setIndex(index)
                .setOrders(begun.file.name())
                .setTakenIn(indexOf(runs.subList(0, begun.older.size())))
                .build();
    }

    static ByteString indexOf(List<Run> newestFirst) {
        return Index.newBuilder().addAllRuns(newestFirst).build().toByteString();
    }

    /** Returns the file of orders, and adds each order's place in it to the list. */
    private byte[] encode(List<Copy> batch, List<Place> places) {
        try (Blocks file = new Blocks(nonce)) {
            while (places.size() < batch.size()) {
                List<Entry> block = new ArrayList<>();
                for (int bytes = 0; bytes < sizes.blockBytes() && places.size() + block.size() < batch.size(); ) {
                    Copy copy = batch.get(places.size() + block.size());
                    block.add(Entry.newBuilder()
                            .setKey(copy.getKey())
                            .setRow(copy.getRow())
                            .build());
                    bytes += block.getLast().getSerializedSize();
                }
                Place place = file.add(block);
                block.forEach(_ -> places.add(place));
            }
            return file.bytes();
        }
    }

    /** Returns each order's entry for the index. */
    private List<Entry> storeOrders(Begun begun) throws IOException {
        ByteString name;
        try {
            name = begun.file.store();
        } catch (DamagedFileException e) {
            // Its orders are still on the nodes, and no erasure could read it.
            orders.deleteDamagedCopies(begun.file.name());
            throw e;
        }
        List<Entry> entries = new ArrayList<>();
        for (int index = 0; index < begun.batch.size(); index++) {
            entries.add(Entry.newBuilder()
                    .setKey(begun.batch.get(index).getKey())
                    .setPlace(begun.places.get(index).toBuilder().setFile(name))
                    .build());
        }
        return entries;
    }

    private static Slice indexed(Slice.Builder slice, Run.Builder newest, List<Run> older) {
        return slice.setIndex(Index.newBuilder()
                        .addRuns(newest)
                        .addAllRuns(older)
                        .build()
                        .toByteString())
                .build();
    }
}
