package larkspur.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static larkspur.node.KeyedCluster.OPERATOR_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.directory.Directory;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Which keys the nodes accept as they come and go with new and old options and disks. The other settings travel in the same way. */
class LiveSettingsTest {
    private static final String OLD = KeyedCluster.FIRST_KEY;
    private static final String NEW = "second-storefront-key";
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
    private static final List<Integer> JOINED = List.of(3, 4, 5);

    @Test
    void twoRollingRestartsOfTheFoundersReplaceAKeyOnEveryNodeAndRefuseNoValidOne() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        List<Integer> all = List.of(0, 1, 2, 3);
        for (int founder : FOUNDERS) {
            cluster.start(founder, OLD, NEW);
            assertThat(cluster.watch(8, all, OLD).get(OLD)).containsOnly(200);
        }
        for (int founder : FOUNDERS) {
            cluster.start(founder, NEW);
            assertThat(cluster.watch(8, all, NEW).get(NEW)).containsOnly(200);
        }

        assertOnlyKey(cluster, all, NEW, OLD);
        assertThat(differingOptions(cluster, 0)).isEmpty();
    }

    /** Without a pause they hear the old processes' last messages, and vote before a request has waited long enough for a 503. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void foundersThatAllStartWithANewKeyNeverAcceptTheOldOneNorRefuseTheNew(boolean afterAPause) {
        KeyedCluster cluster = new KeyedCluster(3);
        if (afterAPause) {
            FOUNDERS.forEach(cluster::stop);
            cluster.run(1);
        }
        FOUNDERS.forEach(founder -> cluster.start(founder, NEW));

        Map<String, List<Integer>> seen = cluster.watch(15, FOUNDERS, OLD, NEW);

        assertThat(Set.copyOf(seen.get(OLD))).isEqualTo(afterAPause ? Set.of(503, 401) : Set.of(401));
        assertThat(Set.copyOf(seen.get(NEW))).isEqualTo(afterAPause ? Set.of(503, 200) : Set.of(200));
        assertOnlyKey(cluster, FOUNDERS, NEW, OLD);
    }

    @Test
    void aJoinedNodeThatStartsWithFoundersWhoHaveANewKeyNeverAcceptsTheOldOneNorRefusesTheNew() {
        KeyedCluster cluster = new KeyedCluster(3);
        List<Integer> joined = List.of(3, 4);
        joined.forEach(cluster::join);
        List.of(0, 1, 2, 3, 4).forEach(cluster::stop);
        cluster.run(1);
        joined.forEach(cluster::start);
        FOUNDERS.forEach(founder -> cluster.start(founder, NEW));

        Map<String, List<Integer>> seen = cluster.watch(15, joined, OLD, NEW);

        assertThat(seen.get(OLD)).isSubsetOf(503, 401);
        assertThat(seen.get(NEW)).isSubsetOf(503, 200);
        assertOnlyKey(cluster, joined, NEW, OLD);
    }

    @ParameterizedTest
    @CsvSource({"false, 6", "false, 90", "true, 6", "true, 90"})
    void theOldKeyStaysOutHoweverLongTheVoteOnANewOneStalls(boolean afterTheDirectoryWorks, int seconds) {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        List<Integer> all = List.of(0, 1, 2, 3);
        long before = cluster.clusterMap(3).settings().getNumber();
        all.forEach(cluster::stop);
        cluster.run(1);
        cluster.start(3);
        FOUNDERS.forEach(founder -> cluster.start(founder, NEW));
        cluster.runUntilAny(all, afterTheDirectoryWorks ? Directory::isConfirmed : Directory::hasCaughtUp);
        all.forEach(cluster.network()::isolate);

        assertThat(Set.copyOf(cluster.watch(seconds, all, OLD).get(OLD))).containsOnly(503);
        assertThat(cluster.clusterMap(3).settings().getNumber()).isEqualTo(before);

        cluster.network().heal();
        assertThat(Set.copyOf(cluster.watch(15, all, OLD).get(OLD))).isSubsetOf(503, 401);
        assertOnlyKey(cluster, all, NEW, OLD);
    }

    /** Nodes 0 to 2 hold the directory, and are one vote short of a majority. */
    @Test
    void theVoteOnANewKeyWaitsForFoundersThatStartLater() {
        KeyedCluster cluster = new KeyedCluster(6);
        List<Integer> all = List.of(0, 1, 2, 3, 4, 5);
        List<Integer> early = all.subList(0, 3);
        all.forEach(cluster::stop);
        early.forEach(founder -> cluster.start(founder, NEW));
        assertThat(Set.copyOf(cluster.watch(40, early, OLD).get(OLD))).containsOnly(503);

        all.subList(3, 6).forEach(founder -> cluster.start(founder, NEW));
        assertThat(Set.copyOf(cluster.watch(15, all, OLD).get(OLD))).isSubsetOf(503, 401);
        assertOnlyKey(cluster, all, NEW, OLD);
    }

    @Test
    void aFounderThatDiesBeforeItVotesForANewKeyLeavesTheOldOneInUse() {
        KeyedCluster cluster = new KeyedCluster(3);
        FOUNDERS.forEach(cluster::stop);
        cluster.run(1);
        List<Integer> unedited = List.of(0, 1);
        unedited.forEach(founder -> cluster.start(founder, OLD));
        cluster.start(2, NEW);
        cluster.runUntilAny(FOUNDERS, Directory::isConfirmed);
        cluster.stop(2);
        cluster.run(75);

        assertOnlyKey(cluster, unedited, OLD, NEW);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneFoundersStaleKeyChangesNothingAndIsReported(boolean onAnEmptyDisk) {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.roll(FOUNDERS, NEW);
        cluster.stop(1);
        if (onAnEmptyDisk) {
            cluster.disk(1).wipe();
        }
        cluster.start(1, OLD);

        assertThat(cluster.watch(15, FOUNDERS, OLD).get(OLD)).doesNotContain(200);
        assertOnlyKey(cluster, FOUNDERS, NEW, OLD);
        assertThat(differingOptions(cluster, 1)).containsExactly("--storefront-key");
        assertThat(differingOptions(cluster, 0)).isEmpty();
        assertThat(cluster.get(1, "/readyz", "").status()).isEqualTo(200);
    }

    @Test
    void mostFoundersComingBackWithOldDisksAndOldOptionsChangeNothing() {
        KeyedCluster cluster = new KeyedCluster(3);
        List<SimulatedDisk> images =
                List.of(cluster.disk(0).backUp(), cluster.disk(1).backUp());
        cluster.roll(FOUNDERS, NEW);
        for (int founder : List.of(0, 1)) {
            cluster.stop(founder);
            cluster.disk(founder).restore(images.get(founder));
            cluster.start(founder, OLD);
            assertThat(cluster.watch(15, FOUNDERS, OLD).get(OLD)).doesNotContain(200);
        }
        cluster.roll(List.of(0, 1), OLD);

        assertOnlyKey(cluster, FOUNDERS, NEW, OLD);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void mostFoundersWithOldOptionsBringNoReplacedKeyBackIfSomeHaveEmptyDisks(int emptyDisks) {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.roll(FOUNDERS, NEW);
        for (int founder : List.of(0, 1)) {
            cluster.stop(founder);
            if (founder < emptyDisks) {
                cluster.disk(founder).wipe();
            }
            cluster.roll(List.of(founder), OLD);
        }

        assertOnlyKey(cluster, FOUNDERS, NEW, OLD);
        assertThat(differingOptions(cluster, 0)).containsExactly("--storefront-key");
    }

    /** The node that joined has only the backup's key until the founders' votes are committed. */
    @Test
    void aRestoreOfAllNodesFromBeforeAChangeEndsWithTheKeyThatTheFoundersHaveNow() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        List<Integer> all = List.of(0, 1, 2, 3);
        List<SimulatedDisk> backup =
                all.stream().map(node -> cluster.disk(node).backUp()).toList();
        cluster.roll(FOUNDERS, NEW);
        all.forEach(cluster::stop);
        all.forEach(node -> cluster.disk(node).restore(backup.get(node)));
        FOUNDERS.forEach(founder -> cluster.start(founder, NEW));
        cluster.start(3);

        assertThat(cluster.watch(15, FOUNDERS, OLD).get(OLD)).doesNotContain(200);
        assertOnlyKey(cluster, all, NEW, OLD);
    }

    @Test
    void foundersThatGetNewDisksAlongWithTheNewKeyChangeIt() {
        KeyedCluster cluster = new KeyedCluster(3);
        for (int founder : FOUNDERS) {
            cluster.stop(founder);
            cluster.disk(founder).wipe();
            cluster.roll(List.of(founder), NEW);
        }

        assertOnlyKey(cluster, FOUNDERS, NEW, OLD);
    }

    @Test
    void aKeyThatTheFoundersPutBackIsTakenThoughAnOldDiskSawItReplaced() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        cluster.roll(FOUNDERS, NEW);
        SimulatedDisk sawItReplaced = cluster.disk(3).backUp();
        cluster.roll(FOUNDERS, OLD);
        cluster.stop(3);
        cluster.disk(3).restore(sawItReplaced);
        cluster.roll(List.of(3));

        assertOnlyKey(cluster, List.of(0, 1, 2, 3), OLD, NEW);
    }

    @Test
    void anOldDiskThatStartsFirstChecksNoKeyAndThenTakesItsPeers() {
        KeyedCluster cluster = withoutFounders();
        SimulatedDisk old = cluster.disk(3).backUp();
        cluster.roll(List.of(0), NEW);
        FOUNDERS.forEach(cluster::stop);
        JOINED.forEach(cluster::stop);
        cluster.disk(3).restore(old);

        cluster.start(3);
        cluster.run(60);
        assertThat(cluster.statuses(List.of(3), OLD)).containsExactly(503);
        assertThat(cluster.get(3, "/v1/cluster", OPERATOR_KEY).text()).contains("checks no key", "nodes [4, 5]");
        assertThat(cluster.get(3, "/healthz", "").status()).isEqualTo(503);

        cluster.start(4);
        cluster.start(5);
        assertThat(cluster.watch(15, JOINED, OLD).get(OLD)).doesNotContain(200);
        assertOnlyKey(cluster, JOINED, NEW, OLD);
    }

    /** Nodes 0 to 2 hold the directory, and nodes 3 to 5 three shards. */
    @Test
    void nodesThatStartWhileTheDirectoryIsDownGetTheirKeysFromEachOther() {
        KeyedCluster cluster = new KeyedCluster(6);
        SimulatedDisk old = cluster.disk(3).backUp();
        List<Integer> all = List.of(0, 1, 2, 3, 4, 5);
        cluster.roll(all, NEW);
        all.forEach(cluster::stop);
        cluster.disk(3).restore(old);
        cluster.start(3, OLD);
        cluster.start(4, NEW);
        cluster.start(5, NEW);
        cluster.start(0, NEW);

        List<Integer> running = List.of(0, 3, 4, 5);
        assertThat(cluster.watch(15, running, OLD).get(OLD)).doesNotContain(200);
        assertOnlyKey(cluster, running, NEW, OLD);
    }

    @Test
    void nodesThatJoinedDoNotOutvoteTheFoundersWithTheirCopiesOfOldOptions() {
        KeyedCluster cluster = new KeyedCluster(3);
        List.of(3, 4, 5, 6).forEach(node -> cluster.join(node, OLD));
        cluster.roll(FOUNDERS, NEW);
        cluster.roll(List.of(3, 4, 5, 6), OLD, "another-key");

        assertOnlyKey(cluster, List.of(0, 3, 6), NEW, OLD);
        assertThat(differingOptions(cluster, 6)).containsExactly("--storefront-key");
    }

    @Test
    void withTheFoundersDrainedAndTheirDisksLostTheNodesThatJoinedChangeAKey() {
        KeyedCluster cluster = withoutFounders();
        for (int founder : FOUNDERS) {
            cluster.stop(founder);
            cluster.disk(founder).wipe();
        }
        cluster.roll(JOINED, NEW);
        assertOnlyKey(cluster, JOINED, NEW, OLD);

        cluster.roll(List.of(4), OLD);
        assertOnlyKey(cluster, JOINED, NEW, OLD);
    }

    @Test
    void aDrainedFounderThatComesBackWithItsOldKeyChangesNothing() {
        KeyedCluster cluster = withoutFounders();
        cluster.stop(1);
        cluster.stop(2);
        cluster.roll(List.of(0), NEW);
        cluster.disk(2).wipe();
        cluster.roll(List.of(1, 2), OLD);

        assertOnlyKey(cluster, List.of(0, 1, 2, 3), NEW, OLD);
    }

    @Test
    void theKeysOutlastANewClusterSecret() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        // Node 3 still has the old key from its join, and must not fall back on that.
        cluster.roll(FOUNDERS, NEW);
        cluster.secret = "another-secret";

        FOUNDERS.forEach(founder -> cluster.start(founder, NEW));
        cluster.start(3);

        List<Integer> all = List.of(0, 1, 2, 3);
        Map<String, List<Integer>> seen = cluster.watch(15, all, OLD, NEW);
        assertThat(seen.get(NEW)).isSubsetOf(503, 200);
        assertThat(seen.get(OLD)).isSubsetOf(503, 401);
        assertOnlyKey(cluster, all, NEW, OLD);
    }

    @Test
    void neitherTheMapNorAnAnswerShowsAKey() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.roll(List.of(0), NEW);

        assertThat(cluster.clusterMap(0).since(0).toByteString().toString(ISO_8859_1))
                .contains("--storefront-key")
                .doesNotContain(OLD, NEW, OPERATOR_KEY);
        for (String path : List.of("/v1/cluster", "/v1/topology", "/v1/nodes", "/readyz", "/metrics")) {
            assertThat(cluster.get(0, path, OPERATOR_KEY).text()).doesNotContain(OLD, NEW, OPERATOR_KEY);
        }
    }

    /** The founders still run, and hold nothing. */
    private static KeyedCluster withoutFounders() {
        KeyedCluster cluster = new KeyedCluster(3);
        JOINED.forEach(cluster::join);
        FOUNDERS.forEach(cluster::drain);
        return cluster;
    }

    private static void assertOnlyKey(KeyedCluster cluster, List<Integer> nodes, String accepted, String refused) {
        assertThat(cluster.statuses(nodes, accepted)).as(accepted).containsOnly(200);
        assertThat(cluster.statuses(nodes, refused)).as(refused).containsOnly(401);
    }

    private static List<String> differingOptions(KeyedCluster cluster, int node) {
        return JsonMapper.shared()
                .readTree(cluster.get(0, "/v1/cluster", OPERATOR_KEY).text())
                .at("/nodes/" + node + "/differing_options")
                .valueStream()
                .map(flag -> flag.asString())
                .toList();
    }
}
