package larkspur.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

class JsonBufferTest {
    @Test
    void writesEveryCharacterAsJacksonDoesWhileItGrows() {
        JsonBuffer json = new JsonBuffer().raw('[');
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        try (JsonGenerator jackson = new JsonFactory().createGenerator(ObjectWriteContext.empty(), expected)) {
            jackson.writeStartArray();
            for (int c = 0; c < 0x2100; c++) {
                String text = "a".repeat(c % 19) + Character.toString(c) + (c % 2 == 0 ? "" : "🌸");
                byte[] padded = ("<" + text + ">").getBytes(UTF_8);
                json.beforeEntry(c).string(text).raw(',').string(padded, 1, padded.length - 2);
                json.raw(',').number(Long.MIN_VALUE >> c);
                jackson.writeString(text).writeString(text).writeNumber(Long.MIN_VALUE >> c);
            }
            jackson.writeEndArray();
        }
        assertThat(new String(json.raw(']').toByteArray(), UTF_8)).isEqualTo(expected.toString(UTF_8));
    }
}
