package larkspur.node;

import static larkspur.node.KeyedCluster.OPERATOR_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old folders bring no key or setting back, whichever adapters are down. */
class SettingsWatchTest {
    private static final String OLD = KeyedCluster.FIRST_KEY;
    private static final String NEW = "second-storefront-key";
    private static final List<Integer> NODES = List.of(0, 1, 2);

    private final KeyedCluster cluster = new KeyedCluster(3);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldFoldersTakeNoKeyWhileNoAdapterAnswers(boolean oneDiskIsEmpty) {
        List<SimulatedDisk> copies = copyFolders();
        cluster.setKeys(0, NEW);
        setAdaptersDown(true);
        putBack(copies, OLD);
        if (oneDiskIsEmpty) {
            cluster.run(10);
            cluster.stop(2);
            cluster.disk(2).wipe();
            cluster.start(2, OLD);
        }

        assertThat(cluster.watch(20, NODES, OLD).get(OLD)).containsOnly(503);
        assertThat(cluster.get(0, "/v1/cluster", OPERATOR_KEY).text()).contains("checks no key until a provider");
        cluster.warehouse.down = false;
        assertThat(cluster.watch(5, NODES, OLD).get(OLD)).containsOnly(503);
        assertThat(cluster.get(0, "/v1/topology", OLD).text()).contains("has an older --storefront-key");
    }

    @Test
    void theLatestFoldersNeedOnlyOneAdapter() {
        cluster.setKeys(0, NEW);
        cluster.payment.down = true;
        putBack(copyFolders(), NEW);
        cluster.run(10);

        assertThat(cluster.statuses(NODES, NEW)).containsOnly(200);
    }

    @Test
    void nodesRestartAndJoinInARunningClusterWhileNoAdapterAnswers() {
        setAdaptersDown(true);
        cluster.roll(NODES, OLD);
        cluster.join(3);

        assertThat(cluster.statuses(List.of(0, 1, 2, 3), OLD)).containsOnly(200);
    }

    @Test
    void aKeyIsReplacedAtOnceButTheChangeSucceedsOnlyWhenEveryAdapterHasItsMark() {
        cluster.payment.down = true;

        assertThat(cluster.changeSettings(0, "{'storefront_key': '" + NEW + "'}")
                        .text())
                .contains("change_unrecorded");
        cluster.run(1);
        assertThat(cluster.statuses(NODES, NEW)).containsOnly(200);
        assertThat(cluster.statuses(NODES, OLD)).containsOnly(401);

        cluster.payment.down = false;
        cluster.setKeys(0, NEW);
    }

    @Test
    void anotherSettingChangesAtOnceButTheChangeSucceedsOnlyWhenOneAdapterHasItsMark() {
        setAdaptersDown(true);

        assertThat(cluster.changeSettings(0, "{'key_window': '9h'}").text()).contains("change_unrecorded");
        assertThat(cluster.get(0, "/v1/settings", OPERATOR_KEY).text()).contains("\"9h\"");

        cluster.warehouse.down = false;
        assertThat(cluster.changeSettings(0, "{'key_window': '9h'}").status()).isEqualTo(200);
    }

    @Test
    void aKeyThatIsReplacedWhileANodeIsDownIsMarkedToo() {
        List<SimulatedDisk> copies = copyFolders();
        cluster.stop(2);
        cluster.run(5);
        cluster.setKeysUnconfirmed(0, NEW);
        cluster.start(2, OLD);
        putBack(copies, OLD);

        assertThat(cluster.watch(15, NODES, OLD).get(OLD)).containsOnly(503);
    }

    /** The copy's revision is higher than that of the change which replaces its key. */
    @Test
    void foldersFromBeforeARestoreBringNoKeyBack() {
        List<SimulatedDisk> first = copyFolders();
        cluster.setKeys(0, "a-key-in-between");
        cluster.setKeys(0, NEW);
        List<SimulatedDisk> second = copyFolders();
        putBack(first, OLD);
        cluster.run(15);
        cluster.setKeys(0, "the-last-storefront-key");
        putBack(second, NEW);

        assertThat(cluster.watch(15, NODES, NEW).get(NEW)).containsOnly(503);
    }

    @Test
    void theHealthReportNamesAnOldSettingUntilItIsSetAgain() {
        List<SimulatedDisk> copies = copyFolders();
        assertThat(cluster.changeSettings(0, "{'key_window': '9h'}").status()).isEqualTo(200);
        putBack(copies, OLD);
        cluster.run(1);
        NODES.forEach(node -> cluster.node(node).health().start());
        cluster.run(20);

        assertThat(cluster.get(0, "/v1/health", OPERATOR_KEY).text()).contains("setting_outdated", "key-window");
        assertThat(cluster.changeSettings(0, "{'key_window': '9h'}").status()).isEqualTo(200);
        cluster.run(20);
        assertThat(cluster.get(0, "/v1/health", OPERATOR_KEY).text()).doesNotContain("setting_outdated");
    }

    private void setAdaptersDown(boolean down) {
        cluster.payment.down = down;
        cluster.warehouse.down = down;
    }

    private List<SimulatedDisk> copyFolders() {
        return NODES.stream().map(node -> cluster.disk(node).backUp()).toList();
    }

    private void putBack(List<SimulatedDisk> copies, String key) {
        NODES.forEach(cluster::stop);
        NODES.forEach(node -> cluster.disk(node).restore(copies.get(node)));
        NODES.forEach(node -> cluster.start(node, key));
    }
}
