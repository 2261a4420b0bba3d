package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsCommandTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        storefront-key=old, Hush4711                | word 2 is not like NAME=VALUE
        storefront-key=old, Hush4711==              | word 2 is not like NAME=VALUE
        storefront-key Hush4711                     | word 1 is not like NAME=VALUE
        token-key=Hush4711 token_key=Hush4711       | token_key is given twice
        """)
    void aSlipIsRefusedBeforeAnythingIsSentAndShowsNoKey(String words, String cause) {
        var error = new StringWriter();

        int exitCode = Larkspur.commandLine(Map.of())
                .setErr(new PrintWriter(error))
                .execute(("settings " + words).split(" ", -1));

        assertThat(exitCode).isEqualTo(2);
        assertThat(error.toString()).contains(cause).doesNotContain("Hush4711");
    }
}
