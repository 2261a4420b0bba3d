package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Index;
import larkspur.archive.v1.Place;
import larkspur.archive.v1.Run;
import larkspur.intake.storefront.PageRoom;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.OrderSearch;
import larkspur.intake.v1.Slice;
import larkspur.spi.Bytes;
import org.jspecify.annotations.Nullable;

/** Finds archived orders. It says that there are none only after it has read, intact, every block that could name one. */
final class Finder {
    /** About 400 bytes each. Blocks are not counted, since the roots of many shards' small indexes have only a few entries each. */
    private static final int REMEMBERED_ENTRIES = 1 << 16;

    private final StoreWorker.Work<ObjectStore> currentStore;
    private final Consumer<SweepBatch.File> onFallback;
    private final OrderFiles orderFiles = new OrderFiles();

    /** Blocks above the leaves, the least recently used first. */
    private final LinkedHashMap<Place, List<Entry>> branches = new LinkedHashMap<>(16, 0.75f, true);

    /** Guarded by {@link #branches}. */
    private int rememberedEntries;

    Finder(StoreWorker.Work<ObjectStore> currentStore) {
        this(currentStore, _ -> {});
    }

    /** @param onFallback told, on the reading thread, of each file that had to be read from its second copy */
    Finder(StoreWorker.Work<ObjectStore> currentStore, Consumer<SweepBatch.File> onFallback) {
        this.currentStore = currentStore;
        this.onFallback = onFallback;
    }

    /**
     * The first orders of a lookup, newest first.
     *
     * @param whole whether they are all that it asks for
     */
    record Found(List<Copy> copies, boolean whole) {
        static final Found NOTHING_YET = new Found(List.of(), false);
    }

    /** Blocks. Any thread may call it. Once it has an order, it asks before each further block whether to stop. */
    Found find(int shard, Lookup lookup, BooleanSupplier hurried) throws IOException {
        try {
            return findDirectly(shard, lookup, hurried);
        } catch (IOException e) {
            // A lost index is tried first, since it may be back at any moment.
            Detour detour = Detour.of(lookup);
            if (detour.lookup().equals(lookup)) {
                throw e;
            }
            Found found = findDirectly(shard, detour.lookup(), hurried);
            if (found.copies().isEmpty() && detour.mayMiss()) {
                throw e;
            }
            return found;
        }
    }

    static boolean seeksOneOrder(Lookup lookup) {
        return lookup.getTo().equals(Bytes.next(lookup.getFrom()));
    }

    private Found findDirectly(int shard, Lookup lookup, BooleanSupplier hurried) throws IOException {
        ObjectStore objectStore = currentStore.run();
        ShardFiles orders = ShardFiles.orders(objectStore, lookup.getArchive(), shard);
        ShardFiles.Source orderBlocks = anyCopy(orders, copy -> block -> orderFiles.read(copy, block));
        ShardFiles.Source indexBlocks = anyCopy(
                ShardFiles.indexes(objectStore, lookup.getArchive(), shard),
                copy -> block -> copy.read(block.getFile(), block));
        Map<Place, List<Entry>> blocks = new HashMap<>();
        List<Copy> found = new ArrayList<>();
        // The lookup's limit counts the order beyond the page.
        PageRoom room = new PageRoom(lookup.getLimit() - 1);
        for (Slice slice : lookup.getSlicesList()) {
            List<Walk> walks = walks(place -> read(indexBlocks, place), slice, lookup);
            Entry entry;
            while ((entry = Walk.next(walks)) != null) {
                Place place = entry.getPlace();
                List<Entry> block = blocks.get(place);
                if (block == null) {
                    if (!found.isEmpty() && hurried.getAsBoolean()) {
                        return new Found(found, false);
                    }
                    block = orderBlocks.read(place);
                    blocks.put(place, block);
                }
                ByteString key = entry.getKey();
                Entry order = block.stream()
                        .filter(each -> each.getKey().equals(key))
                        .findFirst()
                        .orElseThrow(() -> new IOException(orders.pathOf(place.getFile()) + " lacks an order"));
                found.add(Copy.newBuilder().setKey(key).setRow(order.getRow()).build());
                if (!room.takes(found.getLast())) {
                    return new Found(found, true);
                }
            }
        }
        return new Found(found, true);
    }

    /** Blocks. Any thread may call it. */
    ArchiveSearch.Step search(int shard, OrderSearch search, Lookup lookup, BooleanSupplier hurried)
            throws IOException {
        ObjectStore objectStore = currentStore.run();
        Map<ShardFiles, ShardFiles.Source> windows = new HashMap<>();
        Function<ShardFiles, ShardFiles.Source> ahead = folder -> windows.computeIfAbsent(folder, ReadAhead::new);
        ShardFiles orders = ShardFiles.orders(objectStore, lookup.getArchive(), shard);
        ShardFiles.Source indexes = anyCopy(ShardFiles.indexes(objectStore, lookup.getArchive(), shard), ahead);
        return new ArchiveSearch(
                        search,
                        lookup,
                        orders,
                        anyCopy(orders, copy -> block -> orderFiles.read(copy, block, ahead)),
                        place -> read(indexes, place))
                .run(hurried);
    }

    /** The backup's store is asked only for a block that the archive can't give, so its outages cost no read. */
    private ShardFiles.Source anyCopy(ShardFiles files, Function<ShardFiles, ShardFiles.Source> sources) {
        return block -> files.fromAnyCopy(
                copy -> sources.apply(copy).read(block),
                () -> onFallback.accept(new SweepBatch.File(files, block.getFile())));
    }

    /** Whether the remembered blocks alone show that there are no such orders. It never blocks. */
    boolean rulesOut(Lookup lookup) {
        List<Place> missed = new ArrayList<>();
        ShardFiles.Source memory = place -> {
            List<Entry> block = remembered(place);
            if (block == null) {
                missed.add(place);
                return List.of();
            }
            return block;
        };
        try {
            for (Slice slice : lookup.getSlicesList()) {
                // No leaf is remembered, so a walk finds nothing, and notes each block that it would have to read.
                var _ = Walk.next(walks(memory, slice, lookup));
            }
        } catch (IOException _) {
            return false;
        }
        return missed.isEmpty();
    }

    private static List<Walk> walks(ShardFiles.Source indexes, Slice slice, Lookup lookup) throws IOException {
        return walks(indexes, slice, lookup, branch -> CustomerFilter.rulesOut(branch.getFilter(), lookup.getFrom()));
    }

    static List<Walk> walks(ShardFiles.Source indexes, Slice slice, Lookup lookup, Predicate<Entry> skipped)
            throws IOException {
        ByteString from = Collections.max(List.of(slice.getFrom(), lookup.getFrom()), Bytes::compare);
        ByteString to = Collections.min(List.of(slice.getTo(), lookup.getTo()), Bytes::compare);
        boolean oneOrder = seeksOneOrder(lookup);
        List<Walk> walks = new ArrayList<>();
        for (Run run : Index.parseFrom(slice.getIndex()).getRunsList()) {
            ShardFiles.Source file = block -> indexes.read(
                    block.toBuilder().setFile(run.getRoot().getFile()).build());
            walks.add(new Walk(file.read(run.getRoot()), file, from, to, skipped));
            if (oneOrder && walks.getLast().hasNext()) {
                // The older indexes can't have a later copy, and may be lost.
                break;
            }
        }
        return walks;
    }

    private @Nullable List<Entry> remembered(Place place) {
        synchronized (branches) {
            return branches.get(place);
        }
    }

    private List<Entry> read(ShardFiles.Source indexes, Place place) throws IOException {
        List<Entry> block = remembered(place);
        if (block != null) {
            return block;
        }
        block = indexes.read(place);
        if (block.getFirst().getPlace().getFile().isEmpty()) {
            synchronized (branches) {
                if (branches.putIfAbsent(place, block) == null) {
                    rememberedEntries += block.size();
                }
                while (rememberedEntries > REMEMBERED_ENTRIES) {
                    rememberedEntries -= branches.pollFirstEntry().getValue().size();
                }
            }
        }
        return block;
    }
}
