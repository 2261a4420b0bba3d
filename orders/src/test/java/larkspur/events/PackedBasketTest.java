package larkspur.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import larkspur.events.PackedBasket.Text;
import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.spi.UnreadableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedBasketTest {
    private static final Address ADDRESS = Address.newBuilder()
            .setName("Zoë 🌸")
            .setLine1("1".repeat(255))
            .setLine2("Flat 2")
            .setCity("Springfield")
            .setPostalCode("12345")
            .setCountry("US")
            .setPhone("+1 555 0100")
            .build();

    /** It has what the next one leaves out: a region, and a price in the first line. */
    private static final ByteString EARLIER = Basket.newBuilder()
            .addLines(Line.newBuilder().setSku("EARLIER").setQuantity(9).setUnitPrice(9))
            .setShipTo(ADDRESS.toBuilder().setRegion("Ohio"))
            .build()
            .toByteString();

    private final List<String> texts = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 7, 1000})
    void readsWhatTheGeneratedCodeWrites(int lines) {
        Basket.Builder basket = Basket.newBuilder()
                .setCurrency("EUR")
                .setMetadata(ByteString.copyFromUtf8("{}"))
                .setReference("SO-1")
                .setPrivateMetadata(ByteString.copyFromUtf8("[]"))
                .setShipTo(ADDRESS);
        long total = 0;
        for (int i = 0; i < lines; i++) {
            basket.addLines(Line.newBuilder().setSku("é" + i).setQuantity(i + 1).setUnitPrice((long) i << 32));
            total += (i + 1) * ((long) i << 32);
        }
        ByteString encoded = basket.build().toByteString();
        PackedBasket packed = new PackedBasket().read(EARLIER).read(encoded);

        List<Line> read = new ArrayList<>();
        for (int i = 0; i < packed.lines(); i++) {
            packed.sku(i, this::note);
            read.add(Line.newBuilder()
                    .setSku(texts.removeLast())
                    .setQuantity((int) packed.quantity(i))
                    .setUnitPrice(packed.unitPrice(i))
                    .build());
        }
        for (Text text : Text.values()) {
            packed.give(text, this::note);
            assertThat(packed.has(text)).isEqualTo(!texts.getLast().isEmpty());
        }
        assertThat(read).isEqualTo(basket.getLinesList());
        assertThat(texts)
                .containsExactly(
                        "EUR",
                        "Zoë 🌸",
                        "1".repeat(255),
                        "Flat 2",
                        "Springfield",
                        "",
                        "12345",
                        "US",
                        "+1 555 0100",
                        "",
                        "",
                        "{}",
                        "",
                        "",
                        "SO-1",
                        "[]",
                        "");
        assertThat(packed.currency()).isEqualTo("EUR");
        assertThat(PackedBasket.of(encoded).sumOfLines()).isEqualTo(total);
    }

    @Test
    void passesOverTheFieldsOfALaterRelease() {
        // Field 9, which holds "x", in a line, in the address and in the basket itself.
        ByteString later = ByteString.fromHex("0a074a017810021803" + "1a064a01780a0141" + "4a0178");

        new PackedBasket().read(later).give(Text.NAME, this::note);
        assertThat(texts).containsExactly("A");
        assertThat(PackedBasket.of(later).sumOfLines()).isEqualTo(6);
    }

    @Test
    void refusesABasketThatIsCutShort() {
        ByteString whole = Basket.newBuilder().setShipTo(ADDRESS).build().toByteString();
        for (int length = 1; length < whole.size(); length++) {
            ByteString part = whole.substring(0, length);
            assertThatThrownBy(() -> new PackedBasket().read(part)).isInstanceOf(UnreadableException.class);
        }
    }

    private void note(byte[] bytes, int offset, int length) {
        texts.add(new String(bytes, offset, length, UTF_8));
    }
}
