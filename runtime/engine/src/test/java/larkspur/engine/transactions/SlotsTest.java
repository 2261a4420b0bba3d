package larkspur.engine.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.lang.reflect.Proxy;
import larkspur.replication.Store;
import larkspur.spi.RecordWriter;
import org.junit.jupiter.api.Test;

class SlotsTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("order");
    private static final ByteString BODY = ByteString.copyFrom(new byte[64 << 10]);

    private long writtenBytes;
    private final Slots slots = new Slots(countingWrites(), () -> {});

    /** As when a capture that has waited is answered: payment changes the slot, and only then does intake read the basket. */
    @Test
    void backpressureCountsABodyThatIsLearntAfterTheFirstChangeOfAnEntry() {
        Slot slot = inFlight();
        slot.learn(BODY, "");
        slots.change(slot);
        long announced = slots.unsealedBytes();
        slots.change(slot);
        assertThat(slots.unsealedBytes()).as("after a further change").isEqualTo(announced);

        slots.seal();
        assertThat(writtenBytes).isBetween((long) BODY.size(), announced);
        slots.change(slot);
        assertThat(slots.unsealedBytes()).as("in the next entry").isEqualTo(announced);
    }

    @Test
    void aReadOfARowAddsNoBodyToASlotButAWriteDoes() {
        Slot listed = inFlight();
        Slot read = slots.toRead(KEY, 1);
        read.learn(BODY, "");
        assertThat(listed.body().size()).isZero();

        assertThat(slots.change(read)).isSameAs(listed);
        assertThat(listed.body()).isSameAs(BODY);
    }

    private Slot inFlight() {
        return slots.pin(slots.of(KEY), new Slot.Pin(0) {
            @Override
            protected void write(RecordWriter record) {}
        });
    }

    /** It takes only inserts and puts. */
    private Store countingWrites() {
        return (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, _, keyAndValue) -> {
                    writtenBytes += ((ByteString) keyAndValue[1]).size();
                    return null;
                });
    }
}
