package larkspur.storage;

import static larkspur.storage.Fixtures.effect;
import static larkspur.storage.Fixtures.key;
import static larkspur.storage.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever has happened to a store's files, a replica opens with the rows of its checkpoint, or is rebuilt. */
class DamagedRowsTest {
    private static final String ROWS = "stores/s/rows";
    private static final int CHECKPOINTS = 2;
    private static final int BYTES_TRIED = Integer.getInteger("bytesTried", 16);

    private final Map<String, byte[]> sound = new HashMap<>();
    private Path rows;
    private FileDisk disk;
    private SortedEngine engine;
    private StoreFolder folder;

    @BeforeEach
    void writeOneRowForEachCheckpoint(@TempDir Path root) throws IOException {
        rows = root.resolve(ROWS);
        disk = new FileDisk(root);
        engine = new SortedEngine(disk, Fixtures.MERGES);
        folder = new StoreFolder(disk, engine, "s");
        writeCheckpoints("paid");
        for (String name : disk.list(ROWS)) {
            sound.put(name, Files.readAllBytes(rows.resolve(name)));
        }
    }

    private void writeCheckpoints(String value) {
        try (Database database = folder.recover(true).database()) {
            for (int index = 1; index <= CHECKPOINTS; index++) {
                database.write(
                        SortedEffects.of(Stream.of(effect(Effect.Kind.PUT, "order" + index, value))),
                        new Position(1, index));
            }
        }
    }

    @AfterEach
    void close() {
        disk.close();
    }

    @Test
    void anyFileMayBeMissing() throws IOException {
        for (String name : sound.keySet()) {
            restore();
            Files.delete(rows.resolve(name));
            requireSoundOrRebuilt(name + " is missing");
        }
    }

    @Test
    void anyFileMayBeCutShort() throws IOException {
        for (var file : sound.entrySet()) {
            for (int length : new int[] {0, file.getValue().length / 2, file.getValue().length * 9 / 10}) {
                restore();
                Files.write(rows.resolve(file.getKey()), Arrays.copyOf(file.getValue(), length));
                requireSoundOrRebuilt(file.getKey() + " is cut to " + length);
            }
        }
    }

    @Test
    void anyByteMayBeWrong() throws IOException {
        for (var file : sound.entrySet()) {
            int length = file.getValue().length;
            for (int at = 0; at < length; at += Math.ceilDiv(length, BYTES_TRIED)) {
                restore();
                byte[] bytes = file.getValue().clone();
                bytes[at] ^= 1;
                Files.write(rows.resolve(file.getKey()), bytes);
                requireSoundOrRebuilt("byte " + at + " of " + file.getKey() + " is wrong");
            }
        }
    }

    /** Names start again when a replica is rebuilt. These files differ only in a value, and have the same sizes and indexes. */
    @Test
    void anyFileMayBeASoundOneFromAnEarlierLifeOfTheReplica() throws IOException {
        Map<String, byte[]> earlier = new HashMap<>();
        disk.delete("stores/s");
        writeCheckpoints("owed");
        for (String name : disk.list(ROWS)) {
            earlier.put(name, Files.readAllBytes(rows.resolve(name)));
        }
        assertThat(earlier.keySet()).isEqualTo(sound.keySet());
        for (var file : earlier.entrySet()) {
            restore();
            Files.write(rows.resolve(file.getKey()), file.getValue());
            requireSoundOrRebuilt(file.getKey() + " is from a backup");
        }
    }

    @Test
    void aScrubFindsAnyWrongByteInFilesThatAreOpen() throws IOException {
        try (Database database = folder.recover(true).database()) {
            for (var file : sound.entrySet()) {
                for (int at = 0; at < file.getValue().length; at++) {
                    byte[] bytes = file.getValue().clone();
                    bytes[at] ^= 1;
                    Files.write(rows.resolve(file.getKey()), bytes);
                    assertThatThrownBy(() -> scrub(database), "byte %d of %s", at, file.getKey())
                            .isInstanceOf(Corruption.class);
                    Files.write(rows.resolve(file.getKey()), file.getValue());
                    scrub(database);
                }
            }
        }
    }

    private static void scrub(Database database) {
        while (!database.scrub(20)) {
            Thread.onSpinWait();
        }
    }

    private void restore() throws IOException {
        disk.delete("stores/s");
        Files.createDirectories(rows);
        for (var file : sound.entrySet()) {
            Files.write(rows.resolve(file.getKey()), file.getValue());
        }
    }

    private void requireSoundOrRebuilt(String damage) {
        try {
            requireRowsOfTheCheckpoint(damage);
        } catch (Corruption foundByARead) {
            requireRowsOfTheCheckpoint(damage);
        }
    }

    private void requireRowsOfTheCheckpoint(String damage) {
        Rows opened = folder.recover(true);
        if (opened.areLost()) {
            assertThat(opened.checkpoint().index()).as(damage).isIn(0L, (long) CHECKPOINTS);
            return;
        }
        try (Database database = opened.database()) {
            long checkpoint = database.checkpoint().index();
            assertThat(checkpoint).as(damage).isEqualTo(CHECKPOINTS);
            for (int index = 1; index <= CHECKPOINTS; index++) {
                assertThat(database.get(key("order" + index))).as(damage).isEqualTo(text("paid"));
            }
        }
    }
}
