package larkspur.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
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
    void aQueryIsRefusedWithoutBeingQuoted() {
        assertThatThrownBy(() -> Checks.requireHttp("--payment-url", URI.create("https://pay?key=sesame")))
                .hasMessageContaining("query")
                .hasMessageNotContaining("sesame");
    }

    private static void check(String url, String... options) {
        CommandLine.populateCommand(new TlsOptions(), options).checkProvider("--payment-url", URI.create(url));
    }
}
