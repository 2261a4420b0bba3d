package larkspur.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PlainProvidersTest {
    @Test
    void plainTextBeyondLoopbackMustBeAskedFor() {
        assertThatThrownBy(() -> check("http://192.0.2.1:9100"))
                .hasMessageContainingAll("--payment-url", "https://", "--allow-plaintext");
        assertThatCode(() -> {
                    check("http://192.0.2.1:9100", "--allow-plaintext");
                    check("https://192.0.2.1");
                    check("http://127.0.0.2:9100");
                    check("http://[::1]:9100");
                })
                .doesNotThrowAnyException();
    }

    @Test
    void aBucketInPlainTextBeyondLoopbackMustBeAskedFor() {
        assertThatThrownBy(() -> openBucket("--archive-endpoint=http://192.0.2.1"))
                .hasMessageContainingAll("--archive-endpoint", "https://", "--allow-plaintext");
        assertThatCode(() -> {
                    openBucket("--archive-endpoint=http://192.0.2.1", "--allow-plaintext");
                    openBucket("--archive-endpoint=https://192.0.2.1");
                    openBucket("--archive-endpoint=http://127.0.0.1");
                })
                .doesNotThrowAnyException();
    }

    private static void openBucket(String... options) {
        NodeCommand node = new NodeCommand();
        Stream<String> usual = Stream.of(
                "--data-dir=unused",
                "--cluster-secret=secret",
                "--archive=s3://orders",
                "--archive-access-key=access",
                "--archive-secret-key=secret");
        new CommandLine(node)
                .registerConverter(Duration.class, _ -> Duration.ofDays(1))
                .parseArgs(Stream.concat(usual, Stream.of(options)).toArray(String[]::new));
        var _ = node.archive();
    }

    @Test
    void aQueryIsRefusedWithoutBeingQuoted() {
        assertThatThrownBy(() -> Checks.requireHttp("--payment-url", URI.create("https://pay?key=sesame")))
                .hasMessageContaining("query")
                .hasMessageNotContaining("sesame");
    }

    private static void check(String url, String... options) {
        CommandLine.populateCommand(new TlsOptions(), options).checkProvider("--payment-url", URI.create(url));
    }
}
