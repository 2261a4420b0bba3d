package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Random;
import java.util.stream.IntStream;
import larkspur.storage.Cursor;
import larkspur.storage.Database;
import larkspur.storage.Effect;
import larkspur.storage.Key;
import larkspur.storage.Position;
import larkspur.storage.SortedEffects;
import larkspur.storage.SortedEngine;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A step of a split scans each queue from its start, and can pause only at a row that it has found. */
class DrainedQueueTest {
    private static final int ROWS = 100_000;

    @Test
    @ExpectedToFail(
            value = "It steps over every deleted row until a merge drops them",
            withExceptions = KnownFailure.class)
    void theLastRowOfADrainedQueueIsFoundWithoutReadingTheOthers() {
        SimulatedDisk disk = new SimulatedDisk(new Random(1));
        try (Database unmerged = new SortedEngine(disk, _ -> {}).open("rows", () -> {})) {
            unmerged.write(effects(Effect.Kind.INSERT, ROWS + 1), new Position(1, 1));
            unmerged.write(effects(Effect.Kind.DELETE, ROWS), new Position(1, 2));
            long before = disk.readBytes();

            try (Cursor queue = unmerged.cursor(key(0), key(ROWS + 1))) {
                assertThat(queue.seek(key(0))).isEqualTo(key(ROWS));
            }

            KnownFailure.of(() -> assertThat(disk.readBytes() - before).isLessThan(64 << 10));
        }
    }

    private static SortedEffects effects(Effect.Kind kind, int rows) {
        return SortedEffects.of(IntStream.range(0, rows).mapToObj(row -> new Effect(kind, key(row), ByteString.EMPTY)));
    }

    private static Key key(int row) {
        return Key.of(ByteString.copyFromUtf8("q" + (ROWS + row)));
    }
}
