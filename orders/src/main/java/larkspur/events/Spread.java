package larkspur.events;

import com.google.protobuf.ByteString;
import java.util.Optional;
import larkspur.spi.Bytes;

/**
 * Over how many partitions of a topic an order's events are spread. It is the whole memo of the calls that name the order's key, and its
 * first byte sets it apart from any other memo.
 *
 * @param topic a hash of the topic's id. It and the count have 24 bits each
 */
public record Spread(int topic, int partitions) {
    public static final int MOST = (1 << 24) - 1;

    static final int BYTES = 7;

    private static final long TAG = 'p';

    public ByteString bytes() {
        return Bytes.of(TAG << 48 | (long) topic << 24 | partitions).substring(Long.BYTES - BYTES);
    }

    public static Optional<Spread> in(ByteString memo) {
        if (memo.size() != BYTES || memo.byteAt(0) != TAG) {
            return Optional.empty();
        }
        long bits = Bytes.longAt(Bytes.ofByte(0).concat(memo), 0);
        return Optional.of(new Spread((int) (bits >>> 24) & MOST, (int) bits & MOST))
                .filter(spread -> spread.partitions > 0);
    }
}
