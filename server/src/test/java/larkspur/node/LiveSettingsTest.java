package larkspur.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static larkspur.node.KeyedCluster.OPERATOR_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import larkspur.directory.Directory;
import larkspur.directory.RestoreCount;
import larkspur.directory.v1.Command;
import larkspur.directory.v1.Declaration;
import larkspur.platform.ClusterSecret;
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
    private static final String THIRD = "third-storefront-key";
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
    private static final List<Integer> JOINED = List.of(3, 4, 5);

    @Test
    void aRestartBetweenTheStepsOfAReplacementRefusesNeitherKey() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        List<Integer> all = List.of(0, 1, 2, 3);
        cluster.setKeys(0, OLD, NEW);
        for (int founder : FOUNDERS) {
            cluster.start(founder, NEW);
            assertThat(cluster.watch(8, all, OLD, NEW).values())
                    .allSatisfy(seen -> assertThat(Set.copyOf(seen)).containsOnly(200));
        }
        cluster.setKeys(0, NEW);

        assertOnlyKey(cluster, all, NEW, OLD);
        assertThat(differingOptions(cluster, 0)).isEmpty();
    }

    /** The files got the second key while the nodes ran, and it has leaked since. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void anEditFromBeforeTheLastChangeBringsNoKeyBack(boolean wasTheOnlyKey, boolean allAtOnce) {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.setKeys(0, OLD, NEW);
        if (wasTheOnlyKey) {
            cluster.setKeys(0, NEW);
        }
        cluster.setKeys(0, THIRD);
        for (int founder : FOUNDERS) {
            cluster.start(founder, NEW);
            cluster.run(allAtOnce ? 0 : 15);
        }

        assertThat(Set.copyOf(cluster.watch(15, FOUNDERS, NEW).get(NEW))).doesNotContain(200);
        assertOnlyKey(cluster, FOUNDERS, THIRD, NEW);
        assertThat(cluster.get(0, "/readyz", "").status()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFounderWithAKeyThatTheClusterNeverHadSaysSoAtEveryStartUntilTheKeyIsSet(boolean onAnEmptyDisk) {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.stop(1);
        if (onAnEmptyDisk) {
            cluster.disk(1).wipe();
        }
        cluster.roll(List.of(1, 1), NEW);

        assertThat(cluster.get(1, "/readyz", "").text()).contains("--storefront-key", "a restart replaces no key");
        assertThat(cluster.get(0, "/v1/cluster", OPERATOR_KEY).text()).contains("a restart replaces no key");
        assertThat(cluster.statuses(FOUNDERS, OLD)).containsExactly(200, 503, 200);
        assertThat(cluster.statuses(FOUNDERS, NEW)).containsExactly(401, 503, 401);

        cluster.setKeys(0, NEW);
        assertOnlyKey(cluster, FOUNDERS, NEW, OLD);
        assertThat(cluster.get(1, "/readyz", "").status()).isEqualTo(200);
    }

    @Test
    void anOptionThatFoundersReportAsEditedChangesNoSetting() {
        KeyedCluster cluster = new KeyedCluster(3);
        for (int founder : FOUNDERS) {
            Command.Builder command = Command.newBuilder();
            command.getDeclareBuilder()
                    .setNode(founder)
                    .addOptionsBuilder()
                    .setName(ClusterOption.STOREFRONT_KEY.flag)
                    .setOrigin(Declaration.Option.Origin.EDITED)
                    .setSetting(new SettingCodec(cluster.secret).encode(ClusterOption.STOREFRONT_KEY, NEW));
            cluster.submit(command);
        }

        assertOnlyKey(cluster, FOUNDERS, OLD, NEW);
    }

    @Test
    void markedCopiesFromTheMiddleOfAReplacementLetTheOldKeyInAtNoFounder() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.setKeys(0, OLD, NEW);
        FOUNDERS.forEach(cluster::stop);
        FOUNDERS.forEach(founder -> RestoreCount.mark(cluster.disk(founder)));
        FOUNDERS.forEach(founder -> cluster.start(founder, NEW));
        cluster.run(15);

        assertThat(cluster.statuses(FOUNDERS, OLD)).containsOnly(503);
        assertThat(cluster.statuses(FOUNDERS, NEW)).containsOnly(200);
    }

    @Test
    void theClusterSecretReplacesALostOperatorKeyAndOpensNothingElse() {
        KeyedCluster cluster = new KeyedCluster(3);
        String key = cluster.secret.settingsKey();
        assertThat(cluster.get(0, "/v1/orders", key).status()).isEqualTo(401);
        assertThat(cluster.get(0, "/v1/settings", ClusterSecret.of("other").settingsKey())
                        .status())
                .isEqualTo(401);

        assertThat(cluster.changeSettings(0, key, "{'operator_key': 'a-new-operator-key'}")
                        .status())
                .isEqualTo(200);

        cluster.run(1);
        assertOnlyKey(cluster, FOUNDERS, "a-new-operator-key", OPERATOR_KEY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneFoundersStaleKeyChangesNothingAndIsReported(boolean onAnEmptyDisk) {
        KeyedCluster cluster = new KeyedCluster(3);
        replaceKey(cluster, FOUNDERS, NEW);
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
        replaceKey(cluster, FOUNDERS, NEW);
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
        replaceKey(cluster, FOUNDERS, NEW);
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

    /** Only the founders' options tell of the change. */
    @Test
    void aRestoreOfAllNodesFromBeforeAChangeShutsTheOldKeyOutUntilTheChangeIsRepeated() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        List<Integer> all = List.of(0, 1, 2, 3);
        List<SimulatedDisk> backup =
                all.stream().map(node -> cluster.disk(node).backUp()).toList();
        replaceKey(cluster, FOUNDERS, NEW);
        all.forEach(cluster::stop);
        all.forEach(node -> cluster.disk(node).restore(backup.get(node)));
        FOUNDERS.forEach(founder -> cluster.start(founder, NEW));
        cluster.start(3);

        assertThat(cluster.watch(15, FOUNDERS, OLD).get(OLD)).doesNotContain(200);
        assertThat(cluster.statuses(all, OLD)).containsOnly(503);
        assertThat(cluster.statuses(all, NEW)).containsOnly(503);
        cluster.setKeys(0, NEW);
        cluster.run(5);
        assertOnlyKey(cluster, all, NEW, OLD);
    }

    @Test
    void copiesOfAllFoldersWithTheOptionsOfTheirTimeBringNoKeyBack() {
        KeyedCluster cluster = new KeyedCluster(3);
        List<SimulatedDisk> copies =
                FOUNDERS.stream().map(node -> cluster.disk(node).backUp()).toList();
        replaceKey(cluster, FOUNDERS, NEW);
        FOUNDERS.forEach(cluster::stop);
        FOUNDERS.forEach(node -> cluster.disk(node).restore(copies.get(node)));
        FOUNDERS.forEach(node -> cluster.start(node, OLD));

        List<Integer> statuses = cluster.watch(15, FOUNDERS, OLD).get(OLD);

        assertThat(statuses).doesNotContain(200);
        cluster.setKeys(0, THIRD);
        assertOnlyKey(cluster, FOUNDERS, THIRD, OLD);
    }

    @Test
    void aNodeThatIsCutOffRefusesAKeyThatIsReplacedMeanwhile() {
        KeyedCluster cluster = new KeyedCluster(3);
        for (int other : List.of(0, 1)) {
            cluster.network().cut(2, other);
            cluster.network().cut(other, 2);
        }
        cluster.run(5);
        cluster.setKeysUnconfirmed(0, NEW);
        cluster.run(60);
        assertOnlyKey(cluster, List.of(0, 1), NEW, OLD);

        List<Integer> statuses = cluster.statuses(List.of(2), OLD);

        assertThat(statuses).doesNotContain(200);
    }

    /** The node takes the old key for its first seconds apart, and the operator's for its status for as long as the cut lasts. */
    @ParameterizedTest
    @ValueSource(strings = {"storefront_key", "operator_key", "token_key"})
    void aReplacementIsConfirmedOnlyOnceANodeThatWasCutOffHasIt(String setting) {
        KeyedCluster cluster = new KeyedCluster(3);
        assertThat(cluster.changeSettings(0, "{'token_key': '" + "t".repeat(40) + "'}")
                        .status())
                .isEqualTo(200);
        String key = "n".repeat(40);
        String change = "{'" + setting + "': '" + key + "'}";
        String operator = setting.equals("operator_key") ? key : KeyedCluster.OPERATOR_KEY;
        cluster.network().isolate(2);
        cluster.run(3);

        assertThat(cluster.changeSettings(0, change).text()).contains("keys_unconfirmed", "nodes [2]");
        cluster.run(60);
        assertThat(cluster.changeSettings(0, operator, change).status()).isEqualTo(503);

        cluster.network().heal();
        cluster.run(2);
        assertThat(cluster.changeSettings(0, operator, change).status()).isEqualTo(200);
        assertThat(cluster.clusterMap(2).settings())
                .isEqualTo(cluster.clusterMap(0).settings());
    }

    @Test
    void noNodeTakesAKeyOnceItsReplacementIsConfirmedThoughOneHeardOfItLate() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        cluster.network().isolate(3);
        cluster.simulation.loop().schedule(Duration.ofSeconds(2), cluster.network()::heal);

        assertThat(cluster.changeSettings(0, "{'storefront_key': '" + NEW + "'}")
                        .status())
                .isEqualTo(200);

        assertThat(cluster.statuses(List.of(3, 2, 1, 0), OLD)).containsOnly(401);
    }

    @Test
    void aDrainedNodeThatIsSwitchedOffIsNotWaitedForOnceItIsDeclaredGone() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        cluster.drain(3);
        cluster.stop(3);
        cluster.setKeysUnconfirmed(0, NEW);

        assertThat(cluster.write(0, "POST", "/v1/nodes/3/gone", KeyedCluster.OPERATOR_KEY, "")
                        .status())
                .isEqualTo(202);

        cluster.setKeys(0, NEW);
    }

    @Test
    void aKeyIsAddedWhileANodeIsDown() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.stop(2);
        cluster.run(5);

        cluster.setKeys(0, OLD, NEW);

        assertThat(cluster.statuses(List.of(0, 1), NEW)).containsOnly(200);
    }

    @Test
    void aReplacedKeyCannotPutItselfBackThroughANodeThatWasCutOff() {
        KeyedCluster cluster = justBeforeNode2HearsOfANewOperatorKey();
        String old = KeyedCluster.OPERATOR_KEY;

        int status = cluster.changeSettings(2, old, "{'operator_key': '" + old + "'}")
                .status();
        cluster.run(5);

        assertOnlyKey(cluster, FOUNDERS, NEW, old);
        assertThat(status).isEqualTo(503);
    }

    @Test
    void aRequestThatWaitsAtACutOffNodeDoesNothingUnderAReplacedKey() {
        int status = justBeforeNode2HearsOfANewOperatorKey()
                .write(2, "POST", "/v1/customers/ada/erase", KeyedCluster.OPERATOR_KEY, "")
                .status();

        assertThat(status).isNotEqualTo(202);
    }

    @Test
    void aReplacedKeySplitsNoShardThroughANodeThatWasCutOff() {
        KeyedCluster cluster = justBeforeNode2HearsOfANewOperatorKey();

        assertThat(cluster.write(2, "POST", "/v1/shards/split", OPERATOR_KEY, "{'to': 7}")
                        .status())
                .isEqualTo(503);
    }

    @Test
    void aReturningNodeNeitherTakesTheOldKeyNorRejectsTheNewOne() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.network().isolate(2);
        cluster.run(5);
        cluster.setKeysUnconfirmed(0, NEW);
        cluster.run(10);
        assertThat(cluster.get(2, "/v1/cluster", OPERATOR_KEY).status()).isEqualTo(200);
        cluster.network().heal();

        Map<String, List<Integer>> seen = cluster.watch(3, List.of(2), OLD, NEW);

        assertThat(seen.get(OLD)).doesNotContain(200).endsWith(401);
        assertThat(seen.get(NEW)).doesNotContain(401).endsWith(200);
    }

    @Test
    void nodesThatAreCutOffTogetherDoNotVouchForEachOther() {
        KeyedCluster cluster = withoutFounders();
        FOUNDERS.forEach(founder -> cluster.start(founder, OLD));
        cluster.run(20);
        for (int inside : List.of(2, 3)) {
            for (int outside : List.of(0, 1, 4, 5)) {
                cluster.network().cut(inside, outside);
                cluster.network().cut(outside, inside);
            }
        }
        cluster.run(15);

        assertThat(cluster.statuses(List.of(0, 2, 3, 4), OLD)).containsExactly(200, 503, 503, 200);
    }

    @Test
    void everyNodeGoesOnTakingItsKeyWhileTheDirectoryIsDown() {
        KeyedCluster cluster = new KeyedCluster(6);
        List<Integer> down = cluster.clusterMap(0)
                .groupPlacement(Directory.GROUP)
                .getTargetList()
                .subList(0, 2);
        down.forEach(cluster::stop);
        List<Integer> up = IntStream.range(0, 6)
                .boxed()
                .filter(node -> !down.contains(node))
                .toList();

        assertThat(Set.copyOf(cluster.watch(40, up, OLD).get(OLD))).containsOnly(200);
    }

    private static KeyedCluster justBeforeNode2HearsOfANewOperatorKey() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.network().isolate(2);
        cluster.run(5);
        assertThat(cluster.changeSettings(0, "{'operator_key': '" + NEW + "'}").text())
                .contains("keys_unconfirmed");
        cluster.run(60);
        cluster.simulation.loop().schedule(Duration.ofMillis(500), cluster.network()::heal);
        return cluster;
    }

    @Test
    void aKeyThatAnOperatorPutsBackIsTakenThoughAnOldDiskSawItReplaced() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.join(3);
        replaceKey(cluster, FOUNDERS, NEW);
        SimulatedDisk sawItReplaced = cluster.disk(3).backUp();
        replaceKey(cluster, FOUNDERS, OLD);
        cluster.stop(3);
        cluster.disk(3).restore(sawItReplaced);
        cluster.roll(List.of(3));

        assertOnlyKey(cluster, List.of(0, 1, 2, 3), OLD, NEW);
    }

    @Test
    void anOldDiskThatStartsFirstChecksNoKeyAndThenTakesItsPeers() {
        KeyedCluster cluster = withoutFounders();
        SimulatedDisk old = cluster.disk(3).backUp();
        replaceKey(cluster, List.of(0), NEW);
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
        replaceKey(cluster, all, NEW);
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
        replaceKey(cluster, FOUNDERS, NEW);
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
        cluster.setKeysUnconfirmed(JOINED.getFirst(), NEW);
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
        cluster.setKeysUnconfirmed(0, NEW);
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
        replaceKey(cluster, FOUNDERS, NEW);
        cluster.secret = ClusterSecret.of("another-secret", "secret");

        FOUNDERS.forEach(founder -> cluster.start(founder, NEW));
        cluster.start(3);

        List<Integer> all = List.of(0, 1, 2, 3);
        Map<String, List<Integer>> seen = cluster.watch(15, all, OLD, NEW);
        assertThat(seen.get(NEW)).isSubsetOf(503, 200);
        assertThat(seen.get(OLD)).isSubsetOf(503, 401);
        assertOnlyKey(cluster, all, NEW, OLD);
    }

    @Test
    void aNewSecretKeepsWhatOnlyTheCommandHasSetAndThenNeedsTheOldOneNoMore() {
        KeyedCluster cluster = new KeyedCluster(3);
        String tokenKey = "t".repeat(32);
        cluster.setKeys(0, NEW);
        assertThat(cluster.changeSettings(0, "{'token_key': '" + tokenKey + "'}")
                        .status())
                .isEqualTo(200);
        String formerKey = cluster.secret.settingsKey();

        for (String old : List.of("older, secret", "")) {
            cluster.secret = ClusterSecret.of("another-secret", old);
            FOUNDERS.forEach(founder -> cluster.start(founder, OLD));

            assertThat(Set.copyOf(cluster.watch(15, FOUNDERS, OLD).get(OLD))).doesNotContain(200);
            assertOnlyKey(cluster, FOUNDERS, NEW, OLD);
            assertThat(cluster.node(1).settings().text(ClusterOption.TOKEN_KEY)).isEqualTo(tokenKey);
            assertThat(cluster.get(0, "/v1/settings", formerKey).status()).isEqualTo(401);
        }
    }

    @Test
    void withoutTheOldSecretTheNodesNameWhatTheyLackAndTakeItOnlyWhole() {
        KeyedCluster cluster = new KeyedCluster(3);
        cluster.setKeys(0, NEW);
        cluster.secret = ClusterSecret.of("another-secret");
        FOUNDERS.forEach(founder -> cluster.start(founder, OLD));
        cluster.run(15);
        assertThat(cluster.statuses(FOUNDERS, OLD)).containsOnly(503);
        assertThat(cluster.get(0, "/readyz", "").text())
                .contains("--storefront-key, --operator-key can't", "--old-cluster-secret");

        String key = cluster.secret.settingsKey();
        String storefront = "'storefront_key': '" + NEW + "'";
        assertThat(cluster.changeSettings(0, key, "{" + storefront + "}").text())
                .contains("must give all of");
        assertThat(cluster.changeSettings(0, key, "{" + storefront + ", 'operator_key': '" + OPERATOR_KEY + "'}")
                        .status())
                .isEqualTo(200);

        cluster.run(1);
        assertOnlyKey(cluster, FOUNDERS, NEW, OLD);
    }

    @Test
    void neitherTheMapNorAnAnswerShowsAKey() {
        KeyedCluster cluster = new KeyedCluster(3);
        replaceKey(cluster, List.of(0), NEW);

        assertThat(cluster.clusterMap(0).since(0).toByteString().toString(ISO_8859_1))
                .contains("--storefront-key")
                .doesNotContain(OLD, NEW, OPERATOR_KEY);
        for (String path : List.of("/v1/cluster", "/v1/topology", "/v1/nodes", "/readyz", "/metrics")) {
            assertThat(cluster.get(0, path, OPERATOR_KEY).text()).doesNotContain(OLD, NEW, OPERATOR_KEY);
        }
    }

    /** As the manual says. These nodes then restart with it. */
    private static void replaceKey(KeyedCluster cluster, List<Integer> nodes, String key) {
        cluster.setKeys(nodes.getFirst(), key);
        cluster.roll(nodes, key);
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
