package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.testkit.KnownFailure;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovery meets a call whose outcome the adapter can't find out. */
class UnclosedKeyTest {
    private static final Plan PLAN = Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 4);

    private static final class Undecided implements Plant {
        private final int status;
        boolean decided;

        Undecided(int status) {
            this.status = status;
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            return (request, timeout, callback) -> {
                String body = new String(request.body(), UTF_8);
                if (!decided
                        && body.contains("\"close\":")
                        && !body.matches(".*-(reserve-|(void|unbook)-cancelled).*")) {
                    loop.execute(() -> callback.accept(new HttpResponse(status, Headers.NONE, new byte[0])));
                } else {
                    client.send(request, timeout, callback);
                }
            };
        }
    }

    private static void leaveUnanswered(Shop shop, String operation) {
        failWithoutOutcome(shop, Provider.PAYMENT, operation, false);
    }

    private static void failWithoutOutcome(Shop shop, Provider provider, String operation, boolean executed) {
        shop.world.providers.put(
                provider,
                "faults",
                "[{'fault':'saved_error','effect':%s,'operation':'%s'}]".formatted(executed, operation));
    }

    private static Plant hidingVerdictsOf(String operation, Undecided adapter) {
        return hidingVerdictsOf(operation, 1, adapter);
    }

    /** Look-ups list this try as unanswered even if it has executed, until the adapter has decided. */
    private static Plant hidingVerdictsOf(String operation, int attempt, Undecided adapter) {
        return new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                HttpClient unsure = RecoveryBugs.changingAnswers(
                        adapter.providerClient(client, loop),
                        ",?\\{[^{}]*\"key\":\"([^\"]*-" + operation + "-try" + attempt
                                + ")\"[^{}]*}],\"unanswered\":\\[]",
                        "],\"unanswered\":[{\"key\":\"$1\",\"operation\":\"" + operation + "\"}]");
                return (request, timeout, then) -> (adapter.decided ? client : unsure).send(request, timeout, then);
            }
        };
    }

    @ParameterizedTest
    @ValueSource(ints = {409, 503})
    void aRefundStaysPendingThroughTheRecoveryAndIsThenPaidOnce(int status) {
        Undecided adapter = new Undecided(status);
        Shop.run(PLAN, adapter, shop -> {
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.awaitRest();
            Backups.Copy copy = shop.world.backups.take();
            leaveUnanswered(shop, "refund");
            shop.refund(order, "refund", 1);
            shop.idle(2);

            shop.restore(copy);

            shop.idle(10);
            assertThat(shop.read(order).getRefunds(0).getStatus()).isEqualTo("pending");
            assertThat(shop.executed()).doesNotContain("refund");
            adapter.decided = true;
            shop.idle(70);
            assertThat(shop.read(order).getRefunds(0).getStatus()).isEqualTo("refunded");
            assertThat(shop.executed()).containsOnlyOnce("refund");
        });
    }

    @Test
    void aCaptureHoldsUpOnlyItsOwnOrder() {
        Undecided adapter = new Undecided(503);
        Shop.run(PLAN, adapter, shop -> {
            leaveUnanswered(shop, "capture");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);

            shop.restore(shop.world.backups.take());

            SeenOrder other = shop.place(1).getFirst().getOrders(0);
            shop.idle(5);
            assertThat(shop.read(other).getCharge()).isEqualTo("charged");
            assertThat(shop.readOnce(order).getHttpStatus()).isEqualTo(503);
            adapter.decided = true;
            shop.idle(15);
            shop.intervene("replay", order);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @ParameterizedTest
    @CsvSource({
        "capture, confirmed, false",
        "capture, confirmed, true",
        "void, cancelled, false",
        "void, cancelled, true"
    })
    void aRefusedFollowUpIsShownAndParkedAndThenMadeOnce(String operation, String status, boolean orderIsLost) {
        Undecided adapter = new Undecided(409);
        Shop.run(PLAN, adapter, shop -> {
            Backups.Copy empty = shop.world.backups.take();
            leaveUnanswered(shop, operation);
            if (operation.equals("void")) {
                shop.world.providers.put(Provider.WAREHOUSE, "faults", "[{'fault':'refuse','operation':'reserve'}]");
            }
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            if (operation.equals("void")) {
                shop.intervene("cancel", order);
                shop.idle(3);
            }

            shop.restore(orderIsLost ? empty : shop.world.backups.take());
            shop.idle(10);

            assertThat(shop.readOnce(order).getOrdersList())
                    .map(SeenOrder::getStatus)
                    .containsExactly(status);
            shop.idle(420);
            assertThat(shop.get(Operators.DEAD_LETTERS)
                            .at("/dead_letters/0/error")
                            .asString())
                    .startsWith(operation + " has no known outcome");
            assertThat(shop.executed()).doesNotContain(operation);

            adapter.decided = true;
            shop.intervene("replay", order);
            shop.awaitRest();

            assertThat(shop.executed()).containsOnlyOnce(operation);
        });
    }

    @Test
    void aRefusedAuthorizationDoesNotHideItsOrder() {
        Undecided adapter = new Undecided(409);
        AtomicInteger status = new AtomicInteger();
        Shop.run(PLAN, adapter, shop -> {
            leaveUnanswered(shop, "authorize");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.restore(shop.world.backups.take());
            shop.idle(10);
            status.set(shop.readOnce(order).getHttpStatus());
            adapter.decided = true;
            shop.idle(70);
        });

        assertThat(status).hasValue(200);
    }

    @ParameterizedTest
    @CsvSource({
        "PAYMENT, authorize, false",
        "PAYMENT, authorize, true",
        "WAREHOUSE, book, false",
        "WAREHOUSE, book, true"
    })
    void aForwardCallThatRecoveryLeftOpenTakesEffectOnce(Provider provider, String operation, boolean executed) {
        Undecided adapter = new Undecided(409);
        Shop.run(PLAN, hidingVerdictsOf(operation, adapter), shop -> {
            failWithoutOutcome(shop, provider, operation, executed);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.restore(shop.world.backups.take());
            shop.idle(420);
            assertThat(shop.read(order).getStatus()).isEqualTo("stuck");

            adapter.decided = true;
            shop.intervene("replay", order);
            shop.awaitRest();

            assertThat(shop.executed()).containsOnlyOnce("reserve", "book", "capture");
        });
    }

    @ParameterizedTest
    @CsvSource({
        "PAYMENT, authorize, false",
        "PAYMENT, authorize, true",
        "WAREHOUSE, book, false",
        "WAREHOUSE, book, true"
    })
    void aLostOrderIsShownThoughItsCallHasNoOutcome(Provider provider, String operation, boolean executed) {
        Undecided adapter = new Undecided(409);
        Shop.run(PLAN, hidingVerdictsOf(operation, adapter), shop -> {
            Backups.Copy empty = shop.world.backups.take();
            failWithoutOutcome(shop, provider, operation, executed);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.restore(empty);
            shop.idle(10);

            requireThatItIsCancelledAndUndone(shop, order, adapter);
        });
    }

    @ParameterizedTest
    @CsvSource({
        "PAYMENT, authorize, false",
        "PAYMENT, authorize, true",
        "WAREHOUSE, book, false",
        "WAREHOUSE, book, true"
    })
    void soIsACancelledOne(Provider provider, String operation, boolean executed) {
        Undecided adapter = new Undecided(409);
        Shop.run(PLAN, hidingVerdictsOf(operation, adapter), shop -> {
            failWithoutOutcome(shop, provider, operation, executed);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.restore(shop.world.backups.take());
            shop.idle(10);

            requireThatItIsCancelledAndUndone(shop, order, adapter);
        });
    }

    @ParameterizedTest
    @CsvSource({"PAYMENT, authorize, void", "WAREHOUSE, book, unbook"})
    void soIsOneWhoseUndoHasNoOutcomeEither(Provider provider, String operation, String undo) {
        Undecided adapter = new Undecided(409);
        Shop.run(PLAN, hidingVerdictsOf(operation, adapter), shop -> {
            failWithoutOutcome(shop, provider, operation, true);
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(420);
            failWithoutOutcome(shop, provider, undo, false);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.idle(5);
            shop.restore(shop.world.backups.take());
            shop.idle(10);

            requireThatItIsCancelledAndUndone(shop, order, adapter);
        });
    }

    /** The closing audit finds whatever has not been undone. */
    private static void requireThatItIsCancelledAndUndone(Shop shop, SeenOrder order, Undecided adapter) {
        assertThat(shop.readOnce(order).getOrdersList())
                .map(SeenOrder::getStatus)
                .containsExactly("cancelled");
        adapter.decided = true;
        shop.idle(70);
        assertThat(shop.read(order).getHold()).isEqualTo("none");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrderIsShownThoughItsRenewalHasNoOutcomeAndIsThenChargedOnce(boolean executed) {
        Undecided adapter = new Undecided(409);
        Shop.run(PLAN, hidingVerdictsOf("authorize", 2, adapter), shop -> {
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':66}");
            SeenOrder order = WaitsTest.place(shop, "shipping", Duration.ofDays(30), "cancel");
            shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':0}");
            failWithoutOutcome(shop, Provider.PAYMENT, "authorize", executed);
            shop.idle(65);
            shop.world.recoveries.leaveParked();
            shop.restore(shop.world.backups.take());
            shop.idle(10);

            assertThat(shop.readOnce(order).getOrdersList())
                    .map(seen -> seen.getStatus() + " " + seen.getHold())
                    .containsExactly("stuck unknown");
            adapter.decided = true;
            WaitsTest.pass(shop, order);
            CheckoutTest.requireThatAReplayPays(shop, order);
            assertThat(shop.executed()).containsOnlyOnce("capture");
        });
    }

    @Test
    @ExpectedToFail(value = "Closing a capture's key may carry it out", withExceptions = KnownFailure.class)
    void aCaptureOfUnknownOutcomeCanBeDismissed() {
        Undecided adapter = new Undecided(409);
        AtomicInteger status = new AtomicInteger();
        Shop.run(PLAN, adapter, shop -> {
            leaveUnanswered(shop, "capture");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(420);
            status.set(shop.intervene("dismiss", order).getHttpStatus());
            adapter.decided = true;
            shop.heal();
            shop.intervene("replay", order);
            shop.awaitRest();
        });

        KnownFailure.of(() -> assertThat(status).hasValue(202));
    }

    @Test
    void aRefusedCaptureDoesNotHideItsOrderInASecondRestoreThoughTheClocksWereSetBack() {
        Undecided adapter = new Undecided(409);
        AtomicInteger status = new AtomicInteger();
        Shop.run(PLAN, adapter, shop -> {
            PLAN.founders().forEach(node -> shop.world.fleet.stepClock(node, 1));
            shop.place(1);
            PLAN.founders().forEach(node -> shop.world.fleet.stepClock(node, -1));
            shop.awaitRest();
            shop.world.providers.put(Provider.WAREHOUSE, "faults", "[{'fault':'refuse','operation':'reserve'}]");
            leaveUnanswered(shop, "capture");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(1);
            shop.world.backups.restore(
                    shop.world.backups.take(), () -> shop.world.providers.put(Provider.WAREHOUSE, "faults", "[]"));
            shop.awaitRecovery();
            shop.idle(30);
            assertThat(shop.read(order).getStatus()).isEqualTo("confirmed");

            shop.restore(shop.world.backups.take());
            shop.idle(10);
            status.set(shop.readOnce(order).getHttpStatus());
            adapter.decided = true;
            shop.intervene("replay", order);
            shop.idle(70);
        });

        assertThat(status).hasValue(200);
    }
}
