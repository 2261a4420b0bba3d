package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class HeadDecoderTest {
    private static final String NEWEST_ENTRY = "be";
    private static final String ADD_STATUS_503 = "4803353033";
    private static final String ADD_STATUS_429 = "4803343239";

    private final HeadDecoder decoder = new HeadDecoder(1000);

    @Test
    void theSameBytesMeanAnotherHeadOnceTheTableHasChanged() throws Http2Exception {
        decode(ADD_STATUS_503);
        Http2Headers first = decode(NEWEST_ENTRY);
        assertThat(first.status()).hasToString("503");
        assertThat(decode(NEWEST_ENTRY)).isSameAs(first);

        decode(ADD_STATUS_429);
        assertThat(decode(NEWEST_ENTRY).status()).hasToString("429");
    }

    @Test
    void aRepeatedHeadThatAddsToTheTableAddsEachTime() throws Http2Exception {
        decode(ADD_STATUS_503);
        decode(ADD_STATUS_429);
        decode(ADD_STATUS_429);
        assertThat(decode("c0").status()).hasToString("503");
    }

    @Test
    void agreesWithNettyOnRandomHeads() {
        List<String> fields = List.of(
                "82",
                "86",
                "88",
                "81",
                "90",
                "b9",
                "be",
                "bf",
                "c0",
                "04022f61",
                "0400",
                "14022f62",
                "0f0d0131",
                "0f0d0178",
                "1f2f0161",
                "0f300162",
                "0000",
                "0001610162",
                "4002746508747261696c657273",
                "4001410162",
                "4001610162",
                ADD_STATUS_503,
                "7f2f0163");
        SplittableRandom random = new SplittableRandom(1);
        Head expected = new Head();
        HeadDecoder small = new HeadDecoder(180);
        DefaultHttp2HeadersDecoder netty = new DefaultHttp2HeadersDecoder(true, 180) {
            @Override
            protected Http2Headers newHeaders() {
                return expected.reset();
            }
        };
        for (int round = 0; round < 50_000; round++) {
            String hex = random.ints(random.nextInt(6), 0, fields.size())
                            .mapToObj(fields::get)
                            .collect(Collectors.joining())
                    + (random.nextInt(20) == 0 ? HexFormat.of().toHexDigits((short) random.nextInt()) : "");
            for (int times = random.nextInt(1, 3); times > 0; times--) {
                assertThat(outcome(small, hex)).as(hex).isEqualTo(outcome(netty, hex));
            }
        }
    }

    private static List<?> outcome(DefaultHttp2HeadersDecoder decoder, String hex) {
        try {
            Head head = (Head) decoder.decodeHeaders(
                    1, Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
            return Arrays.asList(
                    head.method(),
                    head.path(),
                    head.statusCode(),
                    head.contentLength(),
                    List.of(head.fields().encoded()));
        } catch (Http2Exception e) {
            return List.of(e.getClass(), e.error());
        }
    }

    private Http2Headers decode(String hex) throws Http2Exception {
        return decoder.decodeHeaders(1, Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
    }
}
