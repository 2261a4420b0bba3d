package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import larkspur.storage.FileDisk;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An operator's changes of the settings through the API. */
class SettingsEditorTest {
    private static final String NEW_KEY = "second-storefront-key";

    private final KeyedCluster cluster = new KeyedCluster(3);

    @Test
    void aChangeReachesEveryNodeInASecondAndOutlastsRestartsWithTheOldOptions() {
        cluster.join(3);
        List<Integer> all = List.of(0, 1, 2, 3);

        HttpResponse answer = cluster.changeSettings(
                3,
                "{'backlog_limit': 9000, 'retry_budget': '90 min', 'storefront_key': '" + NEW_KEY
                        + ", third-storefront-key'}");

        assertThat(answer.status()).isEqualTo(200);
        assertThat(answer.text()).doesNotContain(NEW_KEY);
        Runnable assertChanged = () -> {
            assertThat(all).map(node -> read(node, "/v1/settings")).containsOnly(json(answer));
            assertThat(cluster.statuses(all, NEW_KEY)).containsOnly(200);
            assertThat(cluster.statuses(all, KeyedCluster.FIRST_KEY)).containsOnly(401);
        };
        cluster.run(1);
        assertChanged.run();
        List.of(0, 1, 2).forEach(founder -> cluster.start(founder, KeyedCluster.FIRST_KEY));
        cluster.run(20);
        assertChanged.run();
        assertThat(json(answer).path("retry_budget").asString()).isEqualTo("1h30m");
        assertThat(read(0, "/v1/cluster").at("/backlog/configured_limit").asLong())
                .isEqualTo(9000);
        assertThat(read(0, "/v1/cluster").at("/nodes/0/differing_options"))
                .map(JsonNode::asString)
                .containsExactly("--backlog-limit", "--retry-budget", "--storefront-key");
        assertThat(read(1, "/v1/actions").at("/actions/0/settings").asString())
                .isEqualTo("backlog_limit,retry_budget,storefront_key");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        'backlog_limit': 5                  | backlog_limit must be at least 6
        'backlog_limit': '9000'             | backlog_limit must be a whole number
        'retry_budget': 'soon'              | retry_budget must be a duration
        'call_timeout': '0s'                | call_timeout must be more than zero
        'call_timeout': '10ms'              | call_timeout must be at least
        'repair_after': '60ms'              | repair_after must be at least
        'backup_keep': '6M'                 | backup_keep needs a clear unit
        'archive_after': '7'                | archive_after needs a clear unit
        'operator_key': ''                  | must both be set
        'storefront_key': 'two words'       | storefront_key must be visible ASCII
        'storefront_key': 'secret'          | must differ
        'storefront_key': 'x'               | storefront_key must have at least 16
        'operator_key': 'the-operator-key,x' | operator_key must have at least 16
        'backup_endpoint': 'http://s3.invalid' | backup_endpoint needs backup s3://
        'erase_within': '5s'                | erase_within must be from a minute
        'allowed_origins': '*'              | allowed_origins must be like
        'allowed_origins': 'https://a.example/shop' | allowed_origins must be like
        'backup': 'relative'                | backup must be an absolute path
        'backup': 's3://bucket'             | needs backup_endpoint
        'backup_wait': true                 | backup_wait needs backup
        'archive': 'relative'               | archive must be an absolute path
        'archive': '/no/such/folder'        | archive is refused: /no/such/folder is not a folder
        'archive_region': 'eu-west-1'       | archive_region needs archive s3://
        'archive_after': '0s'               | archive_after must be more than zero
        'feed': 'kafka'                     | feed must be `off`, or like
        'feed_topic': 'two words'           | feed_topic must be up to
        'feed_properties': 'config.providers=file' | feed_properties may name config.providers only
        'feed': 'https://localhost:1/hook' | feed_secret is needed
        'feed_secret': 'hunter2' | feed_secret must be whsec_
        'feed': 'http://events.invalid/hook', 'feed_secret': 'whsec_AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=' | feed must begin with https://
        'feed': 'http://127.0.0.1.events.invalid/', 'feed_secret': 'whsec_AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=' | feed must begin with https://
        'feed': 'https://me:pw@localhost:1/', 'feed_secret': 'whsec_AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8=' | feed may have no user
        'cluster_version': 3                | can't be lowered
        'cluster_version': 99               | cluster_version can't be 99, since node 0 runs
        'shards': 12                        | shards is not a known field
        """)
    void aBadValueIsRefusedAndChangesNothing(String field, String cause) {
        JsonNode before = read(0, "/v1/settings");

        HttpResponse answer = cluster.changeSettings(0, "{'key_window': '5h', " + field + "}");

        assertThat(answer.status()).isEqualTo(400);
        assertThat(json(answer).path("detail").asString()).contains(cause);
        assertThat(read(0, "/v1/settings")).isEqualTo(before);
    }

    @Test
    void aKeysReplacementStaysOnRecordThroughManyChangesOfALimit() {
        cluster.setKeys(0, NEW_KEY);
        for (int change = 0; change < 110; change++) {
            assertThat(cluster.changeSettings(0, "{'backlog_limit': " + (9000 + change) + "}")
                            .status())
                    .isEqualTo(200);
        }

        assertThat(read(0, "/v1/actions?limit=100").findValuesAsString("settings"))
                .hasSize(100)
                .endsWith("storefront_key");
    }

    @Test
    void nullIsRefusedByNameForEverySetting() {
        for (ClusterOption option : ClusterOption.values()) {
            String name = option.flag.substring("--".length()).replace('-', '_');

            HttpResponse answer = cluster.changeSettings(0, "{'" + name + "': null}");

            assertThat(answer.status()).as(name).isEqualTo(400);
            assertThat(json(answer).path("detail").asString())
                    .startsWith(name + " must be")
                    .contains("null");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"backup", "archive"})
    void aStoreInsideAnotherNodesDataFolderIsRefusedEvenThroughALink(String store, @TempDir Path dir)
            throws IOException {
        Path folder = Files.createDirectories(dir.resolve("node-1/stores")).getParent();
        new FileDisk(folder).close();
        Path link = Files.createSymbolicLink(dir.resolve("link"), folder.resolve("stores"));

        for (Path place : List.of(folder, folder.resolve("new/backup"), link.resolve("backup"))) {
            HttpResponse answer = cluster.changeSettings(0, "{'%s': '%s'}".formatted(store, place));

            assertThat(answer.status()).isEqualTo(400);
            assertThat(answer.text())
                    .contains(store + " is refused: it must be outside the data folder " + folder.toRealPath());
        }
    }

    /** A look from the loop would find the data folder, and on a mount that hangs it would stop the node. */
    @ParameterizedTest
    @ValueSource(strings = {"backup", "archive"})
    void onlyTheStoresThreadsLookAtANewPlace(String store, @TempDir Path dir) {
        new FileDisk(dir).close();
        cluster.storesHang = true;

        HttpResponse answer = cluster.changeSettings(0, "{'%s': '%s'}".formatted(store, dir.resolve("new")));

        assertThat(answer.text()).contains(store + " is refused: it has not answered in 20 s");
    }

    @Test
    void aNodeThatStartsOnABackupThatHangsDoesNotKeepTryingIt(@TempDir Path dir) {
        assertThat(cluster.changeSettings(0, "{'backup': '" + dir + "'}").status())
                .isEqualTo(200);
        cluster.storesHang = true;
        cluster.start(2, KeyedCluster.FIRST_KEY);
        cluster.run(300);
        cluster.hungWork.clear();

        cluster.run(300);

        // Those that are left look for a new mount, and get rarer.
        assertThat(Collections.frequency(cluster.hungWork, 2)).isBetween(1, 4);
    }

    @Test
    void theBackupsPlaceIsCheckedOnlyWhenItChanges(@TempDir Path dir) throws IOException {
        Path place = Files.createDirectory(dir.resolve("backup"));
        assertThat(cluster.changeSettings(0, "{'backup': '" + place + "'}").status())
                .isEqualTo(200);
        new FileDisk(dir).close();

        assertThat(cluster.changeSettings(1, "{'backlog_limit': 9000}").status())
                .isEqualTo(200);
        assertThat(cluster.changeSettings(1, "{'backup': '" + place + "-2'}").status())
                .isEqualTo(400);
        assertThat(cluster.changeSettings(1, "{'backup': 'off'}").status()).isEqualTo(200);
    }

    @Test
    void originsAreStoredAsBrowsersSpellThem() {
        HttpResponse answer =
                cluster.changeSettings(0, "{'allowed_origins': 'HTTPS://Shop.example:443/, http://localhost:3000'}");

        assertThat(json(answer).path("allowed_origins").asString())
                .isEqualTo("http://localhost:3000,https://shop.example");
    }

    @Test
    void anArchiveIsTurnedOnWithoutARestartAndThenOnlyMovedToACopy(@TempDir Path first, @TempDir Path second)
            throws IOException {
        cluster.join(3);
        assertThat(cluster.changeSettings(0, "{'archive': '" + first + "'}").status())
                .isEqualTo(200);
        cluster.run(5);
        assertThat(usableArchives()).containsOnly(true);

        assertThat(cluster.changeSettings(1, "{'archive': 'off'}").text()).contains("the only copy");
        assertThat(cluster.changeSettings(1, "{'archive': '" + second + "'}").text())
                .contains("Copy that there first");

        String id = first.toFile().list()[0];
        Path label = Files.copy(
                first.resolve(id, "label"),
                Files.createDirectory(second.resolve(id)).resolve("label"));
        assertThat(cluster.changeSettings(1, "{'archive': '" + second + "'}").status())
                .isEqualTo(200);
        cluster.run(5);
        assertThat(usableArchives()).containsOnly(false);
        Files.createFile(label.resolveSibling("move-1-to-" + Files.getAttribute(label, "unix:ino")));
        cluster.run(5);
        assertThat(usableArchives()).containsOnly(true);
    }

    private List<Boolean> usableArchives() {
        return Stream.of(0, 1, 2, 3)
                .map(node -> cluster.node(node).archive().status().usable())
                .toList();
    }

    private JsonNode read(int node, String path) {
        return json(cluster.get(node, path, KeyedCluster.OPERATOR_KEY));
    }

    private static JsonNode json(HttpResponse response) {
        return JsonMapper.shared().readTree(response.text());
    }
}
