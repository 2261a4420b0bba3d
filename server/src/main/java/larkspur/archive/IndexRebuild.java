package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Gap;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Place;
import larkspur.archive.v1.Run;
import larkspur.intake.v1.IndexOrigin;
import larkspur.intake.v1.Slice;

/**
 * Makes a lost index again from what it was made of: its batch of orders, and the indexes that it took in, which may be lost in turn. The shard knows
 * those, so no file counts that was never shelved, and it is known which batches are missing. Its calls block.
 */
final class IndexRebuild {
    private final ShardFiles orders;
    private final ShardFiles indexes;
    private final Slice slice;
    private final Run lost;
    private final int fanOut;

    /** Newest first, as the walks are. */
    private final Deque<Run> unread = new ArrayDeque<>();

    private final List<Walk> walks = new ArrayList<>();
    private final Gap.Builder gap = Gap.newBuilder();

    IndexRebuild(ShardFiles orders, ShardFiles indexes, Slice slice, Run lost, int fanOut) {
        this.orders = orders;
        this.indexes = indexes;
        this.slice = slice;
        this.lost = lost;
        this.fanOut = fanOut;
    }

    /** Takes the origin of the lost index, and then of each that it returns, until it needs no more. */
    Optional<Run> take(IndexOrigin origin) throws IOException {
        if (!origin.getOrders().isEmpty()) {
            try {
                walks.add(walkOf(origin.getOrders()));
            } catch (NoSuchFileException | DamagedFileException _) {
                gap.addEditions(origin.getEdition());
            }
        }
        Index.parseFrom(origin.getTakenIn()).getRunsList().reversed().forEach(unread::addFirst);
        while (!unread.isEmpty()) {
            Run run = unread.removeFirst();
            Optional<Walk> walk = walkIfIntact(run);
            if (walk.isEmpty()) {
                return Optional.of(run);
            }
            walks.add(walk.get());
        }
        return Optional.empty();
    }

    /** Returns what is to take the lost index's place. That is the same run if nothing has changed since the last rebuild, and none if it had no key of the slice. */
    Optional<Run> finish(ByteString nonce) throws IOException {
        if (gap.getEditionsCount() == 0) {
            return write(nonce);
        }
        Gap known = lost.getGap();
        if (gap.getEditionsList().equals(known.getEditionsList())
                && (!known.hasStandIn() || walkIfIntact(known.getStandIn()).isPresent())) {
            return Optional.of(lost);
        }
        write(nonce).ifPresent(gap::setStandIn);
        return Optional.of(lost.toBuilder().setGap(gap).build());
    }

    private Optional<Run> write(ByteString nonce) throws IOException {
        try (Blocks file = new Blocks(nonce)) {
            IndexWriter index = new IndexWriter(file, fanOut);
            index.addAll(walks);
            return index.keys() == 0 ? Optional.empty() : Optional.of(index.storeIn(indexes));
        }
    }

    private Optional<Walk> walkIfIntact(Run run) throws IOException {
        try {
            return Optional.of(Walk.whole(indexes, slice, run));
        } catch (NoSuchFileException | DamagedFileException _) {
            return Optional.empty();
        }
    }

    /** The entries wait as a compressed index, since a slice may have half a million. */
    private Walk walkOf(ByteString batch) throws IOException {
        NavigableMap<Integer, List<Entry>> blocks = new TreeMap<>(OrderFiles.readAll(orders, batch));
        try (Blocks file = new Blocks(ByteString.EMPTY)) {
            IndexWriter index = new IndexWriter(file, fanOut);
            blocks.forEach((offset, block) -> {
                // A file's replacement doesn't say where the original ended.
                int end = Optional.ofNullable(blocks.higherKey(offset)).orElse(ShardFiles.MOST_ORDERS_BYTES);
                Place place = Place.newBuilder()
                        .setFile(batch)
                        .setOffset(offset)
                        .setLength(end - offset)
                        .build();
                block.forEach(order -> index.add(Entry.newBuilder()
                        .setKey(order.getKey())
                        .setPlace(place)
                        .build()));
            });
            Place root = index.finish();
            return Walk.whole(ShardFiles.inMemory(orders.pathOf(batch), file.bytes()), slice, root);
        }
    }
}
