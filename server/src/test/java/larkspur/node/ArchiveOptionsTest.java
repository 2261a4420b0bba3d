package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import larkspur.archive.ArchiveSettings;
import larkspur.replication.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Nothing is started or sent. */
class ArchiveOptionsTest {
    private static final Path DATA = Path.of("/data");

    @ParameterizedTest
    @CsvSource({"64MiB,67108864", "1.5 gib,1610612736", "20GB,20000000000", "500M,500000000"})
    void readsSizesAsPeopleTypeThem(String typed, long bytes) {
        assertThat(parse("--disk-limit", typed).diskLimitBytes()).hasValue(bytes);
    }

    @ParameterizedTest
    @CsvSource({
        "--disk-limit,20,like 500MB",
        "--disk-limit,1MiB,at least 64MiB",
        "--archive,/data/../data/archive,outside --data-dir",
        "--archive,gs://bucket,like s3://BUCKET",
        "--archive,s3://bucket,needs --archive-endpoint",
        "--archive-endpoint,http://127.0.0.1:1,needs --archive"
    })
    void namesTheMistake(String option, String typed, String advice) {
        assertThatThrownBy(() -> List.of(
                        parse(option, typed).diskLimitBytes(),
                        parse(option, typed).settings(DATA)))
                .hasMessageContaining(advice);
    }

    /** As for the setting, whose value the manual has operators copy to their nodes' files. */
    @Test
    void offIsNoFolder() {
        assertThat(parse("--archive", "off").settings(DATA)).isEqualTo(ArchiveSettings.NONE);
    }

    @Test
    void withoutThemNothingChanges(@TempDir Path folder) {
        assertThat(parse().settings(DATA)).isEqualTo(ArchiveSettings.NONE);
        assertThat(new DiskRoom(folder, parse().diskLimitBytes()).limits()).isEqualTo(Limits.PRODUCTION);
    }

    @Test
    void aSmallLimitGetsASmallLog(@TempDir Path folder) {
        Limits limits = new DiskRoom(folder, OptionalLong.of(64 << 20)).limits();
        assertThat(limits.segmentBytes() * limits.keptSegments()).isEqualTo(8 << 20);
    }

    private static ArchiveOptions parse(String... arguments) {
        ArchiveOptions options = new ArchiveOptions();
        new CommandLine(options)
                .registerConverter(Duration.class, text -> Duration.parse("PT" + text))
                .parseArgs(arguments);
        return options;
    }
}
