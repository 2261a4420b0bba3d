package larkspur.transport;

import static io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName.METHOD;
import static io.netty.handler.codec.http2.Http2Headers.PseudoHeaderName.STATUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HeadEncoderTest {
    private static final List<String> NAMES = List.of("a", "b", "content-type", "location", "idempotency-key");
    private static final List<Integer> LENGTHS = List.of(0, 1, 1, 1, 2, 2, 126, 127, 600);

    /** Both sides skip work for what repeats, and must notice each change of HPACK's table. */
    @Test
    void everyHeadArrivesAsItWasWhileTheTableFillsAndShrinks() throws Http2Exception {
        Random random = new Random(1);
        HeadEncoder encoder = new HeadEncoder();
        HeadDecoder decoder = new HeadDecoder(Http2Endpoint.MAX_HEAD_BYTES);
        for (int i = 0; i < 20_000; i++) {
            if (random.nextInt(500) == 0) {
                encoder.limitTable(random.nextInt(3) * 2500L);
            }
            int status = 200 + random.nextInt(3);
            Headers sent = Headers.NONE;
            for (int fields = random.nextInt(4); fields > 0; fields--) {
                String value = "v".repeat(LENGTHS.get(random.nextInt(LENGTHS.size())));
                sent = sent.with(NAMES.get(random.nextInt(NAMES.size())), value);
            }
            encoder.begin(STATUS.value(), Headers.encode("" + status)).add(sent);
            Head head = (Head) decoder.decodeHeaders(1, Unpooled.wrappedBuffer(encoder.bytes(), 0, encoder.size()));

            assertThat(head.statusCode()).isEqualTo(status);
            assertThat(head.fields().encoded()).isEqualTo(sent.encoded());
        }
    }

    @Test
    void aCallThatFollowsAnotherSpellsOutOnlyItsKey() {
        Headers origin = Headers.of("caller", "c".repeat(40), "position", "p".repeat(60));
        HeadEncoder encoder = new HeadEncoder();
        for (String key : List.of("first", "later")) {
            encoder.begin(METHOD.value(), Headers.encode("POST")).add(origin.with("idempotency-key", key));
        }

        int references = 3;
        int nameAndLengthBytes = 3;
        assertThat(encoder.size()).isEqualTo(references + nameAndLengthBytes + "later".length());
    }
}
