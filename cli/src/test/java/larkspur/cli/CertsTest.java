package larkspur.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.transport.Identity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code larkspur certs} makes, judged as a node judges it. */
class CertsTest {
    @TempDir
    Path dir;

    @Test
    void hostsAreTakenAsPeopleTypeThem() throws IOException {
        certs(dir, "https://10.0.0.1:8080/, Node2.Example.com:8080", "::1+shop.example.com");

        assertThat(new Identity(dir.resolve("10.0.0.1")).rehearse("10.0.0.1").at())
                .isAfter(Instant.now());
        assertThat(new Identity(dir.resolve("node2.example.com"))
                        .rehearse("node2.example.com")
                        .at())
                .isAfter(Instant.now());
        Identity both = new Identity(dir.resolve("::1"));
        assertThat(both.rehearse("[::1]")).isEqualTo(both.rehearse("shop.example.com"));
        assertThatThrownBy(() -> both.rehearse("10.0.0.1")).hasMessageContaining("another name");
        for (String key : List.of("ca.key", "10.0.0.1/key.pem")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve(key))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void aLaterRunKeepsTheCa() {
        assertThat(certs(dir, "first")).contains("Made the CA");
        assertThat(certs(dir, "later")).contains("Kept the CA");

        assertThat(dir.resolve("later/ca.pem")).hasSameBinaryContentAs(dir.resolve("first/ca.pem"));
        assertThat(new Identity(dir.resolve("later")).rehearse("later").at()).isAfter(Instant.now());
    }

    @Test
    void aMistakeIsRefusedByName() throws IOException {
        assertThat(certs(dir, "first", "../up")).contains("'../up' is not a host");
        assertThat(certs(dir, "--days=0", "first")).contains("--days must be at least 1");
        assertThat(dir).isEmptyDirectory();

        certs(dir, "first");
        assertThat(certs(dir.resolve("first"), "later")).contains("has ca.pem but no ca.key");
        certs(dir.resolve("other"), "first");
        Files.copy(dir.resolve("other/ca.key"), dir.resolve("ca.key"), StandardCopyOption.REPLACE_EXISTING);
        assertThat(certs(dir, "later")).contains("ca.key is not the key of ca.pem");
    }

    private static String certs(Path out, String... arguments) {
        var said = new StringWriter();
        Larkspur.commandLine(Map.of())
                .setOut(new PrintWriter(said))
                .setErr(new PrintWriter(said))
                .execute(Stream.concat(Stream.of("certs", "--out=" + out), Stream.of(arguments))
                        .toArray(String[]::new));
        return said.toString();
    }
}
