package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Works on a copy of the build, so that no other test meets its caches. */
class AotCacheIT {
    private static final Pattern CACHE = Pattern.compile("larkspur\\.cache = (.*)");

    /** A training computes for two minutes on a core of its own, and here it shares its cores with every other test. */
    private static final Duration TRAINING_PATIENCE = Duration.ofMinutes(20);

    @TempDir
    Path dir;

    @Test
    void aCacheThatIsDamagedOrForeignCostsOnlyTime() throws Exception {
        Path launcher = copyOfTheBuild();
        Matcher named = CACHE.matcher(showSettings(launcher).err());
        assertThat(named.find()).isTrue();

        Files.writeString(Path.of(named.group(1)), "not a cache".repeat(1000));
        Run run = showSettings(launcher);

        assertThat(run.out()).startsWith("Usage: larkspur node");
        assertThat(run.err()).contains("larkspur.cached = true").doesNotContain("sharing");
    }

    /** Code for the processor that made the cache would crash a node on an older one. */
    @Test
    void aCacheHoldsNoMachineCode() throws Exception {
        Path launcher = copyOfTheBuild();
        Run.of(Run.command().command(List.of(launcher.toString(), "train")), "", TRAINING_PATIENCE)
                .succeeded();

        Run run = helpWith(launcher, "-XX:AOTMode=on -XX:+AOTAdapterCaching -Xlog:aot+codecache*=debug");

        assertThat(run.out()).contains("AOT Code Cache is empty").doesNotContain("AOT code entries");
    }

    private Path copyOfTheBuild() throws IOException {
        Path built = Path.of(System.getProperty("larkspur.launcher"));
        Files.createSymbolicLink(dir.resolve("lib"), built.resolveSibling("lib"));
        return Files.copy(built, dir.resolve("larkspur"));
    }

    private static Run showSettings(Path launcher) throws IOException, InterruptedException {
        return helpWith(launcher, "-XshowSettings:properties");
    }

    private static Run helpWith(Path launcher, String javaOptions) throws IOException, InterruptedException {
        ProcessBuilder command = Run.command().command(List.of(launcher.toString(), "node", "--help"));
        command.environment().put("LARKSPUR_JAVA_OPTS", javaOptions);
        return Run.of(command, "").succeeded();
    }
}
