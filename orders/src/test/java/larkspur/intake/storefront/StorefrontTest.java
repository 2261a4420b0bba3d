package larkspur.intake.storefront;

import static org.assertj.core.api.Assertions.assertThat;

import larkspur.events.v1.Address;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.PlaceOrder;
import org.junit.jupiter.api.Test;

/** A key is refused for content that differs from whatever its order still has. */
class StorefrontTest {
    @Test
    void anErasedOrderKeepsItsLines() {
        Order erased = orderWith(basket("TEAPOT", 500, "USD").clearShipTo());

        assertThat(repeats(basket("TEAPOT", 500, "USD"), erased)).isTrue();
        assertThat(repeats(basket("CUP", 500, "USD"), erased)).isFalse();
    }

    @Test
    void anOrderThatARestoreHasLostKeepsItsMoney() {
        Order lost = orderWith(Basket.newBuilder().setCurrency("USD"));

        assertThat(repeats(basket("TEAPOT", 500, "USD"), lost)).isTrue();
        assertThat(repeats(basket("TEAPOT", 501, "USD"), lost)).isFalse();
        assertThat(repeats(basket("TEAPOT", 500, "EUR"), lost)).isFalse();
    }

    @Test
    void anOrderWhoseMoneyNoProviderHasNamedIsReturnedForAnyContent() {
        assertThat(repeats(basket("TEAPOT", 1, "USD"), orderWith(Basket.newBuilder())))
                .isTrue();
    }

    private static Basket.Builder basket(String sku, long price, String currency) {
        return Basket.newBuilder()
                .addLines(Line.newBuilder().setSku(sku).setQuantity(1).setUnitPrice(price))
                .setCurrency(currency)
                .setShipTo(Address.newBuilder().setName("Ada"));
    }

    private static Order orderWith(Basket.Builder basket) {
        return Order.newBuilder()
                .setBasket(basket.build().toByteString())
                .setTotal(500)
                .build();
    }

    private static boolean repeats(Basket.Builder basket, Order earlier) {
        return Storefront.repeat(
                        PlaceOrder.newBuilder()
                                .setBasket(basket.build().toByteString())
                                .build(),
                        earlier)
                .getRepeated();
    }
}
