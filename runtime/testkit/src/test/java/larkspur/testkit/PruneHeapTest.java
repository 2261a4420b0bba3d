package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import larkspur.storage.Cut;
import org.junit.jupiter.api.Test;

/** In a process of its own, since other tests share this one's heap. */
class PruneHeapTest {
    private static final int RUNS = 60;
    private static final int DELETES = 100_000;

    @Test
    void aPruneNeedsNoMemoryForEachDeleteInEachRun() throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx96m",
                        "-XX:+UseSerialGC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PruneHeapTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    /** Each run has one file, which loses its first row and keeps its last. All other deletes lie between the two. */
    static void main() {
        SimulatedDisk disk = new SimulatedDisk(new Random(1));
        try (DiaryStore store = new DiaryStore(disk)) {
            for (int run = 0; run < RUNS; run++) {
                for (int number : List.of(run, DELETES + run)) {
                    store.put(Diary.keyIn(Diary.TICKETS, number), Diary.row(Diary.FINISHED, run, new byte[0]));
                }
                store.commit();
                store.cut(Cut.SEAL);
            }
            List<String> before = DiaryStore.sealedNames(disk);

            for (int number = 0; number < DELETES; number++) {
                store.delete(Diary.keyIn(Diary.TICKETS, number));
            }
            store.commit();
            store.rows.checkpointNow();
            store.rows.database().mergeAll();

            assertThat(DiaryStore.sealedNames(disk)).hasSize(RUNS).doesNotContainAnyElementsOf(before);
            store.checkAllRows();
        }
    }
}
