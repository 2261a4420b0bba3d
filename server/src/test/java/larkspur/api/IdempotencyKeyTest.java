package larkspur.api;

import static larkspur.api.Rig.OPERATOR;
import static larkspur.api.Rig.ORDER;
import static larkspur.api.Rig.ORDERS;
import static larkspur.api.Rig.STOREFRONT;
import static larkspur.api.Rig.assertInvalid;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;

class IdempotencyKeyTest {
    /** The header, the text under which release 0.3.0 stored its order, and the cause. */
    static final List<Arguments> FLAWED = List.of(
            arguments("zoé", "zoé", "ASCII"),
            arguments("zoÃ©", "zoÃ©", "ASCII"),
            arguments("zo?", "zo?", "question mark"),
            arguments("\"zo?\"", "zo?", "question mark"),
            arguments("\"k\";a=1", "\"k\";a=1", "closing quote"),
            arguments("\"k\";a=\"1\"", "k\";a=\"1", "closing quote"),
            arguments("k;a=1", "k;a=1", "semicolon"),
            arguments("k, k", "k, k", "comma"),
            arguments("\"k\", \"k\"", "k\", \"k", "quote"),
            arguments("\"k", "\"k", "quote"),
            arguments("\"\\\"k\\\"\"", "\"k\"", "quote"),
            arguments("a\\\\b", "a\\\\b", "backslash"),
            arguments("\"a\\\\b\"", "a\\b", "backslash"),
            arguments("\" k\"", " k", "space"),
            arguments("\"k \"", "k ", "space"));

    /** The header, and its key. */
    static final List<Arguments> SOUND = List.of(
            arguments(" k ", "k"),
            arguments("\"a,b;c\"", "a,b;c"),
            arguments("basket 7", "basket 7"),
            arguments("aGk+/w==:{x}|#'%~", "aGk+/w==:{x}|#'%~"));

    private final Rig rig = new Rig();

    @ParameterizedTest
    @FieldSource("FLAWED")
    void aKeyThatMayArriveChangedMakesNoOrder(String header, String stored, String cause) {
        rig.cluster.reply((_, request) -> request.getPlace().getRepeatOnly()
                ? Reply.newBuilder().setRefusal(Refusal.NOT_A_REPEAT)
                : Reply.newBuilder().setOrder(FakeCluster.order(request.getPlace())));

        assertInvalid(place(header), IdempotencyKey.NAME, cause);
        assertThat(asked().getIdempotencyKey()).isEqualTo(stored);
    }

    @ParameterizedTest
    @FieldSource("FLAWED")
    void aKeyThatMayArriveChangedStillGetsTheOrderThatItHas(String header) {
        assertThat(place(header).status()).isEqualTo(202);
    }

    @ParameterizedTest
    @FieldSource("FLAWED")
    void aKeyThatMayArriveChangedStartsNoActionOrJob(String header) {
        for (String path : List.of(
                ORDERS + "/o1/replay",
                ORDERS + "/o1/cancel",
                ORDERS + "/o1/dismiss",
                "/v1/replays",
                "/v1/cancellations",
                "/v1/dismissals")) {
            assertInvalid(rig.post(path, OPERATOR.with("idempotency-key", header), "{}"), IdempotencyKey.NAME, "must");
        }
        assertThat(rig.cluster.asked).isEmpty();
    }

    @ParameterizedTest
    @FieldSource("SOUND")
    void anyOtherKeyMayMakeAnOrder(String header, String key) {
        place(header);

        assertThat(asked().getIdempotencyKey()).isEqualTo(key);
        assertThat(asked().getRepeatOnly()).isFalse();
    }

    private HttpResponse place(String header) {
        return rig.post(ORDERS, STOREFRONT.with("idempotency-key", header), ORDER);
    }

    private PlaceOrder asked() {
        return rig.cluster.asked.getFirst().request().getPlace();
    }
}
