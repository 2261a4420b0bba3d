package larkspur.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import larkspur.platform.Disk;
import larkspur.storage.Cut;
import larkspur.storage.Database;
import larkspur.storage.Draft;
import larkspur.storage.Effect;
import larkspur.storage.FileDisk;
import larkspur.storage.Merges;
import larkspur.storage.Position;
import larkspur.storage.Rows;
import larkspur.storage.SortedEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Sealed files must take no disk space or descriptors that the node can't spare. */
class SealedFileLimitsTest {
    private static final int DESCRIPTORS = 400;

    @Test
    void aShortDiskGetsTheRoomOfDeletedSealedRowsBack() {
        Random random = new Random(1);
        try (Database database = open(new SimulatedDisk(random), 1 << 20, true)) {
            Rows rows = new Rows(database);
            Draft draft = new Draft(rows);
            for (int number = 0; number < 20_000; number++) {
                draft.write(Effect.Kind.INSERT, Diary.keyIn(Diary.UNSEALED, number), ByteString.copyFromUtf8("open"));
            }
            seal(rows, draft, 300, 20_000);
            long fullBytes = database.storedBytes();
            assertThat(fullBytes).isGreaterThan(300 * 20_000);

            for (int number = 0; number < 300; number++) {
                draft.write(Effect.Kind.DELETE, Diary.keyIn(Diary.TICKETS, number), ByteString.EMPTY);
            }
            commit(rows, draft);
            rows.checkpointNow();
            database.retryMerges();

            assertThat(database.storedBytes()).isLessThan(fullBytes / 2);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void moreSealedFilesAreReadThanTheProcessMayOpen(@TempDir Path folder) throws IOException, InterruptedException {
        try (FileDisk disk = new FileDisk(folder);
                Database database = open(disk, 1, false)) {
            Rows rows = new Rows(database);
            seal(rows, new Draft(rows), DESCRIPTORS, 10);
        }

        readAll(folder, DESCRIPTORS).requireSuccess();
    }

    private record Ending(int exitCode, String output) {
        void requireSuccess() {
            assertThat(exitCode).as(output).isZero();
        }
    }

    /** In a process of its own, which may have so many descriptors. */
    private static Ending readAll(Path folder, int descriptors) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n " + descriptors + " && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        SealedFileLimitsTest.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Ending(process.waitFor(), output);
    }

    static void main(String[] arguments) {
        try (FileDisk disk = new FileDisk(Path.of(arguments[0]));
                Database database = open(disk, 1, false)) {
            Draft draft = new Draft(new Rows(database));
            for (int number = 0; number < DESCRIPTORS; number++) {
                if (draft.get(Diary.keyIn(Diary.TICKETS, number)) == null) {
                    throw new IllegalStateException("row " + number + " is missing");
                }
            }
        }
    }

    private static Database open(Disk disk, int fileBytes, boolean shortOfDisk) {
        Merges merges = new Merges(Runnable::run, Runnable::run, _ -> shortOfDisk);
        return new SortedEngine(disk, merges, Diary.sealing(Long.MAX_VALUE, fileBytes)).open("rows", () -> {});
    }

    /** Writes finished rows that no compression shrinks. */
    private static void seal(Rows rows, Draft draft, int count, int bytes) {
        Random random = new Random(1);
        for (int number = 0; number < count; number++) {
            byte[] text = new byte[bytes];
            random.nextBytes(text);
            draft.write(Effect.Kind.INSERT, Diary.keyIn(Diary.TICKETS, number), Diary.row(Diary.FINISHED, 1, text));
        }
        commit(rows, draft);
        Cut.SEAL.begin(draft);
        commit(rows, draft);
        rows.checkpointNow();
    }

    private static void commit(Rows rows, Draft draft) {
        var _ = draft.seal();
        draft.commit(new Position(1, rows.applied().index() + 1));
    }
}
