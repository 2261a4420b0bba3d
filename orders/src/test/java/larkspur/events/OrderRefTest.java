package larkspur.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import larkspur.spi.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderRefTest {
    private static final OrderRef ORDER = OrderRef.of("123456789", 0x0102030405060708L);

    @Test
    void keysAndIdsKeepTheirStoredForm() {
        assertThat(HexFormat.of().formatHex(ORDER.key().toByteArray()))
                .isEqualTo("3926cbf4" + "313233343536373839" + "00" + "fefdfcfbfaf9f8f7");
        assertThat(ORDER.id()).isEqualTo("ord_01020304050607083926");
        assertThat(ORDER.customer()).isEqualTo("123456789");
        assertThat(OrderRef.parse("123456789", ORDER.id())).contains(ORDER);
    }

    @Test
    void aCustomersNewerOrderSortsFirst() {
        assertThat(Bytes.compare(
                        OrderRef.of("a", 257).key(), OrderRef.of("a", 256).key()))
                .isNegative();
    }

    @Test
    void anIdIsNotAnotherCustomers() {
        assertThat(OrderRef.parse("someone-else", ORDER.id())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "ord_", "xyz_01020304050607083926", "ord_0102030405060g083926", "ord_+1020304050607083926"})
    void otherTextIsNoId(String id) {
        assertThat(OrderRef.parse("123456789", id)).isEmpty();
    }
}
