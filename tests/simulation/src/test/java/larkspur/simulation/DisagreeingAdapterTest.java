package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.load.v1.AskedAmendment;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.simulators.v1.Call;
import larkspur.testkit.KnownFailure;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An adapter has lost calls, can't take what the nodes would send, or shows what somebody has done by hand. */
class DisagreeingAdapterTest {
    private static final Plan SMALL = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3);

    @Test
    void aDispatchProvesACaptureThatPaymentHasLost() {
        unjudged(shop -> {
            SeenOrder order = waiting(shop, "confirm");
            Backups.Copy copy = shop.world.backups.take();
            shop.awaitNodes();
            pass(shop, order, "confirm");

            shop.world.backups.restore(copy, () -> lose(shop, PAYMENT, "capture", "void"));
            shop.awaitRecovery();

            assertThat(shop.read(order))
                    .extracting(
                            SeenOrder::getStatus,
                            SeenOrder::getCharge,
                            seen -> seen.getWaits(0).getState())
                    .containsExactly("confirmed", "charged", "passed");
            assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture", "dispatch");
        });
    }

    @Test
    void aWaitingOrderThatNoListNamesIsLookedUpAndShowsTheTotalThatWasCaptured() {
        unjudged(shop -> {
            SeenOrder order = waiting(shop, "shipping");
            Backups.Copy copy = shop.world.backups.take();
            shop.awaitNodes();
            shop.decide(Amenders.amending(order, "shipping", oneUnit()));
            shop.awaitRest();

            shop.world.backups.restore(copy, () -> {
                lose(shop, WAREHOUSE, "book", "unbook", "dispatch");
                shop.world.providers.rewriteAnswers(
                        PAYMENT,
                        body -> without(Set.of(), body)
                                .replace("\"result\":\"captured\"", "\"result\":\"captured\",\"amount\":\"1000\""));
            });
            shop.awaitRecovery();
            shop.awaitRest();

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getCharge, SeenOrder::getTotal)
                    .containsExactly("charged", 1000L);
            assertThat(last(shop, "dispatch").getKey()).contains("-t1-");
            assertThat(last(shop, "dispatch").getQuantitiesList())
                    .as("the lines from before the lost amendment")
                    .isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBookedOrderWhoseAmendmentIsLostIsNotChargedItsEarlierTotal(boolean waitsBeforeConfirm) {
        unjudged(shop -> {
            SeenOrder order = waitsBeforeConfirm ? waiting(shop, "shipping", "confirm") : waiting(shop, "shipping");
            Backups.Copy copy = shop.world.backups.take();
            shop.awaitNodes();
            shop.fail("refuse capture");
            shop.decide(Amenders.amending(order, "shipping", oneUnit()));
            shop.idle(1);

            shop.world.backups.restore(copy, () -> {
                shop.heal();
                lose(shop, WAREHOUSE, "unbook");
            });
            shop.awaitRecovery();
            shop.awaitRest();

            assertThat(shop.read(order).getStatus()).isEqualTo("cancelled");
            assertThat(shop.executed()).contains("unbook", "void").doesNotContain("capture");
        });
    }

    @Test
    void anOrderKeepsTheReferenceOfASecondCardWhoseVerdictIsLost() {
        unjudged(shop -> {
            SeenOrder order = waiting(shop, "shipping");
            String reference = shop.read(order).getPaymentReference();
            String calls = """
                    {"verdicts": [{"key": "ID-authorize-try1", "operation": "authorize", "result": "declined", "payment_reference": "first"}],
                     "unanswered": [{"key": "ID-authorize-card7-try2", "operation": "authorize"}]}""";
            shop.world.providers.loseFences(PAYMENT, 0);
            shop.world.providers.rewriteAnswers(
                    PAYMENT, body -> body.contains("verdicts") ? calls.replace("ID", order.getId()) : body);
            shop.idle(5);
            shop.world.fleet.closures().giveCause();
            shop.world.recoveries.recoverAll();
            shop.awaitRecovery();

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getPaymentReference)
                    .containsExactly("pending", reference);
        });
    }

    @Test
    void anOrderWhoseFailedChallengeTheAdapterHasLostTakesAnotherCard() {
        unjudged(shop -> {
            SeenOrder order = CheckoutTest.checkOut(shop, "tok_challenge_fail", 2, Duration.ofMinutes(15));
            shop.idle(40);
            assertThat(CheckoutTest.summary(shop.read(order))).endsWith("open payment_token");
            lose(shop, PAYMENT, "resume");
            shop.idle(5);
            shop.world.fleet.closures().giveCause();
            shop.world.recoveries.leaveParked();
            shop.world.recoveries.recoverAll();
            shop.awaitRecovery();

            shop.intervene("replay", order);
            assertThat(CheckoutTest.summary(shop.read(order))).endsWith("open payment_token");
            assertThat(shop.decide(Checkouts.givingCard(order, "a", "tok_new")).getHttpStatus())
                    .isEqualTo(202);
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void aRefundThatBothHaveLostIsFoundBeforeTheNext() {
        unjudged(shop -> {
            SeenOrder order = loseARefundOfHalf(shop, _ -> {});

            assertThat(shop.refund(order, "second", 1500).getProblem()).isEqualTo("refund_too_large");
        });
    }

    @Test
    @ExpectedToFail(value = "An adapter need not name the orders of lost refunds", withExceptions = KnownFailure.class)
    void aRefundThatBothHaveLostShowsAtOnce() {
        unjudged(shop -> {
            SeenOrder found = shop.read(loseARefundOfHalf(shop, _ -> {}));

            KnownFailure.of(() -> assertThat(found.getRefundsCount()).isOne());
        });
    }

    @Test
    void aRefundThatBothHaveLostShowsAtOnceIfTheAdapterNamesItsOrder() {
        List<String> named = new ArrayList<>();
        SeenOrder found = BeyondARestoreTest.outcome(SMALL, listingAsReturned(named), shop -> {
            Consumer<SeenOrder> name = order -> named.add(
                    "{'order':'%s','customer':'%s','refund':'lost'}".formatted(order.getId(), order.getCustomer()));
            SeenOrder order = loseARefundOfHalf(shop, name);
            SeenOrder atOnce = shop.read(order);
            shop.idle(65);
            assertThat(shop.read(order).getRefundsList()).isEqualTo(atOnce.getRefundsList());
            return atOnce;
        });

        assertThat(found.getAmountRefunded()).isEqualTo(1000);
    }

    @Test
    void aShippedOrderWhoseNewAddressIsLostDoesNotShowItsOldOne() {
        unjudged(shop -> {
            SeenOrder order = waiting(shop, "shipping");
            Backups.Copy copy = shop.world.backups.take();
            shop.awaitNodes();
            shop.decide(Amenders.amending(
                    order, "shipping", AskedAmendment.newBuilder().setShipTo(AmendmentsTest.elsewhere())));
            shop.idle(1);
            shop.awaitRest();
            assertThat(last(shop, "book").getShipTo(0)).isEqualTo("Mover");
            assertThat(shop.executed()).contains("dispatch");

            shop.world.backups.restore(copy, () -> lose(shop, WAREHOUSE, "book", "unbook"));
            shop.awaitRecovery();

            SeenOrder found = shop.read(order);
            assertThat(found.getCharge()).isEqualTo("charged");
            assertThat(found.hasAmended()).isTrue();
            assertThat(found.getAmended().hasShipTo()).isFalse();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDispatchRepeatsABookingThatTheWarehousesAdapterHasLost(boolean apart) {
        var _ = BeyondARestoreTest.outcome(apart ? Shop.apart(Duration.ofSeconds(5), 3) : SMALL, Plant.NONE, shop -> {
            SeenOrder order = waiting(shop, "shipping", "confirm");
            shop.decide(Amenders.amending(order, "shipping", oneUnit()));
            shop.idle(1);
            lose(shop, WAREHOUSE, "book", "unbook");
            shop.idle(5);
            shop.world.fleet.closures().giveCause();
            shop.world.recoveries.recoverAll();
            shop.awaitRecovery();
            assertThat(shop.read(order).getStatus()).isEqualTo("pending");

            pass(shop, order, "confirm");

            assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture", "dispatch");
            assertThat(last(shop, "dispatch").getQuantitiesList()).containsExactly(1);
            assertThat(last(shop, "dispatch").getShipToList())
                    .isNotEmpty()
                    .isEqualTo(last(shop, "book").getShipToList());
            return true;
        });
    }

    @Test
    void aHoldThatIsCapturedByHandIsKeptInPlaceOfItsRenewal() {
        unjudged(shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':100}");
            SeenOrder order = waiting(shop, "shipping");
            String reference = shop.read(order).getPaymentReference();
            shop.world.providers.callAsStaff(
                    "capture",
                    "by-hand",
                    "{'order':'%s','customer':'%s','of':'%s','amount':2000,'currency':'USD'}"
                            .formatted(
                                    order.getId(),
                                    order.getCustomer(),
                                    last(shop, "authorize").getKey()));
            shop.idle(200);

            assertThat(shop.read(order))
                    .extracting(SeenOrder::getStatus, SeenOrder::getHold, SeenOrder::getPaymentReference)
                    .containsExactly("pending", "held", reference);
            shop.fail("refuse capture");
            shop.decide(Clients.passing(order, "shipping"));
            shop.idle(2);
            assertThat(shop.read(order).getStatus()).isEqualTo("confirmed");
            assertThat(shop.executed()).containsExactly("authorize", "reserve", "capture", "book");
        });
    }

    @Test
    void anAmendmentMustLeaveATotalThatPaymentCanCount() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            shop.world.providers.rewriteAnswers(
                    PAYMENT, body -> body.replace("\"abilities\":[", "\"abilities\":[\"amount_step:USD:300\","));
            shop.idle(31);
            SeenOrder order = waiting(shop, "shipping");

            assertThat(shop.decide(Amenders.amending(order, "shipping", oneUnit()))
                            .getProblem())
                    .isEqualTo("not_amendable");
            pass(shop, order, "shipping");
        });
    }

    @Test
    void anAmendedCallWaitsForAnAdapterThatTakesItAndOtherCallsDoNot() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = waiting(shop, "shipping", "confirm");
            shop.decide(Amenders.amending(order, "shipping", oneUnit()));
            shop.world.providers.put(PAYMENT, "settings", "{'lacks':['amendments']}");
            shop.idle(31);

            shop.decide(Clients.passing(order, "confirm"));
            shop.idle(20);
            assertThat(shop.executed()).doesNotContain("capture");
            List<Exchange> other = shop.place(1);
            shop.idle(5);
            assertThat(shop.read(other)).extracting(SeenOrder::getCharge).containsExactly("charged");

            shop.world.providers.put(PAYMENT, "settings", "{'lacks':[]}");
            shop.awaitRest();
            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        });
    }

    @Test
    void anAmendmentIsTakenAsSoonAsItsAdapterHasTheAbility() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = waiting(shop, "shipping");
            shop.world.providers.put(PAYMENT, "settings", "{'lacks':['amendments']}");
            shop.idle(31);
            shop.world.providers.put(PAYMENT, "settings", "{'lacks':[]}");
            shop.idle(1);

            assertThat(shop.decide(Amenders.amending(order, "shipping", oneUnit()))
                            .getHttpStatus())
                    .isEqualTo(202);
        });
    }

    /** The judges go by the simulators' ledgers, which still have what a script hides, and would take the staff's calls for the nodes'. */
    private static void unjudged(Consumer<Shop> script) {
        var _ = BeyondARestoreTest.outcome(SMALL, Plant.NONE, shop -> {
            script.accept(shop);
            return true;
        });
    }

    private static Plant listingAsReturned(List<String> entries) {
        return new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> {
                    if (request.path().equals("/v1/returned-refunds")) {
                        String page = "{'refunds':%s,'cursor':'end'}"
                                .formatted(request.query().endsWith("end") ? List.of() : entries);
                        byte[] json = page.replace('\'', '"').getBytes(UTF_8);
                        loop.execute(() -> then.accept(HttpResponse.of(200, "application/json", json)));
                    } else {
                        client.send(request, timeout, then);
                    }
                };
            }
        };
    }

    private static SeenOrder loseARefundOfHalf(Shop shop, Consumer<SeenOrder> beforeRestore) {
        SeenOrder order = waiting(shop);
        shop.awaitRest();
        Backups.Copy copy = shop.world.backups.take();
        shop.awaitNodes();
        shop.refund(order, "first", 1000);
        shop.awaitRest();
        beforeRestore.accept(order);
        shop.world.backups.restore(copy, () -> lose(shop, PAYMENT));
        shop.awaitRecovery();
        return order;
    }

    /** As after a restore of its database, the adapter has no fences, lists no calls, and leaves these out of look-ups. */
    private static void lose(Shop shop, Provider provider, String... operations) {
        shop.world.providers.loseFences(provider, 0);
        shop.world.providers.rewriteAnswers(provider, body -> without(Set.of(operations), body));
    }

    private static String without(Set<String> operations, String body) {
        if (!(JsonMapper.shared().readTree(body) instanceof ObjectNode answer)) {
            return body;
        }
        if (answer.path("calls") instanceof ArrayNode calls) {
            calls.removeAll();
        }
        if (answer.path("verdicts") instanceof ArrayNode verdicts) {
            verdicts.removeIf((JsonNode call) ->
                    operations.contains(call.path("operation").asString()));
        }
        return answer.toString();
    }

    /** Two units of 1,000. Each wait is named after its place. */
    private static SeenOrder waiting(Shop shop, String... places) {
        Exchange.Builder request = shop.world.shoppers.newOrder("customer-2");
        var contents = request.getPlaceBuilder().getContentsBuilder();
        contents.getLinesBuilder(0).setQuantity(2).setUnitPrice(1000);
        for (String before : places) {
            contents.addWaitsBuilder()
                    .setName(before)
                    .setBefore(before)
                    .setTimeoutMillis(Duration.ofDays(30).toMillis())
                    .setThen("cancel");
        }
        SeenOrder order = shop.ask(request).getOrders(0);
        shop.idle(1);
        return order;
    }

    private static void pass(Shop shop, SeenOrder order, String wait) {
        assertThat(shop.decide(Clients.passing(order, wait)).getHttpStatus()).isEqualTo(202);
        shop.idle(1);
        shop.awaitRest();
    }

    private static AskedAmendment.Builder oneUnit() {
        return AskedAmendment.newBuilder().addQuantities(1);
    }

    private static Call last(Shop shop, String operation) {
        return shop.world.providers.calls().stream()
                .filter(call -> call.getOperation().equals(operation))
                .toList()
                .getLast();
    }
}
