package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import larkspur.node.ThreadPriorities.Task;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadPrioritiesTest {
    private final ThreadPriorities priorities = new ThreadPriorities();

    @Test
    void theCompilerGivesWayOnlyOnceABusyLoopHasLeftItLittleToDo() {
        assertThat(lowered(10, 10)).containsExactly("merges");
        assertThat(lowered(2000, 2000)).containsExactly("merges");
        assertThat(lowered(4000, 2100)).containsExactly("C2 CompilerThre", "merges");
    }

    @Test
    void aCompilerThatGetsLittleOnlyBecauseTheWholeNodeDoesIsSpared() {
        assertThat(lowered(600, 4400, 200)).containsExactly("merges");
        assertThat(lowered(1200, 8800, 210)).containsExactly("C2 CompilerThre", "merges");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theKernelLowersTheCheckpointsThreadAndNoOther() throws Exception {
        int usual = niceOfThisThread();
        FutureTask<Integer> nice = new FutureTask<>(() -> {
            priorities.lower();
            return niceOfThisThread();
        });
        Thread.ofPlatform().name("checkpoints").start(nice);

        assertThat(nice.get()).isGreaterThanOrEqualTo(10);
        assertThat(niceOfThisThread()).isEqualTo(usual);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theLoopGetsAShortSliceAndKeepsItsPriority() throws Exception {
        Path scheduling = Path.of("/proc/thread-self/sched");
        assumeTrue(
                Files.exists(scheduling) && Files.readString(scheduling).contains("se.slice"),
                "The kernel shows no slices");
        int usual = niceOfThisThread();
        FutureTask<String> slice = new FutureTask<>(() -> {
            priorities.lower();
            assertThat(niceOfThisThread()).isEqualTo(usual);
            return Files.readString(scheduling);
        });
        Thread.ofPlatform().name("loop-of-a-test").start(slice);

        assertThat(slice.get()).containsPattern("se.slice *: *300000\n");
    }

    private List<String> lowered(long loopMillis, long compilerMillis) {
        return lowered(loopMillis, 0, compilerMillis);
    }

    private List<String> lowered(long loopMillis, long loopWaitMillis, long compilerMillis) {
        return priorities
                .background(List.of(
                        new Task(1, "loop-1-1", loopMillis * 1_000_000, loopWaitMillis * 1_000_000),
                        new Task(2, "C2 CompilerThre", compilerMillis * 1_000_000, 0),
                        new Task(3, "merges", 0, 0),
                        new Task(4, "relief-merges", 0, 0)))
                .stream()
                .map(Task::name)
                .toList();
    }

    private static int niceOfThisThread() throws IOException {
        String stat = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
