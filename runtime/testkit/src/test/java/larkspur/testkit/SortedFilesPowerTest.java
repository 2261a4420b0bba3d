package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Random;
import java.util.stream.IntStream;
import larkspur.storage.Database;
import larkspur.storage.Effect;
import larkspur.storage.Key;
import larkspur.storage.Position;
import larkspur.storage.SortedEffects;
import larkspur.storage.SortedEngine;
import org.junit.jupiter.api.Test;

/** The real engine, on a disk that loses power before each of its changes in turn. */
class SortedFilesPowerTest {
    /** Enough for two merges. */
    private static final int CHECKPOINTS = 40;

    private static final int ROWS_IN_CHECKPOINT = 50;

    @Test
    void aLossOfPowerKeepsEveryFinishedCheckpointAndNoPartOfAnother() {
        int written = 0;
        for (int change = 1; written < CHECKPOINTS; change++) {
            SimulatedDisk disk = new SimulatedDisk(new Random(change));
            disk.losePowerAtChange(change, () -> {});
            written = writeUntilPowerFails(disk);
            disk.losePower();
            try (Database database = open(disk)) {
                long reached = database.checkpoint().index();
                assertThat(reached).isBetween((long) written, written + 1L);
                for (int row = 0; row < CHECKPOINTS * ROWS_IN_CHECKPOINT; row += 7) {
                    assertThat(database.get(Key.of(name(row))))
                            .isEqualTo(row < reached * ROWS_IN_CHECKPOINT ? name(row) : null);
                }
                if (written == CHECKPOINTS) {
                    assertThat(disk.list("rows")).hasSizeLessThan(CHECKPOINTS / 2);
                }
            }
        }
    }

    private static int writeUntilPowerFails(SimulatedDisk disk) {
        int written = 0;
        try (Database database = open(disk)) {
            for (; written < CHECKPOINTS; written++) {
                database.write(
                        SortedEffects.of(
                                IntStream.range(written * ROWS_IN_CHECKPOINT, (written + 1) * ROWS_IN_CHECKPOINT)
                                        .mapToObj(row -> new Effect(Effect.Kind.INSERT, Key.of(name(row)), name(row)))),
                        new Position(1, written + 1));
            }
        } catch (SimulatedDisk.PowerCut _) {
            // The caller checks what is left.
        }
        return written;
    }

    private static Database open(SimulatedDisk disk) {
        return new SortedEngine(disk, Runnable::run).open("rows", () -> {});
    }

    private static ByteString name(int row) {
        return ByteString.copyFromUtf8("a" + (10_000 + row));
    }
}
