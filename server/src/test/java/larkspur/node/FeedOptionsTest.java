package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.util.Throwables.getStackTrace;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import larkspur.feed.FeedSettings;
import larkspur.feed.ProducerSettings;
import larkspur.intake.feed.FeedMode;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Nothing is sent. */
class FeedOptionsTest {
    private static final String BROKERS = "--feed=127.0.0.1:1";
    private static final String LOGIN =
            "sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username=\"shop\" ";

    @Test
    void onlyTheWordOffTurnsItOff() {
        assertThat(setup()).isEqualTo(FeedSettings.NONE);
        assertThat(setup("--feed=OFF").mode()).isEqualTo(FeedMode.OFF);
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                LOGIN + "password=\"my\"Secret99\";",
                LOGIN + "password=my Secret99;",
                LOGIN + "password=\"my\nSecret99\";",
                "ssl.keystore.key=-----BEGIN PRIVATE KEY-----\nSecret99\n"
            })
    void refusesABrokenSecretWithoutQuotingIt(String lines, @TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("kafka.properties"), lines);

        assertThatThrownBy(() -> setup(BROKERS, "--feed-properties=" + file))
                .hasMessageContaining("backslash")
                .satisfies(refusal -> assertThat(getStackTrace(refusal)).doesNotContain("Secret99"));
    }

    @Test
    void takesAPasswordWithAnEscapedQuote(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("kafka.properties"), LOGIN + "password=\"my\\\\\"Secret99\";");

        assertThat(setup(BROKERS, "--feed-properties=" + file).mode()).isEqualTo(FeedMode.ON);
    }

    /** KafkaJS, the usual client of Node.js, stops for good at any other codec but gzip. */
    @Test
    void eventsAreNotCompressedUnlessThatIsAsked() {
        assertThat(new ProducerConfig(ProducerSettings.of(setup(BROKERS))).getString("compression.type"))
                .isEqualTo("none");
    }

    private static FeedSettings setup(String... arguments) {
        return CommandLine.populateCommand(new FeedOptions(), arguments).settings();
    }
}
