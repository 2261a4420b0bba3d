package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code demo} and {@code chaos}, which bring their own cluster and take it away again. */
class DemoIT {
    /** Each of these commands limits every one of its own waits, and then names the one that failed. */
    private static final Duration WHOLE_RUN = Duration.ofMinutes(20);

    @TempDir
    Path temp;

    @Test
    void theSalePassesAndLeavesNothingBehind() throws Exception {
        Run demo = Run.of(command("demo"), "", WHOLE_RUN).succeeded();

        assertThat(demo.out()).containsSubsequence("goes down", "is back", "SIGKILL", "starts again", "PASSED");
        assertNothingIsLeft();
    }

    @Test
    void aSignalLeavesNothingBehind() throws Exception {
        Process demo = command("demo").redirectErrorStream(true).start();
        try (var output = demo.inputReader()) {
            boolean saleBegan = output.lines().anyMatch(line -> line.contains("goes down"));
            demo.toHandle().destroy();

            assertThat(saleBegan).isTrue();
            assertThat(demo.waitFor(Run.PATIENCE)).isTrue();
        }
        assertNothingIsLeft();
    }

    @Test
    void aShortChaosPassesAndLeavesNothingBehind() throws Exception {
        Run chaos = Run.of(
                        command("chaos", "--seed=1", "--rate=50", "--faults=mute,freeze,roll-back,corrupt-log"),
                        "",
                        WHOLE_RUN)
                .succeeded();

        assertThat(chaos.out())
                .containsSubsequence("The schedule of seed 1", "LONGEST STALL", "P1", "PASSED")
                .containsPattern("mute +\\d+\\.\\d+ s");
        assertNothingIsLeft();
    }

    private ProcessBuilder command(String... arguments) {
        var command = Run.command(arguments);
        command.environment().merge("LARKSPUR_JAVA_OPTS", " -Djava.io.tmpdir=" + temp, String::concat);
        return command;
    }

    private void assertNothingIsLeft() {
        assertThat(temp).isEmptyDirectory();
        assertThat(ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(line -> line.contains(temp.toString()));
    }
}
