package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import larkspur.api.SettingsAccess;
import larkspur.api.Topology;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.Provider;
import larkspur.testkit.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** A provider's addresses change while the cluster runs. An address leads to the region that its port names. */
class ProviderAddressTest {
    private static final URI FIRST = URI.create("https://new.invalid:9000");
    private static final URI SECOND = URI.create("https://new.invalid:9001");

    @Test
    void theCommandMovesEveryNodeToNewAddressesOfTheSameAdapters() {
        run(shop -> {
            List<URI> old = shop.world.providers.listed(Provider.PAYMENT);

            assertThat(set(shop, FIRST, SECOND)).isEqualTo(new Topology.Done());
            shop.idle(1);
            old.forEach(shop.world.providers::giveUp);

            assertCharges(shop);
            // The founders' options still have the old addresses.
            shop.cutPower(() -> {});
            assertCharges(shop);
            assertThat(shop.get("/v1/cluster").at("/nodes/0/differing_options").toString())
                    .contains("--payment-url");
        });
    }

    @Test
    void theCommandRefusesAddressesThatDoNotLeadToTheSameAdapters() {
        run(shop -> {
            URI silent = URI.create("https://silent.invalid:9000");
            shop.world.providers.giveUp(silent);

            assertRefused(set(shop, SECOND, FIRST), "is another adapter than payment-r0");
            assertRefused(set(shop, FIRST, FIRST), "is another adapter than payment-r1");
            assertRefused(set(shop, FIRST), "another number of regions");
            assertRefused(set(shop, FIRST, URI.create("former:" + SECOND)), "another number of regions");
            assertRefused(set(shop, silent, SECOND), "gives no list of fences");
            assertRefused(set(shop, URI.create("http://new.invalid:9000"), SECOND), "has no TLS");
            assertRefused(set(shop, URI.create("new.invalid"), SECOND), "is not a URL");
            assertRefused(set(shop), "at least one URL");

            assertCharges(shop);
        });
    }

    @Test
    void anOldCopyIsRefusedThoughThePresentAddressIsDown() {
        run(shop -> {
            assertCharges(shop);
            shop.world.providers.listed(Provider.PAYMENT).forEach(shop.world.providers::giveUp);
            shop.world.providers.rewriteAnswers(
                    Provider.PAYMENT, body -> body.replaceAll("\"highest\":\"[^\"]*\"", "\"highest\":null"));

            assertRefused(set(shop, FIRST, SECOND), "its database is an old copy");

            shop.world.providers.rewriteAnswers(Provider.PAYMENT, body -> body);
            assertThat(set(shop, FIRST, SECOND)).isEqualTo(new Topology.Done());
            shop.idle(5);
            assertCharges(shop);
        });
    }

    @Test
    void atVersion5TheFenceAloneTellsTheAdapters() {
        run(AbilitiesTest.AT_VERSION_5, shop -> {
            assertRefused(set(shop, SECOND, FIRST), "lacks this cluster's fence at payment-r0");
            assertThat(set(shop, FIRST, SECOND)).isEqualTo(new Topology.Done());

            assertCharges(shop);
        });
    }

    /** A node sends the provider's key to any address that it checks. */
    @Test
    void theOperatorKeyChangesNoAddress() {
        run(shop -> {
            Topology.Result result = shop.world.insist(
                    "a change",
                    then -> shop.world
                            .fleet
                            .node(0)
                            .cluster()
                            .settingsAccess()
                            .change(
                                    Map.of("payment_url", FIRST + "," + SECOND),
                                    SettingsAccess.Requester.UNNAMED,
                                    then));

            assertRefused(result, "only with the cluster's secret");
        });
    }

    @Test
    void oneFoundersEditedAddressBecomesTheClustersAndAnEditTakesItBack() {
        run(shop -> {
            List<URI> old = shop.world.providers.listed(Provider.PAYMENT);

            restart(shop, 0, List.of(FIRST, SECOND));
            assertThat(setting(shop)).isEqualTo(FIRST + "," + SECOND);
            restart(shop, 1, old);
            assertThat(setting(shop)).as("after a restart with no edit").isEqualTo(FIRST + "," + SECOND);
            restart(shop, 0, old);
            assertThat(setting(shop)).isEqualTo(old.getFirst() + "," + old.getLast());

            assertCharges(shop);
        });
    }

    @Test
    void aFounderWithOtherAdaptersCallsNobodyAndSaysWhyAtEveryStart() {
        run(shop -> {
            List<URI> old = shop.world.providers.listed(Provider.PAYMENT);
            shop.world.providers.list(Provider.PAYMENT, old.reversed());
            for (int start = 0; start < 2; start++) {
                shop.world.fleet.cluster().kill(0);
                shop.world.fleet.startIfDead(0);
                shop.idle(20);

                assertThat(shop.get("/v1/cluster").at("/nodes/0").toString())
                        .contains("started with a new --payment-url", "is another adapter");
                assertThat(setting(shop)).isEqualTo(old.getFirst() + "," + old.getLast());
            }
            List<Exchange> placed = shop.place(20);
            shop.idle(5);

            restart(shop, 0, old);
            shop.awaitRest();
            assertThat(shop.read(placed)).extracting(SeenOrder::getCharge).containsOnly("charged");
            assertThat(shop.world.story.counts()).doesNotContainKey("shards recovered");
        });
    }

    private static void restart(Shop shop, int founder, List<URI> payment) {
        shop.world.providers.list(Provider.PAYMENT, payment);
        shop.world.fleet.cluster().kill(founder);
        shop.world.fleet.startIfDead(founder);
        shop.awaitNodes();
    }

    private static String setting(Shop shop) {
        return shop.get("/v1/settings").get("payment_url").asString();
    }

    private static Topology.Result set(Shop shop, URI... payment) {
        String text = List.of(payment).stream().map(URI::toString).collect(Collectors.joining(","));
        return shop.world.insist(
                "a change",
                then -> shop.world
                        .fleet
                        .node(0)
                        .cluster()
                        .settingsAccess()
                        .change(Map.of("payment_url", text), new SettingsAccess.Requester("", true), then));
    }

    private static void assertRefused(Topology.Result result, String words) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        Topology.Refused.class,
                        refused -> assertThat(refused.reason())
                                .startsWith("payment_url")
                                .contains(words));
    }

    private static void assertCharges(Shop shop) {
        List<Exchange> placed = shop.place(20);
        shop.awaitRest();
        assertThat(shop.read(placed)).extracting(SeenOrder::getCharge).containsOnly("charged");
    }

    private static void run(Consumer<Shop> script) {
        run(Plant.NONE, script);
    }

    private static void run(Plant plant, Consumer<Shop> script) {
        Shop.run(
                Plan.scripted(
                                List.of("", "", ""),
                                3,
                                1000,
                                Duration.ofMinutes(15),
                                Duration.ofSeconds(1),
                                SimulatedCluster.SMALL,
                                41)
                        .with(new Plan.Regions(2, 2)),
                plant,
                script);
    }
}
