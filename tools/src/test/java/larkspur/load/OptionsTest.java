package larkspur.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class OptionsTest {
    @ParameterizedTest
    @CsvSource({
        "60s,PT1M",
        "5M,PT5M",
        "1h30m,PT90M",
        "1 h 30 min,PT90M",
        "500ms,PT0.5S",
        "90,PT90S",
        "1.5 hours,PT90M",
        "PT1M,PT1M",
        "0,PT0S"
    })
    void readsDurations(String typed, Duration meant) {
        assertThat(new DurationConverter().convert(typed)).isEqualTo(meant);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "s", "-5s", "PT-5S", "1h30", "1:30", "1,5s", "5 weeks", "99999999999d"})
    void refusesOtherDurations(String typed) {
        assertThatThrownBy(() -> new DurationConverter().convert(typed)).hasMessageStartingWith("'" + typed + "' is");
    }

    @ParameterizedTest
    @ValueSource(strings = {"25000", "25,000", "25_000", "25k", "25000/s"})
    void readsRates(String typed) {
        assertThat(new RateConverter().convert(typed)).isEqualTo(25_000);
    }

    @Test
    void flagsWinOverTheFolder(@TempDir Path dir) throws IOException {
        Files.writeString(dir.resolve("cluster.json"), """
                {"storefront_key": "a", "operator_key": "b", "later": 1, "nodes": [{"url": "http://127.0.0.1:1"}]}""");
        SaleOptions options =
                parse("--dir", dir.toString(), "--operator-key=c", "--url=localhost:2/", "--url=HTTP://localhost");

        assertThat(options.nodes())
                .containsExactly(URI.create("http://localhost:2"), URI.create("http://localhost:80"));
        assertThat(options.storefrontKey() + options.operatorKey()).isEqualTo("ac");
        assertThat(options.historyDir()).isEqualTo(dir.resolve("histories"));
        assertThatThrownBy(options::paymentUrls).hasMessageStartingWith("Missing --payment-url");
    }

    @Test
    void saysWhyItFindsNoCluster(@TempDir Path dir) throws IOException {
        assertThatThrownBy(parse()::nodes).hasMessageContaining("--dir");
        assertThatThrownBy(parse("--url=http://localhost/v1")::nodes).hasMessageContaining("is not an address");
        assertThatThrownBy(parse("--dir", dir.toString())::nodes).hasMessageContaining("larkspur up --dir");
        Files.writeString(dir.resolve("cluster.json"), "{\"operator_key\": secret}");
        assertThatThrownBy(parse("--dir", dir.toString())::nodes).hasMessageEndingWith("is not valid JSON, at line 1");
    }

    private static SaleOptions parse(String... args) {
        return CommandLine.populateCommand(new Host(), args).cluster;
    }

    @CommandLine.Command
    static final class Host {
        @CommandLine.Mixin
        SaleOptions cluster;
    }
}
