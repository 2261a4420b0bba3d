package larkspur.storage;

import static larkspur.storage.Fixtures.effect;
import static larkspur.storage.Fixtures.key;
import static larkspur.storage.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.storage.Effect.Kind;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sorted files, with rows enough for many blocks, sections and merges. */
class SortedDatabaseTest {
    private static final String ROWS = "rows";

    /** Short, as long as a prefix, and longer than a head, so that keys differ before, at and after each. */
    private static final List<String> STEMS = List.of("a", "a-s", "b-ste", "b-stem-of-some-length", "c\u007f\u007f");

    private static final String BLOCK_AND_INDEX =
            "00000013f0040101610131020a612d6c6f6e672d6b657901326b679fe51801200000400008000010"
                    + "8000404200000000a0101040040012000a00010008e1000000000000000000001d0000000161c602be7d";
    private static final String PLACES_AND_RANGES =
            "0000000100000001610000000000000000000000000000001d00000035000000010000000100000002010401620163";

    private final Random random = new Random(1);
    private final NavigableMap<Key, ByteString> model = new TreeMap<>();

    @TempDir
    private Path root;

    private FileDisk disk;
    private Database database;

    @BeforeEach
    void open() {
        disk = new FileDisk(root);
        database = new SortedEngine(disk, Runnable::run).open(ROWS, () -> {});
    }

    @AfterEach
    void close() {
        database.close();
        disk.close();
    }

    @Test
    void readsLikeOneSortedMapThroughMergesAndRestarts() {
        for (int round = 1; round <= 150; round++) {
            // Spells without deletes let files pile up, so that merges leave the oldest out.
            boolean deletes = round % 50 > 35;
            List<Effect> ranges = random.nextInt(4) == 0 ? List.of(randomRange(deletes ? 3000 : 3)) : List.of();
            Map<Key, Effect> rows = new TreeMap<>();
            for (int left = round == 1 ? 30_000 : random.nextInt(400); left > 0; left--) {
                Key key = randomKey(STEMS.get(random.nextInt(STEMS.size())), random.nextInt(20_000));
                boolean delete = random.nextInt(deletes ? 2 : 50) == 0;
                Kind kind = delete ? Kind.DELETE : model.containsKey(key) ? Kind.PUT : Kind.INSERT;
                rows.put(key, new Effect(kind, key, delete ? ByteString.EMPTY : randomValue()));
            }
            write(Stream.concat(ranges.stream(), rows.values().stream()).toList());
            if (round % 40 == 0) {
                close();
                open();
            }
            for (int read = 0; read < 100; read++) {
                Effect range = randomRange(100);
                assertThat(database.get(range.key())).isEqualTo(model.get(range.key()));
                requireRows(range.key(), Key.of(range.value()));
            }
        }
        List.of("a", "b", "c").forEach(table -> requireRows(key(table), key(table + "\u0800")));
    }

    @Test
    void aPrefixMayRunThroughSeveralSections() {
        write(IntStream.range(1_000_000, 1_200_000)
                .mapToObj(row -> effect(Kind.INSERT, "a" + row / 90_000 + "-x" + row, ""))
                .toList());
        for (int prefix = 10; prefix <= 14; prefix++) {
            requireRows(key("a" + prefix + "-x"), key("a" + prefix + "-y"));
            requireRows(key("a" + prefix + "-x0"), key("a" + prefix + "-x2"));
        }
        assertThat(model.keySet()).allMatch(key -> database.get(key) != null);
    }

    @Test
    void aDeletedRangeGivesItsSpaceBack() {
        write(IntStream.range(10_000, 20_000)
                .mapToObj(row -> new Effect(Kind.INSERT, key("a" + row), randomValue()))
                .toList());
        write(List.of(effect(Kind.DELETE_RANGE, "a10001", "b")));
        assertThat(disk.list(ROWS))
                .allMatch(name -> root.resolve(ROWS).resolve(name).toFile().length() < 30_000);
        requireRows(key("a"), key("b"));
    }

    @Test
    void aCheckpointIsCompressedOnlyWhenTheDiskHasLittleRoom() {
        List<Effect> rows = IntStream.range(1_000, 2_000)
                .mapToObj(number -> effect(Kind.INSERT, "a" + number, "x".repeat(200)))
                .toList();
        write(rows);
        try (Database cramped = new SortedEngine(
                        disk, new Merges(Runnable::run, Runnable::run, bytes -> bytes > 1 << 30))
                .open("cramped", () -> {})) {
            cramped.write(SortedEffects.of(rows.stream()), new Position(1, 1));
        }
        assertThat(root.resolve(ROWS + "/000000000001.sst").toFile()).size().isGreaterThan(200_000);
        assertThat(root.resolve("cramped/000000000001.sst").toFile()).size().isLessThan(20_000);
    }

    @Test
    void anUncompressedBlockOfAnyLengthIsInTheFormatOfTheCompressed() {
        for (int length = 1; length < 600; length++) {
            byte[] rows = new byte[length];
            random.nextBytes(rows);
            byte[] stored = new byte[Block.mostStoredBytes(length)];
            ByteBuffer out = ByteBuffer.wrap(stored);
            Block.store(rows, length, Block.Packing.QUICK, out);
            int packed = out.position() - Integer.BYTES - Checksummed.CHECKSUM_BYTES;
            assertThat(LZ4Factory.fastestInstance()
                            .safeDecompressor()
                            .decompress(stored, Integer.BYTES, packed, length))
                    .isEqualTo(rows);
        }
    }

    @Test
    void rowsOutOfOrderAreRefused() {
        for (String second : List.of("a1", "a", "a2")) {
            assertThatThrownBy(() -> database.write(
                            SortedEffects.of(Stream.of(effect(Kind.PUT, "a2", ""), effect(Kind.PUT, second, ""))),
                            new Position(1, 1)))
                    .hasMessageContaining("out of order");
        }
        assertThat(database.checkpoint()).isEqualTo(Position.START);
    }

    /** Stored filters hold these hashes, so with any others the rows of existing folders would not be found. */
    @Test
    void theFormatDoesNotDrift() throws IOException {
        write(List.of(
                effect(Kind.DELETE_RANGE, "b", "c"),
                effect(Kind.INSERT, "a", "1"),
                effect(Kind.PUT, "a-long-key", "2")));
        assertThat(disk.list(ROWS)).containsExactly("000000000001.sst", "000000000002.manifest");
        assertThat(hexOf("000000000001.sst"))
                .isEqualTo(BLOCK_AND_INDEX
                        + "02" + "0000000000000001" + "0000000000000000" + "0000000000000000" + "07ed4853"
                        + PLACES_AND_RANGES + "3c9a323b00000050");
        assertThat(hexOf("000000000002.manifest"))
                .isEqualTo("02" + "0000000000000002" + "00000001" + "0000000000000001"
                        + "3030303030303030303030312e737374" + "20" + "30303030303061363031353465346463" + "21325ad2");
    }

    @Test
    void filesOfVersion1OpenAndGainFingerprints() throws IOException {
        database.close();
        disk.delete(ROWS);
        Path folder = Files.createDirectory(root.resolve(ROWS));
        Files.write(
                folder.resolve("000000000001.sst"),
                HexFormat.of()
                        .parseHex(BLOCK_AND_INDEX + "01" + "0000000000000001" + "0000000000000000" + PLACES_AND_RANGES
                                + "5165d46300000044"));
        Files.write(
                folder.resolve("000000000002.manifest"),
                HexFormat.of()
                        .parseHex(
                                "0100000000000000020000000100000000000000013030303030303030303030312e73737404e59ee1"));
        database = new SortedEngine(disk, Runnable::run).open(ROWS, () -> {});
        assertThat(database.checkpoint()).isEqualTo(new Position(1, 1));
        assertThat(database.get(key("a-long-key"))).isEqualTo(text("2"));
        assertThat(Manifest.read(disk, ROWS).orElseThrow().files())
                .singleElement()
                .matches(file -> file.fingerprint().isPresent());
    }

    @Test
    void aMergeThatCouldNotWriteItsManifestIsThrownThoughNoCheckpointFollows() throws IOException {
        List<Runnable> merges = new ArrayList<>();
        database.close();
        database = new SortedEngine(disk, merges::add).open(ROWS, () -> {});
        write(List.of(new Effect(Kind.INSERT, key("a1"), text("1"))));
        write(List.of(new Effect(Kind.INSERT, key("a2"), text("2"))));
        database.mergeAll();
        // The merged file takes the next number, and its manifest the one after.
        long number = Manifest.read(disk, ROWS).orElseThrow().number() + 2;
        Files.createDirectory(root.resolve(ROWS).resolve(Manifest.nameOf(number, ".manifest")));

        merges.forEach(Runnable::run);

        assertThatThrownBy(database::retryMerges).hasMessageContaining("Could not rename");
    }

    private String hexOf(String name) throws IOException {
        return HexFormat.of().formatHex(Files.readAllBytes(root.resolve(ROWS).resolve(name)));
    }

    private void write(List<Effect> effects) {
        database.write(
                SortedEffects.of(effects.stream()),
                new Position(1, database.checkpoint().index() + 1));
        for (Effect effect : effects) {
            switch (effect.kind()) {
                case INSERT, PUT -> model.put(effect.key(), effect.value());
                case DELETE -> model.remove(effect.key());
                case DELETE_RANGE ->
                    model.subMap(effect.key(), Key.of(effect.value())).clear();
            }
        }
    }

    private void requireRows(Key from, Key to) {
        List<Map.Entry<Key, ByteString>> found = new ArrayList<>();
        try (Cursor cursor = database.cursor(from, to)) {
            for (Key key = cursor.seek(from); key != null; key = cursor.next()) {
                found.add(Map.entry(key, cursor.value()));
            }
        }
        assertThat(found).isEqualTo(List.copyOf(model.subMap(from, to).entrySet()));
    }

    private Effect randomRange(int mostLength) {
        String stem = STEMS.get(random.nextInt(STEMS.size()));
        int start = random.nextInt(20_000);
        Key from = randomKey(stem, start);
        return new Effect(Kind.DELETE_RANGE, from, text(stem + (100_001 + start + random.nextInt(mostLength))));
    }

    /** Some are cut short, which makes them the prefixes of others. */
    private Key randomKey(String stem, int number) {
        String digits = String.valueOf(100_000 + number);
        return key(stem + (random.nextInt(100) == 0 ? digits.substring(0, random.nextInt(3, 6)) : digits));
    }

    private ByteString randomValue() {
        byte[] value = new byte[random.nextInt(random.nextInt(500) == 0 ? 20_000 : 100)];
        random.nextBytes(value);
        return ByteString.copyFrom(value);
    }
}
