package larkspur.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import larkspur.events.OrderRef;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Step;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedEvent.Kind;
import org.junit.jupiter.api.Test;

/** Consumers rely on these bytes. */
class CloudEventsTest {
    private static final OrderRef ORDER = OrderRef.of("ada", 7);

    @Test
    void aPlacedOrder() {
        FeedEvent.Builder placed = event(Kind.ORDER_PLACED, 1)
                .setTraceparent("00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01")
                .setTotal(3998)
                .setBasket(Basket.newBuilder()
                        .setCurrency("USD")
                        .addLines(Line.newBuilder()
                                .setSku("TEA\"POT")
                                .setQuantity(2)
                                .setUnitPrice(1999))
                        .build()
                        .toByteString());

        assertThat(CloudEvents.write(placed.build())).asString(UTF_8).isEqualTo("""
                {"specversion":"1.0","id":"ID.order_placed","source":"/larkspur/orders","type":"larkspur.order.placed.v1","subject":"ID",\
                "time":"2027-01-15T08:00:00.120Z","ordersequence":1,\
                "traceparent":"00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01","datacontenttype":"application/json",\
                "data":{"order":"ID","customer":"ada","version":1,"total":3998,"currency":"USD",\
                "lines":[{"sku":"TEA\\"POT","quantity":2,"unit_price":1999}]}}""".replace("ID", ORDER.id()));
    }

    @Test
    void aLostOrderIsPlacedWithoutLines() {
        FeedEvent.Builder placed = event(Kind.ORDER_PLACED, 1 << 30)
                .setTotal(3998)
                .setBasket(Basket.newBuilder().setCurrency("USD").build().toByteString());

        assertThat(CloudEvents.write(placed.build()))
                .asString(UTF_8)
                .contains(".order_placed\"")
                .endsWith("\"total\":3998,\"currency\":\"USD\",\"lines\":[]}}");
    }

    @Test
    void anEventThatCanRecurIsNamedByItsOccasion() {
        assertThat(CloudEvents.write(
                        event(Kind.ORDER_STUCK, 7).setOccasion("1.950.2").build()))
                .asString(UTF_8)
                .contains(ORDER.id() + ".order_stuck.1.950.2\"");
    }

    @Test
    void theFirstStepIsNamedToo() {
        FeedEvent.Builder stuck =
                event(Kind.ORDER_STUCK, 2).setStep(Step.PAYMENT).setReason(Reason.PAYMENT_UNAVAILABLE);

        assertThat(CloudEvents.write(stuck.build()))
                .asString(UTF_8)
                .doesNotContain("traceparent")
                .endsWith("\"version\":2,\"step\":\"payment\",\"reason\":\"payment_unavailable\"}}");
        assertThat(CloudEvents.write(event(Kind.PAYMENT_CAPTURE_FAILED, 5).build()))
                .asString(UTF_8)
                .contains("\"larkspur.payment.capture_failed.v1\"");
    }

    @Test
    void aLaterVersionsEventIsNotSentAsAnother() {
        FeedEvent unknown = event(Kind.ORDER_PLACED, 1).setKindValue(99).build();

        assertThatThrownBy(() -> CloudEvents.write(unknown)).hasMessageContaining("later version");
    }

    @Test
    void onlyAnEventThatCanHappenTwiceHasItsNumberInItsId() {
        assertThat(CloudEvents.write(event(Kind.ORDER_CONFIRMED, 1_074_266_116).build()))
                .asString(UTF_8)
                .contains("\"id\":\"" + ORDER.id() + ".order_confirmed\"");
        assertThat(CloudEvents.write(event(Kind.ORDER_STUCK, 4).build()))
                .asString(UTF_8)
                .contains("\"id\":\"" + ORDER.id() + ".4\"");
    }

    @Test
    void anEventThatAnEarlierReleaseStoredKeepsTheIdUnderWhichThatMayHaveSentIt() {
        assertThat(CloudEvents.write(
                        event(Kind.ORDER_CONFIRMED, 4).clearIdByKind().build()))
                .asString(UTF_8)
                .contains("\"id\":\"" + ORDER.id() + ".4\"");
    }

    private static FeedEvent.Builder event(Kind kind, int sequence) {
        return FeedEvent.newBuilder()
                .setKind(kind)
                .setIdByKind(true)
                .setOrder(ORDER.key())
                .setSequence(sequence)
                .setVersion(sequence)
                .setAt(1_800_000_000_120L);
    }
}
