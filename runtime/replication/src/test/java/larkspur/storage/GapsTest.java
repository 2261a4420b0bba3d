package larkspur.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import larkspur.spi.Bytes;
import org.junit.jupiter.api.Test;

class GapsTest {
    private static final int QUEUE = 1;
    private static final int ORDERS = 2;

    @Test
    void listsOfManyCustomersDoNotPushOutTheGapOfAQueue() {
        Gaps gaps = new Gaps();
        gaps.deleted(QUEUE);
        gaps.deleted(ORDERS);
        Key lane = Key.in(QUEUE, ByteString.copyFromUtf8("lane"));
        Key front = Key.in(QUEUE, ByteString.copyFromUtf8("lane 7"));
        gaps.scanned(lane, Key.startOf(QUEUE + 1), front);
        gaps.scanned(lane, Key.startOf(QUEUE + 1), front);

        for (long customer = 0; customer < 1000; customer++) {
            Key from = Key.in(ORDERS, Bytes.of(customer << Integer.SIZE));
            gaps.scanned(from, Key.in(ORDERS, Bytes.of((customer << Integer.SIZE) + 1)), null);
            assertThat(gaps.skip(from)).isEqualTo(from);
        }

        assertThat(gaps.skip(lane)).isEqualTo(front);
    }
}
