package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static larkspur.api.Rig.ORDERS;
import static larkspur.api.Rig.PLACING;
import static larkspur.api.Rig.assertInvalid;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import larkspur.intake.v1.PlaceOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.platform.Buckets;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.Urls;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a real shop sends beyond lines and an address. */
class RealOrdersTest {
    private static final String METADATA = "{\"gift\": \"Dear \\\"Zoë\\\",\\nenjoy 🌸\", \"campaign\": \"\"}";
    private static final String ORDER = """
            {"lines": [{"sku": "TEAPOT-1", "quantity": 2, "unit_price": 1999, "metadata": {"seller": "s_17"}}],
             "adjustments": [{"kind": "tax", "amount": 320}, {"kind": "discount", "amount": -500, "label": "SPRING"}],
             "metadata": %s, "currency": "HKD", "payment_token": "tok_123",
             "ship_to": {"name": "A", "line1": "1 Nathan Road", "city": "Kowloon", "country": "HK",
                         "phone": "+852 5555 0100", "email": "a@example.com"}}""".formatted(METADATA);

    private final Rig rig = new Rig();

    @Test
    void anOrderShowsAllThatWasSentAndItsAdjustedTotal() {
        HttpResponse response = place(ORDER);

        for (String field : List.of("lines", "adjustments", "metadata", "currency", "ship_to")) {
            assertThat(json(response).get(field)).isEqualTo(json(ORDER).get(field));
        }
        assertThat(json(response).get("total").asLong()).isEqualTo(3818);
    }

    @Test
    void theOrderOfKeysAndTheirSpellingChangeNoStoredByte() {
        place(ORDER);
        place(ORDER.replace(
                        METADATA,
                        "{\"campaign\":\"\",\"gone\":null,\"gif\\u0074\":\"Dear \\\"Zo\\u00eb\\\",\\u000aenjoy 🌸\"}")
                .replace("\"kind\": \"tax\", \"amount\": 320", "\"label\": null, \"amount\": 320, \"kind\": \"Tax\""));

        assertThat(rig.cluster.asked).hasSize(2).containsOnly(rig.cluster.asked.getFirst());
    }

    @Test
    void aBasketWithoutTheNewFieldsHasTheBytesThatEveryReleaseStored() {
        place("""
                {"lines": [{"sku": "T", "quantity": 2, "unit_price": 3, "metadata": {}}], "currency": "USD",
                 "adjustments": [], "metadata": {}, "payment_token": "t",
                 "ship_to": {"name": "N", "line1": "L", "city": "C", "postal_code": "P", "country": "US", "phone": ""}}""");

        assertThat(asked().getBasket())
                .isEqualTo(ByteString.fromHex(
                        "0a070a015410021803" + "1203555344" + "1a100a014e12014c1a01432201502a025553"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            -500                        | 500                    | adjustments[1].amount    | negative or zero for a discount
            320                         | -320                   | adjustments[0].amount    | must not be negative
            320                         | 3.20                   | adjustments[0].amount    | without a point
            320                         | 9007199254740991       | adjustments              | from 0 to
            -500                        | -4319                  | adjustments              | make it -1
            "tax"                       | "tip"                  | adjustments[0].kind      | tax, shipping, fee, discount
            , "amount": 320             | ''                     | adjustments[0].amount    | is missing
            "s_17"                      | 17                     | lines[0].metadata.seller | a string, not a number
            "s_17"                      | {"id": "17"}           | lines[0].metadata.seller | a string, not an object
            "s_17"                      | "a\\u0000"             | lines[0].metadata.seller | U+0000
            "s_17"                      | "\\ud83c"              | lines[0].metadata.seller | lone surrogate
            "s_17"                      | null, "seller": "s_18" | lines[0].metadata.seller | given twice
            {"seller": "s_17"}          | ["s_17"]               | lines[0].metadata        | an object, not an array
            "campaign"                  | "tags[0]"              | metadata.tags[0]         | square brackets
            "campaign"                  | ""                     | metadata.                | 1 to 40 characters
            "+852 5555 0100"            | 85255550100            | ship_to.phone            | a string, not a number
            "payment_token": "tok_123", | ''                     | payment_token            | only a total of zero
            """)
    void aRefusalNamesTheFieldAndAsksNoShard(String original, String replacement, String field, String cause) {
        assertInvalid(place(ORDER.replace(original, replacement)), field, cause);
        assertThat(rig.cluster.asked).isEmpty();
    }

    @Test
    void metadataHasStripesLimitsExactly() {
        assertThat(place(withMetadata(50, 40, 500)).status()).isEqualTo(202);
        assertInvalid(place(withMetadata(51, 2, 1)), "metadata", "at most 50 entries");
        assertInvalid(place(withMetadata(1, 41, 1)), "metadata." + "0".repeat(41), "1 to 40");
        assertInvalid(place(withMetadata(1, 1, 501)), "metadata.0", "at most 500");
    }

    @Test
    void aTotalOfZeroNeedsNoToken() {
        HttpResponse response = place(ORDER.replace("-500", "-4318").replace("\"payment_token\": \"tok_123\",", ""));

        assertThat(response.status()).isEqualTo(202);
        assertThat(json(response).get("total").asLong()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "XXX, false",
        "DEM, false",
        "XAU, false",
        "XTS, false",
        "HRK, false",
        "EUR, true",
        "XOF, true",
        "VES, true",
        "NAD, true"
    })
    void aCurrencyThatIsNotInUseMayOnlyFindAnEarlierOrder(String currency, boolean inUse) {
        rig.cluster.reply((_, request) -> request.getPlace().getRepeatOnly()
                ? Reply.newBuilder().setRefusal(Refusal.NOT_A_REPEAT)
                : Reply.newBuilder().setOrder(FakeCluster.order(request.getPlace())));

        HttpResponse response = place(ORDER.replace("HKD", currency));

        if (inUse) {
            assertThat(response.status()).isEqualTo(202);
        } else {
            assertInvalid(response, "currency", "in use");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "auth0%7C5f7c, auth0|5f7c",
        "ann+shop@example.com, ann+shop@example.com",
        "ann+shop%40example.com, ann+shop@example.com",
        "https%3A%2F%2Fid.example%2Fu%3Fa%23b, https://id.example/u?a#b",
        "Zo%C3%AB%20%F0%9F%8C%B8, Zoë 🌸",
        "100%2525, 100%25",
        "..., ..."
    })
    void aCustomerIsTheDecodedTextOfItsSegment(String segment, String customer) {
        HttpResponse response = placeFor(segment);

        assertThat(json(response).get("customer").asString()).isEqualTo(customer);
        assertThat(rig.cluster.asked.getFirst().shard()).isEqualTo(Buckets.shardOf(Buckets.of(customer), 3));
        assertThat(response.headers().get("location")).matches("/v1/customers/[\\w.%]+/orders/o1");
        assertThat(new Segments(response.headers().get("location")).get(3)).isEqualTo(customer);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {".", "..", "%2E%2e", "a%00", "a%0Ab", "a%7F", "a%E2%80%AE", "a%E2%80%A8", "Zo%EB", "%ED%A0%80"})
    void aCustomerThatIsNotPrintableUtf8IsRefused(String segment) {
        assertInvalid(placeFor(segment), "customer", "printable");
    }

    @Test
    void aCustomerHasUpTo255CharactersOfAnyWidth() {
        assertThat(placeFor(Urls.segment("🌸".repeat(255))).status()).isEqualTo(202);
        assertInvalid(placeFor("a".repeat(256)), "customer", "1 to 255");
    }

    @Test
    void damagedBodiesAreAcceptedOrRefusedButNeverBreakTheReader() {
        Random random = new Random(7);
        byte[] noise = "{}[]\",:\\u-0.e n\u00ff".getBytes(ISO_8859_1);
        for (int round = 0; round < 3000; round++) {
            byte[] body = ORDER.getBytes(UTF_8);
            body[random.nextInt(body.length)] = noise[random.nextInt(noise.length)];
            assertThat(rig.send(HttpRequest.post(ORDERS, PLACING, body)).status())
                    .isIn(202, 400);
        }
    }

    private static String withMetadata(int keys, int keyLength, int valueLength) {
        return ORDER.replace(
                METADATA,
                IntStream.range(0, keys)
                        .mapToObj(key -> ("\"%0" + keyLength + "d\": \"%s\"").formatted(key, "🌸".repeat(valueLength)))
                        .collect(joining(",", "{", "}")));
    }

    private PlaceOrder asked() {
        return rig.cluster.asked.getFirst().request().getPlace();
    }

    private HttpResponse place(String body) {
        return rig.post(ORDERS, PLACING, body);
    }

    private HttpResponse placeFor(String segment) {
        return rig.post(ORDERS.replace("alice", segment), PLACING, ORDER);
    }
}
