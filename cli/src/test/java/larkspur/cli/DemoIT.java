package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    @TempDir
    Path temp;

    @Test
    void theSalePassesAndLeavesNothingBehind() throws Exception {
        Run demo = Run.of(demo(), "").succeeded();

        assertThat(demo.out()).containsSubsequence("goes down", "is back", "SIGKILL", "starts again", "PASSED");
        assertNothingIsLeft();
    }

    @Test
    void aSignalLeavesNothingBehind() throws Exception {
        Process demo = demo().redirectErrorStream(true).start();
        try (var output = demo.inputReader()) {
            boolean saleBegan = output.lines().anyMatch(line -> line.contains("goes down"));
            demo.toHandle().destroy();

            assertThat(saleBegan).isTrue();
            assertThat(demo.waitFor(Run.PATIENCE)).isTrue();
        }
        assertNothingIsLeft();
    }

    private ProcessBuilder demo() {
        var command = Run.command("demo");
        command.environment().put("LARKSPUR_JAVA_OPTS", "-Djava.io.tmpdir=" + temp);
        return command;
    }

    private void assertNothingIsLeft() {
        assertThat(temp).isEmptyDirectory();
        assertThat(ProcessHandle.allProcesses().flatMap(process -> process.info().commandLine().stream()))
                .noneMatch(line -> line.contains(temp.toString()));
    }
}
