package larkspur.engine.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import larkspur.spi.Bytes;
import org.junit.jupiter.api.Test;

class SlotIndexTest {
    @Test
    void theIndexAgreesWithAMapThoughKeysShareTheirEnds() {
        SlotIndex index = new SlotIndex();
        Map<ByteString, Slot> expected = new HashMap<>();
        Random random = new Random(1);
        for (int step = 0; step < 20_000; step++) {
            ByteString key = step % 1000 == 0 ? ByteString.EMPTY : Bytes.of(random.nextInt(4), random.nextInt(200));
            assertThat(index.get(key)).isSameAs(expected.get(key));
            if (expected.containsKey(key)) {
                index.remove(expected.remove(key));
            } else {
                index.add(expected.computeIfAbsent(key, Slot::new));
            }
        }
        assertThat(index.all()).containsExactlyInAnyOrderElementsOf(expected.values());
    }
}
