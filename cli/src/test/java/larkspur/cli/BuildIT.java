package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/** What the folder that a release ships must hold. */
class BuildIT {
    private final Path lib = Path.of(System.getProperty("larkspur.launcher")).resolveSibling("lib");

    @Test
    void theBuildIsUnder110MiB() throws IOException {
        try (Stream<Path> files = Files.walk(lib)) {
            assertThat(files.mapToLong(file -> file.toFile().length()).sum()).isLessThan(110L << 20);
        }
    }

    @Test
    void theBuildHasRocksDbForLinuxAndMacOsOnBothArchitectures() throws IOException {
        try (ZipFile jar = new ZipFile(lib.resolve("org.rocksdb.rocksdbjni.jar").toFile())) {
            assertThat(jar.stream().map(ZipEntry::getName))
                    .contains(
                            "org/rocksdb/RocksDB.class",
                            "librocksdbjni-linux64.so",
                            "librocksdbjni-linux-aarch64.so",
                            "librocksdbjni-osx-x86_64.jnilib",
                            "librocksdbjni-osx-arm64.jnilib");
        }
    }
}
