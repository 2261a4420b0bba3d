package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.v1.Call;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A provider's adapter answers the look-up of a call in doubt with a verdict that the call's operation can't have. */
class UnusableLookUpTest {
    /** Spoils every look-up's answer, until it is fixed. */
    private static final class FaultyAdapter implements Plant {
        private final Function<HttpResponse, HttpClient.Result> spoil;
        boolean fixed;

        FaultyAdapter(Function<HttpResponse, HttpClient.Result> spoil) {
            this.spoil = spoil;
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> client.send(
                    request,
                    timeout,
                    answer -> callback.accept(
                            !fixed && request.path().equals("/v1/lookup") && answer instanceof HttpResponse response
                                    ? spoil.apply(response)
                                    : answer));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "capture, captured, authorized, payment, charging",
        "reserve, reserved, booked, stock, uncharged",
        "book, booked, reserved, shipping, uncharged"
    })
    void theCallIsParkedInDoubtAndAReplayLooksTheSameKeyUp(
            String operation, String result, String wrongResult, String service, String charge) {
        FaultyAdapter adapter = new FaultyAdapter(response -> new HttpResponse(
                response.status(),
                response.headers(),
                response.text()
                        .replace('"' + result + '"', '"' + wrongResult + '"')
                        .getBytes(StandardCharsets.UTF_8)));
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), adapter, shop -> {
            shop.fail("lose_reply " + operation);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.heal();

            // The first replay meets the same answer.
            for (int replay = 0; replay < 2; replay++) {
                shop.idle(60);
                assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters"))
                        .extracting(
                                letter -> letter.get("service").asString(),
                                letter -> letter.get("reason").asString())
                        .containsExactly(tuple(service, "processing_error"));
                assertThat(shop.read(order).getCharge()).isEqualTo(charge);
                adapter.fixed = replay == 1;
                assertThat(shop.intervene("replay", order).getHttpStatus()).isEqualTo(202);
            }
            shop.awaitRest();

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture", "dispatch");
            List<Call> calls = shop.world.providers.calls();
            assertThat(calls)
                    .filteredOn(call -> call.getOperation().equals(operation))
                    .singleElement()
                    .satisfies(sent -> assertThat(calls)
                            .filteredOn(call -> !call.getClose().isEmpty())
                            .hasSizeGreaterThan(2)
                            .allMatch(lookUp -> lookUp.getClose().equals(sent.getKey())));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefundOfUnknownOutcomeIsParkedAndGetsNoNewKey(boolean tooLarge) {
        FaultyAdapter adapter = new FaultyAdapter(response -> tooLarge
                ? new HttpClient.InDoubt("the answer is larger than 9 bytes")
                : new HttpResponse(409, response.headers(), new byte[0]));
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 2), adapter, shop -> {
            SeenOrder order = shop.placeHeldUpBy("lose_reply refund");
            shop.awaitRest();
            shop.refund(order, "return", 0);
            shop.idle(420);

            assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters")).hasSize(1);
            assertThat(shop.read(order).getRefunds(0).getStatus()).isEqualTo("pending");
            assertThat(shop.refund(order, "other", 1).getProblem()).isEqualTo("refund_too_large");

            adapter.fixed = true;
            shop.heal();
            shop.intervene("replay", order);
            shop.idle(70);
            assertThat(shop.read(order).getAmountRefunded()).isEqualTo(order.getTotal());
            assertThat(shop.world.providers.calls()).map(Call::getOperation).containsOnlyOnce("refund");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 503})
    void anOccasionalOtherFailureDoesNotPutParkingOff(int status) {
        AtomicInteger lookUps = new AtomicInteger();
        FaultyAdapter adapter = new FaultyAdapter(response ->
                new HttpResponse(lookUps.incrementAndGet() % 4 == 0 ? status : 409, response.headers(), new byte[0]));
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 2), adapter, shop -> {
            shop.fail("lose_reply capture");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(900);

            assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters")).hasSize(1);

            adapter.fixed = true;
            shop.intervene("replay", order);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void aRefundThatItsAdapterCannotBeginIsParked() {
        AtomicBoolean fixed = new AtomicBoolean();
        Plant adapter = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, callback) -> {
                    String key = request.headers().get("idempotency-key");
                    if (fixed.get() || key == null || !request.path().equals("/v1/refund")) {
                        client.send(request, timeout, callback);
                    } else {
                        byte[] body = ("{\"not_executed\":\"" + key + "\"}").getBytes(StandardCharsets.UTF_8);
                        loop.execute(() -> callback.accept(new HttpResponse(409, Headers.NONE, body)));
                    }
                };
            }
        };
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 2), adapter, shop -> {
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.awaitRest();
            shop.refund(order, "return", 0);
            shop.idle(420);

            assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters")).hasSize(1);

            fixed.set(true);
            shop.intervene("replay", order);
            shop.idle(70);
            assertThat(shop.read(order).getAmountRefunded()).isEqualTo(order.getTotal());
        });
    }

    @Test
    void twoUnusableAnswersFarApartParkNothing() {
        Deque<Integer> statuses = new ArrayDeque<>(List.of(404));
        FaultyAdapter adapter = new FaultyAdapter(response ->
                new HttpResponse(statuses.isEmpty() ? 500 : statuses.pop(), response.headers(), new byte[0]));
        Shop.run(Shop.small(Duration.ofSeconds(20), Duration.ofSeconds(1), 2), adapter, shop -> {
            shop.fail("lose_reply capture");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(320);
            statuses.add(404);
            shop.idle(70);
            assertThat(statuses).isEmpty();
            adapter.fixed = true;
            shop.idle(70);
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    /** A capture has no budget, and the others need not wait for the end of theirs. */
    @ParameterizedTest
    @CsvSource({
        "capture, 400, false, payment",
        "capture, 404, false, payment",
        "capture, 200, false, payment",
        "capture, 400, true, payment",
        "authorize, 200, true, payment",
        "book, 400, true, shipping"
    })
    void aLookUpThatIsNeverAnsweredUsablyEndsInADeadLetter(
            String operation, int status, boolean coldStart, String service) {
        FaultyAdapter adapter = new FaultyAdapter(
                response -> new HttpResponse(status, response.headers(), "<html>".getBytes(StandardCharsets.UTF_8)));
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 2), adapter, shop -> {
            shop.fail("lose_reply " + operation);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.heal();
            if (coldStart) {
                shop.world.fleet.restartAll();
                shop.awaitNodes();
            }
            shop.idle(240);
            assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters"))
                    .as("while it may still pass")
                    .isEmpty();
            shop.idle(240);
            assertThat(shop.get(Operators.DEAD_LETTERS).get("dead_letters"))
                    .extracting(
                            letter -> letter.get("service").asString(),
                            letter -> letter.get("reason").asString())
                    .containsOnly(tuple(service, "processing_error"));
            adapter.fixed = true;
            shop.idle(30);
            assertThat(shop.intervene("replay", order).getHttpStatus()).isEqualTo(202);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }
}
