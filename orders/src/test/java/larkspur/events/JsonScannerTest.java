package larkspur.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

class JsonScannerTest {
    private static final JsonFactory JACKSON = new JsonFactory();
    private static final String DOCUMENT =
            "{\"a\": [0, -1.5e+3, true, {}, []],\n\"é\":{\"b\":null, \"c\":\"\\u0041\\\\\"}}";
    private static final List<String> PIECES = List.of(
            "", "\"", "\\", "{", "}", "[", "]", ",", ":", " ", "\t", "\0", "-", "+", "0", ".", "E", "false", "é");

    @Test
    void skipsExactlyWhatJacksonTakesForJson() {
        Random random = new Random(1);
        int valid = 0;
        for (int i = 0; i < 20_000; i++) {
            StringBuilder json = new StringBuilder(DOCUMENT);
            for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
                int at = random.nextInt(json.length());
                json.replace(at, at + random.nextInt(3), PIECES.get(random.nextInt(PIECES.size())));
            }
            boolean expected = jacksonSkips(json.toString());
            assertThat(skips(json.toString())).as("%s", json).isEqualTo(expected);
            valid += expected ? 1 : 0;
        }
        assertThat(valid).isBetween(1000, 19_000);
    }

    @Test
    void refusesNestingThatWouldOverflowTheStack() {
        assertThat(skips("[".repeat(500) + "]".repeat(500))).isTrue();
        assertThat(skips("[".repeat(100_000) + "]".repeat(100_000))).isFalse();
    }

    private static boolean skips(String json) {
        JsonScanner in = new JsonScanner(json.getBytes(UTF_8));
        try {
            in.skipValue();
            return in.peek() == JsonScanner.END;
        } catch (JsonScanner.Malformed e) {
            return false;
        }
    }

    private static boolean jacksonSkips(String json) {
        try (JsonParser parser = JACKSON.createParser(ObjectReadContext.empty(), json)) {
            parser.nextToken();
            return parser.skipChildren().nextToken() == null;
        } catch (JacksonException e) {
            return false;
        }
    }
}
