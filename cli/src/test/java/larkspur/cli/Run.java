package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A command that has run to its end as a real process. */
record Run(int exitCode, String out, String err) {
    /** Only a hang should ever reach it, also on a busy machine. */
    static final Duration PATIENCE = Duration.ofMinutes(10);

    static ProcessBuilder command(String... arguments) {
        var builder = new ProcessBuilder(Launcher.command(List.of(arguments)));
        builder.environment().keySet().removeIf(name -> name.startsWith(OptionSources.PREFIX));
        // As in the demo: these JVMs are many and short-lived.
        builder.environment().put("LARKSPUR_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
        return builder;
    }

    static Run larkspur(String... arguments) throws IOException, InterruptedException {
        return of(command(arguments), "");
    }

    static Run of(ProcessBuilder command, String input) throws IOException, InterruptedException {
        return of(command, input, PATIENCE);
    }

    static Run of(ProcessBuilder command, String input, Duration patience) throws IOException, InterruptedException {
        Path out = Files.createTempFile("larkspur-", ".out");
        Path err = Files.createTempFile("larkspur-", ".err");
        Process process =
                command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
        try {
            try (var stdin = process.getOutputStream()) {
                stdin.write(input.getBytes(UTF_8));
            }
            assertThat(process.waitFor(patience))
                    .as("%s ends; it printed %s%s", command.command(), Files.readString(out), Files.readString(err))
                    .isTrue();
            return new Run(process.exitValue(), Files.readString(out), Files.readString(err));
        } finally {
            process.destroy();
            Files.delete(out);
            Files.delete(err);
        }
    }

    Run succeeded() {
        assertThat(exitCode).as("%s%s", out, err).isZero();
        return this;
    }

    /** With one line that holds these words, and no stack trace. */
    void failedWith(String... words) {
        assertThat(exitCode).as("%s%s", out, err).isNotZero();
        assertThat(err).hasLineCount(1).contains(words);
    }

    JsonNode json() {
        return Json.MAPPER.readTree(out);
    }
}
