package larkspur.intake.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import larkspur.events.OrderRef;
import larkspur.intake.keys.SealedKeys;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.KeyRow;
import larkspur.spi.Bytes;
import larkspur.spi.SealedTable.Facts;
import org.junit.jupiter.api.Test;

class SealedOrdersTest {
    private static final long MILLIS = 1_800_000_000_000L;
    private static final ByteString ADA = OrderRef.prefixOf("ada");

    private final SealedOrders orders = new SealedOrders();

    @Test
    void aCustomersOrdersOfATimeBeginAfterTheirLaterOnes() {
        ByteString first = orders.firstKey(ADA, Bytes.after(ADA), MILLIS);

        assertThat(first)
                .isEqualTo(OrderRef.of("ada", Stamps.firstAt(MILLIS + 1) - 1).key());
    }

    @Test
    void nothingIsKnownOfARangeThatIsNotOneCustomers() {
        ByteString hash = ADA.substring(0, Integer.BYTES);
        ByteString endsInZero = OrderRef.of("ada", ~0x100L).key();

        assertThat(orders.firstKey(hash, Bytes.after(ADA), MILLIS)).isEqualTo(hash);
        assertThat(orders.firstKey(endsInZero, Bytes.after(endsInZero), MILLIS)).isEqualTo(endsInZero);
        assertThat(orders.firstKey(endsInZero, Bytes.next(endsInZero), MILLIS)).isEqualTo(endsInZero);
    }

    @Test
    void anOrderInASlotAndOneThatCannotBeReadAreNotSealed() {
        ByteString key = OrderRef.of("ada", Stamps.firstAt(MILLIS)).key();

        assertThat(orders.examine(key, ByteString.EMPTY).finished()).isFalse();
        assertThat(orders.examine(key, Bytes.of(-1)).finished()).isFalse();
    }

    @Test
    void aKeyOfAnEarlierReleaseMayHaveAnyDate() {
        KeyRow row = KeyRow.newBuilder().setStamp(Stamps.firstAt(MILLIS)).build();

        assertThat(new SealedKeys(Tables.CLIENT_KEYS).examine(ADA, row.toByteString()))
                .isEqualTo(new Facts(true, false, Long.MIN_VALUE, Long.MAX_VALUE));
    }
}
