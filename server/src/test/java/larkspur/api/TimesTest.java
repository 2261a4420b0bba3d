package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimesTest {
    private static final DateTimeFormatter JDK =
            DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);

    @Test
    void aTimeBeyondTheYear9999IsWrittenAsItsEnd() {
        assertThat(new Times().ascii(Long.MAX_VALUE)).asString(UTF_8).isEqualTo("9999-12-31T23:59:59.999Z");
    }

    @Test
    void agreesWithTheJdkWithinAMinuteAndAcrossOthers() {
        Times times = new Times();
        Random random = new Random(1);
        long millis = Instant.parse("2027-12-31T23:59:00Z").toEpochMilli();
        for (int i = 0; i < 10_000; i++) {
            long next = millis + random.nextLong(-20_000, 20_001) / 1000 * (i % 2 == 0 ? 1000 : 997);
            byte[] json = Json.object(out -> times.write(out.writeName("at"), next));
            assertThat(new String(json, UTF_8)).isEqualTo("{\"at\":\"%s\"}\n", JDK.format(Instant.ofEpochMilli(next)));
            millis = next;
        }
    }
}
