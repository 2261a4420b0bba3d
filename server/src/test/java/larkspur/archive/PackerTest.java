package larkspur.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import larkspur.archive.v1.Block;
import larkspur.events.OrderRef;
import larkspur.intake.v1.Copy;
import larkspur.intake.v1.Lookup;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Slice;
import larkspur.spi.Bytes;
import org.junit.jupiter.api.Test;

/** What is packed is found, as a sorted map would find it. */
class PackerTest {
    private static final Sizes SMALL = new Sizes(1000, 200, 4, 256, Duration.ZERO, 1000);
    private static final String ARCHIVE = "a";

    private final Random random = new Random(1);
    private final InMemoryObjects objectStore = new InMemoryObjects();
    private final NavigableMap<ByteString, Slice> slices = new TreeMap<>(Bytes::compare);
    private final NavigableMap<ByteString, Copy> model = new TreeMap<>(Bytes::compare);

    PackerTest() {
        slices.put(Bytes.of(-1), Slice.newBuilder().setTo(Bytes.of(-1)).build());
    }

    @Test
    void findsTheNewestCopyOfEveryOrderThroughMergesAndSplits() throws IOException {
        Finder finder = new Finder(() -> objectStore);
        for (int batch = 0; batch < 400; batch++) {
            pack(1 + random.nextInt(40));
            ByteString prefix = OrderRef.prefixOf(anyCustomer());
            ByteString from = random.nextBoolean() ? prefix : prefix.concat(Bytes.of(~(long) random.nextInt(2000)));
            int limit = 1 + random.nextInt(101);
            assertThat(find(finder, lookup(from, Bytes.after(prefix), limit)))
                    .isEqualTo(model.subMap(from, Bytes.after(prefix)).values().stream()
                            .limit(limit)
                            .toList());
        }
        assertThat(slices).hasSizeBetween(10, model.size() / (SMALL.sliceKeys() / 4));
        for (Copy copy : model.values()) {
            objectStore.touched.clear();
            assertThat(find(new Finder(() -> objectStore), lookup(copy))).containsExactly(copy);
            // Each index is about twice the next or more, and the largest has some 500 keys.
            assertThat(objectStore.touched).hasSizeLessThanOrEqualTo(1 + 10);
        }
    }

    @Test
    void memoryAloneRulesOutMostStrangersAndNoArchivedOrder() throws IOException {
        Finder finder = new Finder(() -> objectStore);
        for (int batch = 0; batch < 20; batch++) {
            pack(20);
            for (Copy copy : model.values()) {
                assertThat(finder.rulesOut(lookup(copy))).isFalse();
                assertThat(find(finder, lookup(copy))).containsExactly(copy);
                assertThat(finder.rulesOut(lookup(copy))).isFalse();
            }
        }
        objectStore.touched.clear();
        assertThat(IntStream.range(0, 100)
                        .mapToObj(stranger -> OrderRef.prefixOf("stranger-" + stranger))
                        .filter(prefix -> finder.rulesOut(lookup(prefix, Bytes.after(prefix), 10))))
                .hasSizeGreaterThan(90);
        assertThat(objectStore.touched).isEmpty();
    }

    @Test
    void theRootsOfManyShardsAreAllRemembered() throws IOException {
        Finder finder = new Finder(() -> objectStore);
        List<Lookup> lookups = new ArrayList<>();
        for (int shard = 0; shard < 1000; shard++) {
            slices.put(Bytes.of(-1), Slice.newBuilder().setTo(Bytes.of(-1)).build());
            pack(1);
            ByteString prefix = OrderRef.prefixOf("stranger");
            lookups.add(lookup(prefix, Bytes.after(prefix), 10));
            assertThat(find(finder, lookups.getLast())).isEmpty();
        }
        assertThat(lookups).allMatch(finder::rulesOut);
    }

    @Test
    void aFlippedBitACutOrALostFileIsNeverAWrongAnswer() throws IOException {
        pack(30);
        pack(5);
        int noticed = 0;
        for (String name : List.copyOf(objectStore.files.keySet())) {
            byte[] intact = objectStore.files.get(name);
            for (int at = 0; at < intact.length; at++) {
                byte[] flipped = intact.clone();
                flipped[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                objectStore.files.put(name, flipped);
                noticed += readsAll() ? 0 : 1;
            }
            objectStore.files.put(name, Arrays.copyOf(intact, intact.length - 1));
            assertThat(readsAll()).isFalse();
            objectStore.files.remove(name);
            assertThat(readsAll()).isFalse();
            objectStore.files.put(name, intact);
        }
        assertThat(noticed).isGreaterThan(1000);
        assertThat(readsAll()).isTrue();
    }

    @Test
    void aDamagedIndexIsNotMergedIntoANewOne() throws IOException {
        pack(5);
        objectStore.files.forEach((_, bytes) -> bytes[10] ^= 1);
        assertThatThrownBy(() -> pack(5)).hasMessageContaining("its SHA-256 is not its name");
        assertThat(objectStore.files).hasSize(2);
    }

    @Test
    void anUnknownVersionIsRefusedByName() {
        byte[] frame = Zstd.compress(Block.newBuilder().setVersion(2).build().toByteArray());
        assertThatThrownBy(() -> Blocks.decode("f", frame))
                .hasMessage("f is in archive format 2, and this release reads only 1");
    }

    private static List<Copy> find(Finder finder, Lookup lookup) throws IOException {
        Finder.Found found = finder.find(0, lookup, () -> false);
        assertThat(found.whole()).isTrue();
        return found.copies();
    }

    private boolean readsAll() {
        Finder finder = new Finder(() -> objectStore);
        try {
            for (Copy copy : model.values()) {
                assertThat(find(finder, lookup(copy))).containsExactly(copy);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** One customer has half of the orders, and so spans slices. Some orders come again, with another row. */
    private void pack(int orders) throws IOException {
        Map<Slice, NavigableMap<ByteString, Copy>> batches =
                new TreeMap<>((a, b) -> Bytes.compare(a.getTo(), b.getTo()));
        for (int order = 0; order < orders; order++) {
            ByteString key = OrderRef.of(anyCustomer(), random.nextInt(2000)).key();
            Copy copy = Copy.newBuilder()
                    .setKey(key)
                    .setRow(OrderRow.newBuilder()
                            .setBasket(Bytes.of(random.nextLong()))
                            .build()
                            .toByteString())
                    .build();
            model.put(key, copy);
            batches.computeIfAbsent(slices.higherEntry(key).getValue(), _ -> new TreeMap<>(Bytes::compare))
                    .put(key, copy);
        }
        for (var batch : batches.entrySet()) {
            Packer packer = new Packer(
                    ShardFiles.orders(objectStore, ARCHIVE, 0),
                    ShardFiles.indexes(objectStore, ARCHIVE, 0),
                    SMALL,
                    Bytes.of(random.nextLong()));
            packer.finish(packer.begin(
                            batch.getKey(), new ArrayList<>(batch.getValue().values()), _ -> false))
                    .forEach(slice -> slices.put(slice.getTo(), slice));
        }
    }

    private String anyCustomer() {
        return random.nextBoolean() ? "regular" : "customer-" + random.nextInt(300);
    }

    private Lookup lookup(Copy copy) {
        return lookup(copy.getKey(), Bytes.next(copy.getKey()), 1);
    }

    private Lookup lookup(ByteString from, ByteString to, int limit) {
        return Lookup.newBuilder()
                .setArchive(ARCHIVE)
                .setFrom(from)
                .setTo(to)
                .setLimit(limit)
                .addAllSlices(
                        slices.subMap(from, false, slices.ceilingKey(to), true).values())
                .build();
    }

    private static final class InMemoryObjects implements ObjectStore {
        final Map<String, byte[]> files = new TreeMap<>();
        final Set<String> touched = new HashSet<>();

        @Override
        public void put(String name, byte[] bytes) {
            assertThat(files.put(name, bytes)).isNull();
        }

        @Override
        public Upload beginUpload(String name) {
            return new Upload() {
                @Override
                public void complete(byte[] bytes) {
                    put(name, bytes);
                }

                @Override
                public void cancel() {
                    throw new UnsupportedOperationException();
                }
            };
        }

        @Override
        public void cancelUploads(String folder) {
            throw new UnsupportedOperationException();
        }

        @Override
        public String identityOf(String name) {
            return "memory";
        }

        @Override
        public List<String> list(String folder) {
            return files.keySet().stream()
                    .filter(name -> name.startsWith(folder + "/"))
                    .toList();
        }

        @Override
        public List<String> children(String folder) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void delete(List<String> names) {
            throw new UnsupportedOperationException();
        }

        @Override
        public byte[] read(String name, int offset, int length) throws IOException {
            touched.add(name);
            byte[] file = files.get(name);
            if (file == null) {
                throw new NoSuchFileException(name);
            }
            return Arrays.copyOfRange(file, offset, Math.min(file.length, offset + length));
        }
    }
}
