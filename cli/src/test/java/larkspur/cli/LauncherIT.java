package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The script in a small checkout, whose Maven only counts its runs and hands over the jars under test. */
class LauncherIT {
    private static final Path BUILT = Path.of(System.getProperty("larkspur.launcher"));

    @TempDir
    Path temp;

    private Path checkout;
    private Path source;
    private Path link;

    @BeforeEach
    void makeCheckout() throws IOException {
        checkout = temp.resolve("my checkout");
        source = write(checkout.resolve("node/src/main/A.java"), "one");
        write(checkout.resolve("pom.xml"), "");
        write(checkout.resolve(".mvn/jvm.config"), "");
        write(checkout.resolve("larkspur"), Files.readString(BUILT));
        write(temp.resolve("bin/mvn"), """
                #!/bin/sh
                grep -q broken node/src/main/A.java && echo 'A.java: does not compile' && exit 1
                echo run >>'%s/maven-runs'
                mkdir -p cli/target/larkspur && cp larkspur cli/target/larkspur && cp -R '%s' cli/target/larkspur
                """.formatted(temp, BUILT.resolveSibling("lib")));
        link = Files.createSymbolicLink(temp.resolve("bin/link"), Path.of("../my checkout/larkspur"));
    }

    @Test
    void theLauncherBuildsOnceForTwoCallersAndAgainOnlyWhenContentChanges() throws Exception {
        Callable<Run> caller = () -> version(link);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (var run : threads.invokeAll(List.of(caller, caller))) {
                assertThat(run.get().succeeded().out()).matches("larkspur \\d\\S+ \\(cluster versions? [\\d to]+\\)\n");
            }
        }
        Files.setLastModifiedTime(source, FileTime.fromMillis(0));
        version(link).succeeded();
        assertThat(temp.resolve("maven-runs")).content().hasLineCount(1);

        Files.writeString(source, "two");
        version(link).succeeded();
        assertThat(temp.resolve("maven-runs")).content().hasLineCount(2);
    }

    @Test
    void aBuildInUseOutlastsRebuildsAndItsScriptOutlastsIt() throws Exception {
        version(link).succeeded();
        Path first;
        try (var builds = Files.list(checkout.resolve("cli/target/builds"))) {
            first = builds.findFirst().orElseThrow().toRealPath();
        }
        Process user = command(link, "simulate", "payment", "--port=0", "--data-dir=" + temp.resolve("data"))
                .start();
        try {
            assertThat(user.inputReader().readLine()).contains("listens");
            assertThat(user.info().command().orElseThrow()).endsWith("/bin/java");
            Files.writeString(source, "two");
            version(link).succeeded();
            assertThat(first.resolve("lib")).exists();
        } finally {
            user.destroyForcibly().waitFor();
        }

        Files.writeString(source, "three");
        version(link).succeeded();
        assertThat(first.resolve("lib")).doesNotExist();
        version(first.resolve("larkspur")).succeeded();
    }

    @Test
    void aFailedBuildIsShownAndBlocksNoLaterOne() throws Exception {
        Files.writeString(source, "broken");
        Run failed = version(link);
        assertThat(failed.exitCode()).isOne();
        assertThat(failed.err()).contains("does not compile", "the build failed");

        Files.writeString(source, "mended");
        version(link).succeeded();
    }

    private Run version(Path script) throws IOException, InterruptedException {
        return Run.of(command(script, "--version"), "");
    }

    private ProcessBuilder command(Path script, String... arguments) {
        var command = Run.command(arguments).directory(temp.getRoot().toFile());
        command.command(Stream.concat(Stream.of(script.toString()), Stream.of(arguments))
                .toList());
        command.environment().put("JAVA_HOME", System.getProperty("java.home"));
        command.environment().merge("PATH", temp.resolve("bin").toString(), (old, first) -> first + ":" + old);
        return command;
    }

    private static Path write(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        return Files.setPosixFilePermissions(
                Files.writeString(file, text), PosixFilePermissions.fromString("rwx------"));
    }
}
