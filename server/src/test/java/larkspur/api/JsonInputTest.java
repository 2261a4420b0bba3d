package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import larkspur.api.JsonInput.Shape;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** Jackson is the judge of what is JSON, and of what it says. */
class JsonInputTest {
    private static final Shape SHAPE = Shape.requiring("text", "numbers").allowing("note");
    private static final String BODY = "{\"text\": \"Zoë\", \"numbers\": [0, -12, 345],\n\"note\":\"a\"}";
    private static final List<String> PIECES = List.of(
            "\"",
            "\\",
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            " ",
            "\t",
            "\r",
            "\0",
            "-",
            "+",
            "0",
            "7",
            ".5",
            "e3",
            "null",
            "true",
            "\\\"",
            "\\\\",
            "\\n",
            "\\u0074",
            "\\u00",
            "\\ud83c\\udf38",
            "🌸",
            "9".repeat(19),
            "/**/");

    @Test
    void readsWhatJacksonReadsAndCallsOnlyBrokenJsonBroken() {
        Random random = new Random(1);
        int accepted = 0;
        for (int i = 0; i < 20_000; i++) {
            String body = new String(mutate(mutate(BODY, random), random).getBytes(UTF_8), UTF_8);
            try {
                Map<String, Object> values = read(body);
                assertThat(JsonMapper.shared().writeValueAsString(values))
                        .as(body)
                        .isEqualTo(JsonMapper.shared().readTree(body).toString());
                accepted++;
            } catch (Problem problem) {
                if (String.valueOf(problem.getMessage()).matches("body (is not valid|ends|goes on).*")) {
                    assertThat(isJson(body)).as(body).isFalse();
                }
            }
        }
        assertThat(accepted).isBetween(1000, 19_000);
    }

    private static String mutate(String body, Random random) {
        int at = random.nextInt(body.length() + 1);
        return switch (random.nextInt(3)) {
            case 0 -> body.substring(0, at) + PIECES.get(random.nextInt(PIECES.size())) + body.substring(at);
            case 1 -> body.substring(0, at) + body.substring(Math.min(at + 1, body.length()));
            default -> body;
        };
    }

    private static Map<String, Object> read(String body) {
        Map<String, Object> values = new LinkedHashMap<>();
        JsonInput in = new JsonInput(body.getBytes(UTF_8));
        in.document(SHAPE, field -> {
            if (field.equals("numbers")) {
                List<Long> numbers = new ArrayList<>();
                in.array(10, () -> numbers.add(in.integer(-JsonInput.MAX_SAFE_INTEGER, JsonInput.MAX_SAFE_INTEGER)));
                values.put(field, numbers);
            } else {
                values.put(field, field.equals("text") ? in.text() : in.opaque());
            }
        });
        return values;
    }

    private static boolean isJson(String body) {
        try {
            return !JsonMapper.shared().readTree(body).isMissingNode();
        } catch (JacksonException e) {
            return false;
        }
    }
}
