package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import larkspur.feed.Feed;
import larkspur.intake.feed.FeedMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Nothing is sent. */
class FeedOptionsTest {
    private static final String BROKERS = "--feed=127.0.0.1:1";

    @Test
    void onlyTheWordOffTurnsItOff() {
        assertThat(setup()).isEqualTo(Feed.Setup.NONE);
        assertThat(setup("--feed=OFF")).isEqualTo(Feed.Setup.OFF);
        assertThat(setup("--feed=127.0.0.1:1, [::1]:2").mode()).isEqualTo(FeedMode.ON);
    }

    @ParameterizedTest
    @CsvSource({
        "--feed=localhost,--feed-topic=orders,like kafka1:9092",
        "--feed=kafka://localhost:1,--feed-topic=orders,like kafka1:9092",
        "--feed=localhost:70000,--feed-topic=orders,like kafka1:9092",
        "--feed=localhost:1,--feed-topic=my orders,--feed-topic must be",
        "--feed=localhost:1,--feed-properties=no-such-file,no-such-file",
        "--feed=,--feed-properties=no-such-file,needs --feed"
    })
    void namesTheMistake(String first, String second, String advice) {
        assertThatThrownBy(() -> setup(first, second)).hasMessageContaining(advice);
    }

    @ParameterizedTest
    @CsvSource({
        "acks=1,can't be changed",
        "transactional.id=x,transactional.id",
        "partitioner.ignore.keys=true,partitioner.ignore.keys",
        "security.protocl=SSL,security.protocl",
        "security.protocol=TLS,security.protocol",
        "linger.ms=soon,linger.ms",
        "bootstrap.servers=localhost:1,comes from --feed"
    })
    void namesTheSettingAtFault(String line, String advice, @TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("kafka.properties"), "ssl.key.password=hunter2\n" + line);

        assertThatThrownBy(() -> setup(BROKERS, "--feed-properties=" + file))
                .hasMessageStartingWith("--feed-properties: ")
                .hasMessageContaining(advice)
                .hasMessageNotContaining("hunter2");
    }

    private static Feed.Setup setup(String... arguments) {
        return CommandLine.populateCommand(new FeedOptions(), arguments).setup();
    }
}
