package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.Loop;
import larkspur.simulators.Provider;
import larkspur.spi.v1.RecoveryReport;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A second copy of the cluster, which uses the same providers and can't reach the first. */
class SecondCopyTest {
    private static final Duration BUDGET = Duration.ofMinutes(15);
    private static final Plan SMALL = Shop.small(BUDGET, Duration.ofSeconds(1), 4);
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2);

    /** The cluster writes nothing meanwhile, so only its lease tells the two apart. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyOfAnIdleClusterServesNothingAndLeavesItOpen(boolean servicesApart) {
        Shop.run(servicesApart ? Shop.apart(BUDGET, 4) : SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.idle(30);
            Fleet twin = shop.world.backups.startTwin(shop.world.backups.take(), false);
            shop.idle(15);

            assertOnlyTheClusterServes(shop, twin, order);
            assertThat(doubtOf(twin)).get().asString().contains("Another copy of this cluster is running");
            shop.world.backups.stopTwin(twin);
        });
    }

    /** The provider's lease has run out, and the twin may well be the first to reach it when it returns. */
    @ParameterizedTest
    @EnumSource
    void aCopyFromAnOutageTakesNoFenceWhenTheProviderReturns(Provider down) {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.takeDown(down);
            shop.idle(30);
            Fleet twin = shop.world.backups.startTwin(shop.world.backups.take(), false);
            shop.idle(15);
            shop.heal();
            shop.idle(15);

            assertOnlyTheClusterServes(shop, twin, order);
            shop.world.backups.stopTwin(twin);
        });
    }

    /** The time in which nobody could renew a lease does not count toward its end. */
    @Test
    void aCopyThatStartsWhileBothProvidersAreDownIsKeptOutWhenTheyReturn() {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.takeDown(Provider.values());
            shop.idle(30);
            Fleet twin = shop.world.backups.startTwin(shop.world.backups.take(), false);
            shop.idle(30);
            shop.heal();
            shop.idle(15);

            assertOnlyTheClusterServes(shop, twin, order);
            shop.world.backups.stopTwin(twin);
        });
    }

    @Test
    void theBackupKeepsOutACopyOfAClusterThatReachesNoProvider() {
        CutOff cutOff = new CutOff();
        Shop.run(SMALL, cutOff, shop -> {
            BackupTest.turnOn(shop, Duration.ofDays(7), false);
            SeenOrder order = shop.placeHeldUpBy();
            cutOff.allThatHaveStarted();
            shop.idle(30);
            Fleet twin = shop.world.backups.startTwin(shop.world.backups.take(), false);
            shop.idle(15);
            cutOff.end();
            shop.idle(5);

            assertOnlyTheClusterServes(shop, twin, order);
            shop.world.backups.stopTwin(twin);
        });
    }

    /** The stated limit: to every witness, the cluster has lost power. */
    @Test
    void aCopyTakesThePlaceOfAClusterThatReachesNoWitnessWhichClosesOnceItDoes() {
        CutOff cutOff = new CutOff();
        Shop.run(SMALL, cutOff, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.world.recoveries.stayAway();
            cutOff.allThatHaveStarted();
            shop.idle(5);
            Fleet twin = shop.world.backups.startTwin(shop.world.backups.take(), false);
            shop.idle(15);
            assertThat(statusAt(shop, twin, 1, order)).isEqualTo(200);

            cutOff.end();
            shop.idle(2);

            assertThat(statusAt(shop, twin, 0, order)).isEqualTo(503);
            shop.world.backups.stopTwin(twin);
            shop.world.recoveries.attend();
            shop.awaitRecovery();
        });
    }

    /** A reader ignores an answer with a lower version than it has seen. */
    @Test
    void aRecoveryRaisesAnOrdersVersionAboveWhatSuchACopyHasShown() {
        CutOff cutOff = new CutOff();
        Shop.run(SMALL, cutOff, shop -> {
            shop.world.recoveries.stayAway();
            shop.placeHeldUpBy();
            cutOff.allThatHaveStarted();
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(5);
            Fleet twin = shop.world.backups.startTwin(shop.world.backups.take(), false);
            shop.world.clients.shareWith(twin, 1);
            shop.idle(70);
            SeenOrder shown = shop.read(order);
            assertThat(shown.getCharge()).isEqualTo("charged");

            shop.world.backups.stopTwin(twin);
            cutOff.end();
            shop.idle(2);
            shop.world.recoveries.attend();
            shop.awaitRecovery();

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(shop.read(order).getVersion()).isGreaterThan(shown.getVersion());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryOfTheCopyMustBeToldToTakeOverFromAnIdleCluster(boolean marked) {
        Shop.run(SMALL, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy();
            shop.idle(30);
            shop.world.recoveries.stayAway();
            Fleet twin = shop.world.backups.startTwin(shop.world.backups.take(), marked);
            shop.world.backups.announce(twin);
            shop.idle(15);

            Recoveries operator = new Recoveries(shop.world, twin);
            operator.recoverAll();
            shop.idle(15);

            assertThat(operator.reports())
                    .extracting(RecoveryReport::getPhase)
                    .containsSubsequence(RecoveryReport.Phase.NEEDS_TAKE_OVER, RecoveryReport.Phase.OPEN);
            assertThat(statusAt(shop, twin, 1, order)).isEqualTo(200);
            assertThat(statusAt(shop, twin, 0, order)).isEqualTo(503);
            operator.stayAway();
            shop.world.backups.stopTwin(twin);
            shop.world.recoveries.attend();
            shop.awaitRecovery();
        });
    }

    /** The cluster has moved to nodes that the copy knows nothing of. They either run out of its reach, or are down. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredFoundersServeNothingAndBeginNoEraWhileTheLaterNodesAreOutOfReach(boolean laterNodesRun) {
        Shop shop = BeyondARestoreTest.outcome(SMALL, Plant.NONE, started -> started);
        Fleet fleet = shop.world.fleet;
        SeenOrder order = shop.placeHeldUpBy();
        Backups.Copy copy = shop.world.backups.take();
        FOUNDERS.forEach(_ -> shop.world.caretaker.addLike(fleet.profile(0)));
        shop.idle(20);
        FOUNDERS.forEach(node -> shop.world.caretaker.wish(node, Caretaker.Wish.SWITCHED_OFF));
        shop.world.simulation.runUntil(() -> fleet.inService().equals(List.of(3, 4, 5)), Duration.ofMinutes(3));
        SeenOrder later = shop.placeHeldUpBy();
        if (!laterNodesRun) {
            fleet.inService().forEach(fleet.cluster()::kill);
        }

        Fleet restored = shop.world.backups.startTwin(copy, false);
        shop.idle(60);

        assertThat(statusAt(shop, restored, 1, order)).isEqualTo(503);
        assertThat(FOUNDERS).noneMatch(node -> restored.node(node).directory().isConfirmed());
        assertThat(doubtOf(restored)).get().asString().contains(laterNodesRun ? "Another copy" : "Nodes have joined");
        fleet.inService().forEach(fleet::startIfDead);
        shop.idle(15);
        assertThat(statusAt(shop, restored, 0, later)).isEqualTo(200);
    }

    /** Both restores reach the same count. The providers still have the lease of the first, which a node has joined. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPowerCutJustAfterASecondRestoreOfOneCopyLeavesTheDirectoryWorking(boolean afterItsEraBegan) {
        Shop shop = BeyondARestoreTest.outcome(SMALL, Plant.NONE, started -> started);
        Fleet fleet = shop.world.fleet;
        BooleanSupplier works = () ->
                FOUNDERS.stream().allMatch(node -> fleet.node(node).directory().isConfirmed());
        shop.placeHeldUpBy();
        Backups.CopyWithMembers copy = shop.world.backups.takeWithMembers();
        shop.world.backups.restore(copy);
        shop.awaitRecovery();
        shop.world.caretaker.addLike(fleet.profile(0));
        shop.idle(20);
        assertThat(fleet.inService()).hasSize(4);
        shop.takeDown(Provider.values());
        shop.world.backups.restore(copy);
        shop.idle(afterItsEraBegan ? 15 : 1);
        assertThat(works.getAsBoolean()).isEqualTo(afterItsEraBegan);

        FOUNDERS.forEach(fleet.cluster()::kill);
        shop.heal();
        FOUNDERS.forEach(fleet::startIfDead);
        shop.idle(30);

        assertThat(doubtOf(fleet)).isEmpty();
        assertThat(works.getAsBoolean()).isTrue();
    }

    @Test
    void aNodeRenewsAllItsLeasesInOneRequestASecondAlsoInAnOutageUnderLoad() {
        AtomicInteger renewals = new AtomicInteger();
        Plant counting = new Plant() {
            @Override
            public HttpClient providerClient(HttpClient client, Loop loop) {
                return (request, timeout, then) -> client.send(request, timeout, result -> {
                    boolean refused = result instanceof HttpResponse answer && answer.status() == 503;
                    renewals.addAndGet(refused && request.path().equals(HeardLeases.PATH) ? 1 : 0);
                    then.accept(result);
                });
            }
        };
        Shop.run(3, Map.of(), counting, shop -> {
            shop.takeDown(PAYMENT);
            shop.sell(10);

            assertThat(renewals.get()).isBetween(3 * 9, 3 * 11);
            shop.heal();
        });
    }

    private static void assertOnlyTheClusterServes(Shop shop, Fleet twin, SeenOrder order) {
        assertThat(statusAt(shop, twin, 1, order)).isEqualTo(503);
        assertThat(shop.askOnce(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                        .getHttpStatus())
                .isEqualTo(503);
        assertThat(statusAt(shop, twin, 0, order)).isEqualTo(200);
        SeenOrder next = shop.placeHeldUpBy();
        shop.awaitRest();
        assertThat(shop.read(next).getCharge()).isEqualTo("charged");
        assertThat(shop.world.story.counts()).doesNotContainKey("shards recovered");
    }

    /** @param share 1 to ask the twin, and 0 to ask the cluster. Later requests go the same way */
    private static int statusAt(Shop shop, Fleet twin, int share, SeenOrder order) {
        shop.world.clients.shareWith(twin, share);
        return shop.readOnce(order).getHttpStatus();
    }

    /** That of the node which leads the directory. */
    private static Optional<String> doubtOf(Fleet fleet) {
        return fleet.inService().stream()
                .flatMap(node -> fleet.node(node).directory().doubt().stream())
                .filter(doubt -> doubt.contains("directory"))
                .findAny();
    }

    /** Keeps the nodes that have started so far from both providers. Nodes that start later reach them. */
    private static final class CutOff implements Plant {
        private int clients;
        private int cutBelow;

        void allThatHaveStarted() {
            cutBelow = clients;
        }

        void end() {
            cutBelow = 0;
        }

        @Override
        public HttpClient providerClient(HttpClient client, Loop loop) {
            int number = clients++;
            return (request, timeout, then) -> {
                if (number < cutBelow) {
                    loop.execute(() -> then.accept(new HttpClient.NotSent("no route")));
                } else {
                    client.send(request, timeout, then);
                }
            };
        }
    }
}
