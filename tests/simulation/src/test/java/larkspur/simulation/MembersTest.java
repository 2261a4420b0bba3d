package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import larkspur.api.Topology;
import larkspur.directory.Directory;
import larkspur.directory.v1.NodeRecord;
import larkspur.load.v1.Exchange;
import larkspur.testkit.SimulatedCluster;
import larkspur.testkit.SimulatedDisk;
import larkspur.transport.Headers;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator is told about nodes that come and go. */
class MembersTest {
    private static Topology.Result gone(Shop shop, int through, int node) {
        List<Topology.Result> results = new ArrayList<>();
        shop.world.fleet.node(through).cluster().act(node, Topology.Action.DECLARE_GONE, "", results::add);
        shop.world.simulation.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(20));
        return results.getFirst();
    }

    private static int probe(Shop shop, int node, String path) {
        List<Integer> statuses = new ArrayList<>();
        shop.world
                .wire
                .connect(shop.world.simulation.loop(), () -> shop.world.fleet.server(node))
                .send(
                        HttpRequest.get(path, Headers.NONE),
                        Duration.ofSeconds(5),
                        result -> statuses.add(((HttpResponse) result).status()));
        shop.world.simulation.runUntil(() -> !statuses.isEmpty(), Duration.ofSeconds(20));
        return statuses.getFirst();
    }

    @Test
    void aNodeThatOnlyTheDirectorysLeaderCannotReachIsNotDeclaredGoneThroughIt() {
        Shop.run(shop -> {
            shop.idle(10);
            int leader = shop.world
                    .fleet
                    .cluster()
                    .stores(0)
                    .leadership(Directory.GROUP)
                    .node();
            int alive = (leader + 2) % 3;
            shop.world.simulation.network().cut(leader, alive);
            shop.world.simulation.network().cut(alive, leader);
            shop.idle(8);

            assertThat(gone(shop, leader, alive)).isInstanceOf(Topology.Refused.class);
            shop.world.simulation.network().heal();
        });
    }

    @Test
    void theOnlyHolderOfSomeOrdersIsNotDeclaredGoneWhileAPeersDiskIsEmpty() {
        Shop.run(shop -> {
            SimulatedCluster cluster = shop.world.fleet.cluster();
            cluster.kill(2);
            shop.place(6);
            List.of(0, 1).forEach(cluster::kill);
            cluster.disk(1).wipe();
            cluster.start(2);
            assertThat(gone(shop, 2, 0).toString()).contains("node 1 doesn't answer");
            for (int start = 0; start < 2; start++) {
                cluster.kill(1);
                cluster.start(1);
                shop.idle(10);
                assertThat(gone(shop, 2, 0).toString()).contains("node 1 has lost its own");
            }
            cluster.start(0);
        });
    }

    /** Nothing on a disk shows that it is an old copy, and the one node that could tell is the one that is given up. */
    @Test
    void theOnlyHolderOfSomeOrdersIsNotDeclaredGoneWhileAPeerRunsOnAnOldBackup() {
        Shop.run(shop -> {
            SimulatedCluster cluster = shop.world.fleet.cluster();
            SimulatedDisk old = cluster.disk(1).backUp();
            cluster.kill(2);
            shop.place(6);
            List.of(0, 1).forEach(cluster::kill);
            cluster.disk(1).restore(old);
            List.of(1, 2).forEach(cluster::start);
            shop.idle(10);
            assertThat(gone(shop, 2, 0)).isInstanceOf(Topology.Refused.class);
            cluster.start(0);
        });
    }

    /** The node that stayed up can't vouch for the orders that were accepted while it was paused. */
    @Test
    void theOnlyHolderOfSomeOrdersIsNotDeclaredGoneThoughTheThirdNodeHasStayedUp() {
        Shop.run(shop -> {
            SimulatedCluster cluster = shop.world.fleet.cluster();
            SimulatedDisk old = cluster.disk(1).backUp();
            cluster.process(2).pause();
            shop.place(6);
            List.of(0, 1).forEach(cluster::kill);
            cluster.disk(1).restore(old);
            cluster.start(1);
            cluster.process(2).resume();
            shop.idle(10);
            assertThat(gone(shop, 2, 0).toString()).contains("node 1 has restarted");
            cluster.start(0);
        });
    }

    @Test
    void aLostNodeThatAPeerWaitsForIsGoneOnceAnEmptyOneHasStoodInForIt() {
        Shop.run(shop -> {
            Fleet fleet = shop.world.fleet;
            List<Exchange> placed = shop.place(6);
            fleet.retire(0);
            fleet.cluster().kill(1);
            fleet.cluster().start(1);
            shop.idle(10);
            assertThat(gone(shop, 2, 0).toString()).contains("empty folder");
            fleet.rebuild(0);
            shop.awaitNodes();
            fleet.retire(0);
            shop.idle(3);
            assertThat(gone(shop, 2, 0)).isEqualTo(new Topology.Done());
            assertThat(shop.read(placed)).hasSize(6);
            shop.world.caretaker.wish(0, Caretaker.Wish.GONE);
            shop.world.caretaker.addLike(fleet.profile(1));
        });
    }

    /** The survivor can't know what the other two committed without it, so no `gone` is safe. */
    @Test
    void aGroupThatHasLostTwoNodesGoesOnWithEmptyOnesInTheirPlacesOnAnOperatorsWord() {
        Shop.run(shop -> {
            Fleet fleet = shop.world.fleet;
            List<Exchange> placed = shop.place(6);
            shop.awaitRest();
            shop.idle(3);
            List.of(0, 1).forEach(fleet::retire);
            shop.idle(3);
            assertThat(List.of(gone(shop, 2, 0), gone(shop, 2, 1))).hasOnlyElementsOfType(Topology.Refused.class);
            List.of(0, 1).forEach(fleet::rebuild);
            shop.idle(20);
            assertThat(probe(shop, 2, "/healthz")).isEqualTo(503);
            fleet.cluster().disk(0).open("on-hold/release").close();
            shop.awaitNodes();
            assertThat(shop.read(placed)).hasSize(6);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void ordersThatAreAcceptedAfterARestoreOutlastTheNodesThatJoinedSinceTheBackup(int joiners) {
        Shop.run(shop -> {
            Fleet fleet = shop.world.fleet;
            shop.place(6);
            shop.awaitRest();
            Backups.Copy copy = shop.world.backups.take();
            IntStream.range(0, joiners).forEach(_ -> shop.world.caretaker.addLike(fleet.profile(0)));
            shop.idle(40);
            shop.restore(copy);
            List<Exchange> placed = shop.place(12);
            fleet.inService().forEach(fleet::startIfDead);
            shop.idle(20);
            assertThat(fleet.inService()).containsExactly(0, 1, 2);
            assertThat(shop.read(placed)).hasSize(12);
        });
    }

    @Test
    void aNodeWithAnOldMapDoesNotRefuseAGoneThatWasCarriedOut() {
        Shop.run(5, Map.of(), shop -> {
            Fleet fleet = shop.world.fleet;
            shop.world.caretaker.wish(4, Caretaker.Wish.DRAINED);
            shop.idle(40);
            fleet.setKeptFromNews(4, true);
            for (int node : List.of(0, 1)) {
                fleet.retire(node);
                shop.idle(3);
                assertThat(gone(shop, 2, node)).isEqualTo(new Topology.Done());
                shop.idle(20);
                shop.world.caretaker.wish(node, Caretaker.Wish.GONE);
            }
            assertThat(fleet.map(4).seats().get(1).getState()).isEqualTo(NodeRecord.State.ACTIVE);
            // Later than it takes to find nodes silent, so no heartbeat brings the map in time.
            shop.world.simulation.loop().schedule(Duration.ofMillis(1200), () -> fleet.setKeptFromNews(4, false));
            assertThat(gone(shop, 4, 1)).isEqualTo(new Topology.Done());
            shop.world.caretaker.wish(4, Caretaker.Wish.ACTIVE);
        });
    }

    @Test
    void groupsThatAGoneNodeLeavesWithTwoCopiesReadDegraded() {
        Shop.run(shop -> {
            shop.world.fleet.retire(2);
            shop.idle(3);
            assertThat(gone(shop, 0, 2)).isEqualTo(new Topology.Done());
            shop.idle(20);
            assertThat(shop.get("/v1/nodes").at("/moves/degraded").asInt()).isEqualTo(4);
            shop.world.caretaker.wish(2, Caretaker.Wish.GONE);
            shop.world.caretaker.addLike(shop.world.fleet.profile(0));
        });
    }

    @Test
    void aNodeThatCanServeNothingIsAliveButNeitherHealthyNorReady() {
        Shop.run(shop -> {
            assertThat(probe(shop, 0, "/healthz")).isEqualTo(200);
            List.of(1, 2).forEach(shop.world.fleet.cluster()::kill);
            shop.idle(10);
            assertThat(probe(shop, 0, "/healthz")).isEqualTo(503);
            assertThat(probe(shop, 0, "/readyz")).isEqualTo(503);
            assertThat(probe(shop, 0, "/livez")).isEqualTo(200);
            List.of(1, 2).forEach(shop.world.fleet::startIfDead);
        });
    }

    @Test
    void twoNodesThatHearOnlyEachOtherAreNeitherHealthyNorReady() {
        Plan twoTrios = Plan.scripted(
                Collections.nCopies(6, ""), 4, 1000, Duration.ofSeconds(5), Duration.ofSeconds(1), Plan.SMALL_LOG, 2);
        int health = BeyondARestoreTest.outcome(twoTrios, Plant.NONE, shop -> {
            List.of(1, 2, 4, 5).forEach(shop.world.fleet.cluster()::kill);
            shop.idle(15);
            return probe(shop, 0, "/healthz");
        });

        assertThat(health).isEqualTo(503);
    }

    @Test
    void aNodeThatHoldsNothingIsNotReadyUntilItsMapIsKnownToBeCurrent() {
        Shop.run(4, Map.of(), shop -> {
            Fleet fleet = shop.world.fleet;
            shop.world.caretaker.wish(3, Caretaker.Wish.DRAINED);
            shop.idle(40);
            fleet.setKeptFromNews(3, true);
            fleet.cluster().kill(3);
            fleet.cluster().start(3);
            shop.idle(5);
            assertThat(probe(shop, 3, "/readyz")).isEqualTo(503);
            fleet.setKeptFromNews(3, false);
            shop.idle(5);
            assertThat(probe(shop, 3, "/readyz")).isEqualTo(200);
            assertThat(probe(shop, 3, "/healthz")).isEqualTo(200);
        });
    }

    /** With one shard, no other shard's leader hides the election from the health check. */
    @Test
    void theOtherNodesStayReadyAndHealthyWhileOneRestarts() {
        Plan oneShard = Plan.scripted(
                Collections.nCopies(3, ""), 1, 1000, Duration.ofSeconds(5), Duration.ofSeconds(1), Plan.SMALL_LOG, 2);
        List<Integer> statuses = BeyondARestoreTest.outcome(oneShard, Plant.NONE, shop -> {
            Fleet fleet = shop.world.fleet;
            List<Integer> seen = new ArrayList<>();
            shop.idle(5);
            fleet.cluster().kill(0);
            for (int poll = 0; poll < 1500; poll++) {
                if (poll == 500) {
                    fleet.startIfDead(0);
                }
                seen.add(probe(shop, 1 + poll % 2, poll % 4 < 2 ? "/readyz" : "/healthz"));
                shop.world.simulation.runFor(Duration.ofMillis(1));
            }
            return seen;
        });

        assertThat(statuses).containsOnly(200);
    }
}
