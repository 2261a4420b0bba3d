package larkspur.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.HexFormat;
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

    private Http2Headers decode(String hex) throws Http2Exception {
        return decoder.decodeHeaders(1, Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
    }
}
