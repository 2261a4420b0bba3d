package larkspur.transport;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.OptionalInt;
import larkspur.transport.v1.Hello;

/** The start of a connection between nodes, as a proxy between them sees it. */
public final class Greeting {
    private Greeting() {}

    /** The number that the sender claims, unproved; empty until the whole greeting is among these bytes. */
    public static OptionalInt sender(byte[] firstBytes) throws IOException {
        Frame frame = Frame.decode(Unpooled.wrappedBuffer(firstBytes), Frame.MAX_PAYLOAD_BYTES);
        return frame == null
                ? OptionalInt.empty()
                : OptionalInt.of(Hello.parseFrom(frame.payload()).getNode());
    }
}
