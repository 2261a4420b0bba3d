package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.spi.v1.RecoveryReport;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the nodes make of a call that a provider blocks, because they have forgotten an earlier one. */
class DuplicatesTest {
    private static final Duration BUDGET = Duration.ofSeconds(5);
    private static final Plan PLAN = Shop.small(BUDGET, Duration.ofSeconds(1), 40);
    private static final Plant SNAPSHOTS = RecoveryBugs.NO_FENCE_AFTER_A_COLD_START;

    @Test
    void theSecondOrderOfADroppedKeyIsCancelledAndSaysWhy() {
        Shop shop = open(PLAN, Plant.NONE);
        shop.world.fleet.setKeyWindow(Duration.ofMinutes(1));
        Exchange placed = ArchiveTest.archiveAnOrder(shop);
        shop.idle(240);

        assertEndsAsADuplicate(shop, placed);
        assertThat(shop.world.story.counts()).doesNotContainKey("shards recovered");
    }

    @Test
    void aDroppedKeyShipsOnceThoughItsFirstOrderWasNeverPaidFor() {
        Shop shop = open(PLAN, Plant.NONE);
        shop.world.fleet.setKeyWindow(Duration.ofMinutes(1));
        shop.world.providers.put(Provider.PAYMENT, "settings", "{'hold_lifetime_s':30}");
        shop.world.providers.overstateHolds();
        shop.fail("refuse capture");
        Exchange placed = shop.place(1).getFirst();
        shop.idle(35);
        shop.world.providers.declineEveryCard(true);
        shop.heal();
        shop.idle(60);
        shop.intervene("replay", placed.getOrders(0));
        shop.idle(10);
        assertThat(shop.intervene("dismiss", placed.getOrders(0)).getHttpStatus())
                .isEqualTo(202);
        shop.world.providers.declineEveryCard(false);
        ArchiveTest.archiveAnOrder(shop);
        shop.idle(240);
        assertThat(shop.executed()).filteredOn("book"::equals).hasSize(2);

        shop.decide(ArchiveTest.again(placed));
        shop.awaitRest();

        assertThat(shop.executed()).filteredOn("book"::equals).hasSize(2);
    }

    @Test
    void aDuplicateKeepsItsReasonThroughARestore() {
        Shop shop = open(PLAN, Plant.NONE);
        shop.world.fleet.setKeyWindow(Duration.ofMinutes(1));
        Exchange placed = ArchiveTest.archiveAnOrder(shop);
        shop.idle(240);
        shop.fail("refuse authorize");
        SeenOrder second = shop.decide(ArchiveTest.again(placed)).getOrders(0);
        Backups.Copy copy = shop.world.backups.take();
        shop.heal();
        shop.awaitRest();
        assertThat(shop.read(second).getReason()).isEqualTo("duplicate");

        shop.restore(copy);
        shop.awaitRest();

        SeenOrder restored = shop.read(second);
        assertThat(restored.getStatus()).isEqualTo("cancelled");
        assertThat(restored.getReason()).isEqualTo("duplicate");
    }

    @Test
    void aSlowAnswerDoesNotLowerThePositionThatAnAdapterIsAskedFor() {
        Map<String, List<String>> named = new HashMap<>();
        Plant listening = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> {
                    String position = request.headers().get("answered");
                    if (position != null) {
                        named.computeIfAbsent(request.path(), _ -> new ArrayList<>())
                                .add(position);
                    }
                    client.send(request, timeout, then);
                };
            }
        };
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(10), 500), listening, shop -> {
            shop.world.providers.put(
                    Provider.PAYMENT, "settings", "{'latency_ms':{'authorize':{'p50':400,'p99':2000}}}");
            shop.sell(2);
            shop.awaitRest();

            assertThat(named.values())
                    .isNotEmpty()
                    .allSatisfy(positions -> assertThat(positions).isSorted());
        });
    }

    @Test
    void theKeyOfAnOrderThatARecoveryGaveUpIsNotChargedAgainAndClosesNoShard() {
        Shop shop = open(PLAN, Plant.NONE);
        Backups.Copy copy = shop.world.backups.take();
        Exchange placed = shop.place(1).getFirst();
        shop.awaitRest();
        List.of(Provider.values()).forEach(shop.world.providers::deleteOldCalls);
        shop.world.recoveries.forgetLostOrders();
        shop.restore(copy);
        shop.world.recoveries.stayAway();

        assertEndsAsADuplicate(shop, placed);
    }

    /** The resumed shard has passed the lost orders' positions before it notices. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResumedShardGetsAllItsLostOrdersBackOnceOneKeyIsRepeated(boolean apart) {
        Shop shop = open(apart ? Shop.apart(BUDGET, 40) : PLAN, SNAPSHOTS);
        Backups.Copy copy = shop.world.backups.take();
        List<Exchange> lost = List.of(charge(shop), charge(shop));
        shop.world.backups.rollBack(copy, () -> {});
        shop.awaitRecovery();
        List<Exchange> later = List.of(charge(shop), charge(shop), charge(shop), charge(shop));

        shop.decide(ArchiveTest.again(lost.getLast()));
        shop.idle(5);
        shop.awaitRecovery();
        shop.awaitRest();

        assertThat(shop.read(lost)).extracting(SeenOrder::getCharge).containsOnly("charged");
        assertThat(shop.read(later)).extracting(SeenOrder::getCharge).containsOnly("charged");
        assertThat(shop.decide(ArchiveTest.again(lost.getLast())).getOrders(0).getId())
                .isEqualTo(lost.getLast().getOrders(0).getId());
        assertThat(shop.executed()).filteredOn("authorize"::equals).hasSize(6);
    }

    @Test
    void aResumedShardDeniesNoOrderThoughNoKeyIsRepeated() {
        Shop shop = open(PLAN, SNAPSHOTS);
        Backups.Copy copy = shop.world.backups.take();
        SeenOrder lost = charge(shop).getOrders(0);
        shop.world.backups.rollBack(copy, () -> {});
        shop.awaitRecovery();
        int status = shop.readOnce(lost).getHttpStatus();

        assertThat(status).isIn(200, 503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResumedShardGetsItsLostOrderBackThoughNoKeyIsRepeated(boolean apart) {
        Shop shop = open(apart ? Shop.apart(BUDGET, 40) : PLAN, SNAPSHOTS);
        Backups.Copy copy = shop.world.backups.take();
        SeenOrder lost = charge(shop).getOrders(0);
        shop.world.backups.rollBack(copy, () -> {});
        shop.awaitRecovery();

        assertThat(shop.readOnce(lost).getOrdersList())
                .extracting(SeenOrder::getCharge)
                .containsExactly("charged");
    }

    @Test
    void aResumedShardDeniesNoUnwitnessedOrderAfterItHasAcceptedAnother() {
        Shop shop = open(PLAN, SNAPSHOTS);
        Backups.Copy copy = shop.world.backups.take();
        shop.takeDown(Provider.values());
        SeenOrder lost = shop.place(1).getFirst().getOrders(0);
        shop.world.backups.rollBack(copy, shop::heal);
        shop.awaitRecovery();
        assertThat(shop.readOnce(lost).getProblem()).isEqualTo("order_unknown");
        shop.placeHeldUpBy();
        int status = shop.readOnce(lost).getHttpStatus();

        assertThat(status).isIn(200, 503);
    }

    /** Its recovery lists the order's old calls too. */
    @Test
    void aStuckOrderStaysStuckThroughTheRecoveryOfAResumedShard() {
        Shop shop = open(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 3), SNAPSHOTS);
        SeenOrder stuck = shop.placeHeldUpBy("lose_reply reserve", "refuse lookup");
        RestoreTest.awaitStuck(shop, stuck);
        shop.heal();
        Backups.Copy copy = shop.world.backups.take();
        charge(shop);
        shop.world.backups.rollBack(copy, () -> {});
        shop.awaitRecovery();
        shop.awaitRest();

        assertThat(shop.world.story.counts()).containsKey("shards recovered");
        assertThat(shop.read(stuck))
                .extracting(SeenOrder::getStatus, SeenOrder::getReplays)
                .containsExactly("stuck", 0);
    }

    @Test
    void anOrderAdoptsAHoldThatItsAdapterHadDenied() {
        Shop shop = open(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 3), new Plant() {
            private boolean deniesCalls = true;

            // As Stripe's adapter does after a restore, until it has found the hold at Stripe.
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                HttpClient denying = Bugs.NEW_KEY_ON_RETRY.providerClient(client, loop);
                return (request, timeout, then) -> (deniesCalls ? denying : client).send(request, timeout, result -> {
                    deniesCalls &= !(result instanceof HttpResponse answer
                            && answer.text().contains("duplicate_of"));
                    then.accept(result);
                });
            }
        });
        shop.world.fleet.closures().giveCause();
        SeenOrder order = shop.placeHeldUpBy("lose_reply authorize");
        shop.heal();
        shop.idle(10);
        shop.awaitRecovery();
        shop.awaitRest();

        assertThat(shop.read(order).getCharge()).isEqualTo("charged");
        assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture", "dispatch");
    }

    @Test
    void aRestoreWaitsForAnAdapterThatListsCallersWithoutFences() {
        AtomicBoolean upgraded = new AtomicBoolean();
        Plant plant = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                HttpClient old =
                        RecoveryBugs.changingAnswers(client, ",?\\{\"caller\":\"[^\"]*\",\"fence\":null[^}]*}", "");
                return (request, timeout, then) -> (upgraded.get() ? client : old).send(request, timeout, then);
            }
        };
        Shop.run(PLAN, plant, shop -> {
            shop.world.providers.dropGuards();
            Backups.Copy copy = shop.world.backups.take();
            shop.splitTo(2);
            List<Exchange> placed = shop.place(20);
            shop.awaitRest();

            shop.world.backups.restore(
                    copy,
                    () -> List.of(Provider.values()).forEach(provider -> shop.world.providers.loseFences(provider, 0)));
            shop.idle(30);

            assertThat(shop.world.recoveries.reports().getLast().getPhase())
                    .isEqualTo(RecoveryReport.Phase.NEEDS_FORGET_LOST_ORDERS);
            upgraded.set(true);
            shop.world.recoveries.recoverAll();
            shop.awaitRecovery();
            placed.forEach(shop::repeat);
            shop.awaitRest();
            assertThat(shop.executed()).filteredOn("capture"::equals).hasSameSizeAs(placed);
        });
    }

    private static void assertEndsAsADuplicate(Shop shop, Exchange first) {
        SeenOrder second = shop.decide(ArchiveTest.again(first)).getOrders(0);
        shop.awaitRest();

        assertThat(shop.read(second))
                .extracting(SeenOrder::getStatus, SeenOrder::getReason, SeenOrder::getHold, SeenOrder::getCharge)
                .containsExactly("cancelled", "duplicate", "none", "uncharged");
        assertThat(shop.executed()).containsExactly("authorize", "reserve", "book", "capture", "dispatch");
    }

    private static Exchange charge(Shop shop) {
        Exchange placed = shop.place(1).getFirst();
        shop.awaitRest();
        return placed;
    }

    /** The run is not judged, since one key makes two orders in it. */
    private static Shop open(Plan plan, Plant plant) {
        return BeyondARestoreTest.outcome(plan, plant, shop -> shop);
    }
}
