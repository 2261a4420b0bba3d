package larkspur.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.api.Rig.ORDER;
import static larkspur.api.Rig.ORDERS;
import static larkspur.api.Rig.PLACING;
import static larkspur.api.Rig.STOREFRONT;
import static larkspur.api.Rig.assertInvalid;
import static larkspur.api.Rig.assertProblem;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.platform.Buckets;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacingTest {
    private static final String LINE = "{\"sku\": \"TEAPOT-1\", \"quantity\": 2, \"unit_price\": 1999}";

    private final Rig rig = new Rig();

    @ParameterizedTest
    @CsvSource({"0, 1, 3", "2, 2, 6", "600, 5, 9"})
    void anOverloadedNodeAsksForLongerPausesAsItGoesOn(int seconds, int least, int most) {
        rig.cluster.overloadedFor = Optional.of(Duration.ofSeconds(seconds));
        Set<Integer> pauses = new HashSet<>();
        for (int i = 0; i < 200; i++) {
            HttpResponse response = rig.post(Rig.ORDERS, Rig.PLACING, Rig.ORDER);
            Rig.assertProblem(response, 503, "overloaded");
            assertThat(json(response).path("not_executed").asBoolean()).isTrue();
            pauses.add(Integer.valueOf(response.headers().get("retry-after")));
        }
        assertThat(pauses).contains(least, most).allMatch(pause -> pause >= least && pause <= most);
        assertThat(rig.cluster.asked).isEmpty();
    }

    @Test
    void answersWithTheOrderLessItsToken() {
        HttpResponse response = place(ORDER);

        assertThat(response.status()).isEqualTo(202);
        assertThat(response.headers().get("location")).isEqualTo(ORDERS + "/o1");
        assertThat(response.headers().get("idempotent-replayed")).isNull();
        assertThat(json(response))
                .isEqualTo(json("""
                {"id": "o1", "customer": "alice", "version": 1, "status": "pending", "step": "payment", "replays": 0,
                 "attempt": 1, "next_attempt_at": null, "reason": null, "hold": "unknown", "charge": "uncharged",
                 "payment_reference": null, "decline_code": null,
                 "tracking_number": null, "total": 3998, "currency": "USD", "accepted_at": "2027-01-05T09:30:00.000Z",
                 "lines": [%s], "ship_to": %s, "shipments": [], "amount_refunded": 0, "refunds": [], "history": []}""".formatted(LINE, json(ORDER).get("ship_to"))));
        FakeCluster.Asked asked = rig.cluster.asked.getFirst();
        assertThat(asked.shard()).isEqualTo(Buckets.shardOf(Buckets.of("alice"), 3));
        assertThat(asked.request().getPlace().getPaymentToken()).isEqualTo("tok_123");
        assertThat(asked.request().getPlace().getIdempotencyKey()).isEqualTo("k1");
    }

    @Test
    void spellingMakesNoDifference() {
        place(ORDER);
        rig.post(
                "/v1/customers/%61lice/orders/",
                Headers.of(
                        "authorization", "bEARER   shop-key",
                        "idempotency-key", "\"k1\"",
                        "content-type", "Application/JSON ; charset=ISO-8859-1"),
                """
                \uFEFF\r
                {"ship_to":{"country":"us","region":null,"line2":" ","postal_code":"12345","city":"Springfield",
                "line1":"1 High Street","name":"Zo\\u00eb \\ud83c\\udf38"},\t"payment_token":"tok_123","currency":"usd",
                "lines":[{"unit_price":1999,"quantity":2,"sku":"TEAPOT-1"}]}
                """);
        rig.post(ORDERS, STOREFRONT.with("idempotency-key", "k1").with("idempotency-key", "k1"), ORDER);

        assertThat(rig.cluster.asked).hasSize(3).containsOnly(rig.cluster.asked.getFirst());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "quantity": 2,        | "quantity": 0,                    | lines[0].quantity   | from 1 to 1000000
            "quantity": 2,        | "quantity": 4294967297,           | lines[0].quantity   | from 1 to 1000000
            "quantity": 2,        | "quantity": "2",                  | lines[0].quantity   | whole number, not a string
            "quantity": 2,        | "quantity": null,                 | lines[0].quantity   | not null
            "quantity": 2,        | "quantity": [2],                  | lines[0].quantity   | not an array
            "quantity": 2,        | ''                                | lines[0].quantity   | is missing
            "quantity": 2,        | "quantity": 2, "quantity": 3,     | lines[0].quantity   | given twice
            "quantity": 2,        | "qty": {"a": 2},                  | lines[0].qty        | not a known field
            1999                  | 19.99                             | lines[0].unit_price | without a point
            1999                  | 20.00                             | lines[0].unit_price | without a point
            1999                  | NaN                               | lines[0].unit_price | NaN or infinite
            1999                  | -Infinity                         | lines[0].unit_price | NaN or infinite
            1999}                 | 1999,}                            | body                | comma must not follow
            1999}                 | 1999},                            | body                | comma must not follow
            "Springfield"         | "\\u00a0 \\u202f"                 | ship_to.city        | blank
            1999                  | -1                                | lines[0].unit_price | from 0 to
            1999                  | 99999999999999999999999           | lines[0].unit_price | from 0 to
            1999                  | 4503599627370496                  | lines               | total
            1999}                 | 1999}, 7                          | lines[1]            | an object, not a number
            "USD"                 | "dollars"                         | currency            | ISO 4217
            "currency": "USD",    | ''                                | currency            | is missing
            "US"                  | "UK"                              | ship_to.country     | such as US or GB
            "12345"               | 12345                             | ship_to.postal_code | a string, not a number
            "tok_123"             | " "                               | payment_token       | blank
            "tok_123"             | tok_123                           | body                | : A word without quotes: was expecting
            High Street           | High\\nStreet                     | ship_to.line1       | U+000A
            Springfield           | \\ud83c                           | ship_to.city        | lone surrogate
            "city"                | "\\udc00"                         | body                | surrogate
            "city"                | "a\\nb"                           | ship_to.a?b         | not a known field
            "US"}}                | "US"}} {}                         | body                | goes on after
            "US"}}                | "US"}                             | body                | ends in the middle
            "US"}}                | "US",}}                           | body                | not valid JSON at line 2
            """)
    void namesTheFieldAndTheCause(String original, String replacement, String field, String cause) {
        assertInvalid(place(ORDER.replace(original, replacement)), field, cause);
        assertThat(rig.cluster.asked).isEmpty();
    }

    @Test
    void holdsItsLimitsExactly() {
        assertThat(place(ORDER.replace(LINE, lines(1000))).status()).isEqualTo(202);
        assertInvalid(place(ORDER.replace(LINE, lines(1001))), "lines", "at most 1000");
        assertInvalid(place(ORDER.replace(LINE, "")), "lines", "empty");

        assertThat(place(ORDER.replace("Springfield", "🌸".repeat(255))).status())
                .isEqualTo(202);
        assertInvalid(place(ORDER.replace("Springfield", "a".repeat(256))), "ship_to.city", "at most 255");

        String almostAll = LINE.replace("1999", "4503599627370495") + "," + LINE.replace("2", "1");
        assertThat(json(place(ORDER.replace(LINE, almostAll.replace("1999", "1"))))
                        .get("total")
                        .asLong())
                .isEqualTo((1L << 53) - 1);
        assertInvalid(place(ORDER.replace(LINE, almostAll.replace("1999", "2"))), "lines", "total");

        assertThat(placeWithKey('"' + "k".repeat(255) + '"').status()).isEqualTo(202);
        assertInvalid(placeWithKey("k".repeat(256)), "Idempotency-Key", "1 to 255");
        assertInvalid(placeWithKey("\"\""), "Idempotency-Key", "1 to 255");
        assertInvalid(rig.post(ORDERS, STOREFRONT, ORDER), "Idempotency-Key", "missing");
        assertInvalid(rig.post(ORDERS, PLACING.with("idempotency-key", "k2"), ORDER), "Idempotency-Key", "twice");
    }

    @Test
    void refusesWhatIsNotAJsonObjectInUtf8() {
        assertInvalid(place(""), "body", "empty");
        assertInvalid(place("[" + ORDER + "]"), "body", "an object, not an array");
        assertInvalid(rig.send(HttpRequest.post(ORDERS, PLACING, ORDER.getBytes(ISO_8859_1))), "body", "not UTF-8");
        assertInvalid(rig.send(HttpRequest.post(ORDERS, PLACING, ORDER.getBytes(UTF_16))), "body", "not UTF-8");
        Headers keyed = STOREFRONT.with("idempotency-key", "k1");
        assertProblem(rig.post(ORDERS, keyed.with("content-type", "text/plain"), ORDER), 415, "unsupported_media_type");
        assertProblem(rig.post(ORDERS, keyed.with("content-encoding", "gzip"), ORDER), 415, "unsupported_media_type");
    }

    @Test
    void damagedBodiesAreAcceptedOrRefusedButNeverBreakTheReader() {
        Random random = new Random(7);
        byte[] noise = "{}[]\",:\\u-0.e n\u00ff".getBytes(ISO_8859_1);
        for (int round = 0; round < 3000; round++) {
            byte[] body = ORDER.getBytes(UTF_8);
            for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
                body[random.nextInt(body.length)] = noise[random.nextInt(noise.length)];
            }
            assertThat(rig.send(HttpRequest.post(ORDERS, PLACING, body)).status())
                    .isIn(202, 400);
        }
    }

    @Test
    void marksARepeat() {
        rig.cluster.reply((_, request) -> Reply.newBuilder()
                .setOrder(FakeCluster.order(request.getPlace()))
                .setRepeated(true));
        assertThat(place(ORDER).headers().get("idempotent-replayed")).isEqualTo("true");
    }

    @ParameterizedTest
    @CsvSource({
        "KEY_REUSED, 422",
        "KEY_EXPIRED, 422",
        "BACKLOG_FULL, 503",
        "STORAGE_FULL, 503",
        "NOT_CANCELLABLE, 409",
        "NOT_FOUND, 404"
    })
    void passesRefusalsOn(Refusal refusal, int status) {
        rig.cluster.reply((_, _) -> Reply.newBuilder().setRefusal(refusal));
        assertProblem(place(ORDER), status, Json.name(refusal));
    }

    @Test
    void spreadsRetries() {
        for (Cluster.Undecided undecided : Cluster.Undecided.values()) {
            rig.cluster.shards = (_, _) -> undecided;
            Set<String> waits = new HashSet<>();
            for (int i = 0; i < 30; i++) {
                HttpResponse response = place(ORDER);
                assertProblem(response, 503, undecided == Cluster.Undecided.OVERLOADED ? "overloaded" : "unavailable");
                waits.add(response.headers().get("retry-after"));
            }
            assertThat(waits).containsExactlyInAnyOrder("1", "2", "3");
        }
    }

    private HttpResponse place(String body) {
        return rig.post(ORDERS, PLACING, body);
    }

    private HttpResponse placeWithKey(String key) {
        return rig.post(ORDERS, STOREFRONT.with("idempotency-key", key), ORDER);
    }

    private static String lines(int count) {
        return String.join(",", Collections.nCopies(count, LINE));
    }
}
