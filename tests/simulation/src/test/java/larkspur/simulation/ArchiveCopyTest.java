package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.simulation.ArchiveMoveTest.troubles;
import static larkspur.simulation.ArchiveTest.awaitOrdersOnNodes;
import static larkspur.simulation.ArchiveTest.ordersOnNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import larkspur.api.Topology;
import larkspur.archive.Archive;
import larkspur.archive.SecondCopies;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.platform.ClusterSecret;
import larkspur.simulation.BackupStore.Trouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The second copy of each of the archive's files, which is in the backup's store. */
class ArchiveCopyTest {
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 20);
    private static final Duration WEEK = Duration.ofDays(7);

    /** The label, and the file that names its owner. */
    private static final int WITHOUT_A_COPY = 2;

    @Test
    void eachFileOfEitherStoreInTurnIsDeletedDamagedAndCutShortAndEveryOrderReadsAsBefore() {
        withArchivedOrders((shop, placed) -> {
            List<SeenOrder> before = shop.read(placed);
            List<Map<String, byte[]>> stores = List.of(shop.world.objectStores.files(), copiesAndNotes(shop));
            assertThat(copies(shop))
                    .hasSize(stores.getFirst().size() - WITHOUT_A_COPY)
                    .hasSizeGreaterThan(6);

            for (Map<String, byte[]> files : stores) {
                for (String name : List.copyOf(files.keySet())) {
                    byte[] sound = files.remove(name);
                    assertThat(readOnce(shop, placed)).as("without " + name).isEqualTo(before);
                    for (byte[] damaged : List.of(BackupFileLossTest.flipped(sound), new byte[0])) {
                        files.put(name, damaged);
                        assertThat(readOnce(shop, placed))
                                .as("with a bad " + name)
                                .isEqualTo(before);
                    }
                    files.put(name, sound);
                }
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void filesThatTheArchiveHasLostAreWrittenAgainThoughNobodyReadsThem(boolean damaged) {
        withArchivedOrders((shop, placed) -> {
            Map<String, byte[]> files = shop.world.objectStores.files();
            Map<String, byte[]> sound = new TreeMap<>(files);
            if (damaged) {
                files.replaceAll((name, file) -> name.contains("/orders/") ? BackupFileLossTest.flipped(file) : file);
            } else {
                files.keySet().removeIf(name -> name.endsWith(".zst"));
            }

            shop.idle(200);

            assertThat(files).containsExactlyInAnyOrderEntriesOf(sound);
            assertThat(troubles(shop)).isEmpty();
        });
    }

    @Test
    void anArchiveThatIsLostAsAWholeIsReadFromTheBackupAndFilledAgainOnceItHasItsLabel() {
        withArchivedOrders((shop, placed) -> {
            List<SeenOrder> before = shop.read(placed);
            Map<String, byte[]> files = shop.world.objectStores.files();
            Map<String, byte[]> sound = new TreeMap<>(files);
            String id = files.keySet().iterator().next().split("/", -1)[0];
            shop.cutPower(files::clear);
            assertThat(readOnce(shop, placed)).isEqualTo(before);

            files.put(id + "/label", ("Larkspur archive, format 1, " + id + "\n").getBytes(UTF_8));
            shop.idle(130);

            assertThat(files).containsExactlyInAnyOrderEntriesOf(sound);
        });
    }

    /** A cluster that has archived without a backup has no second copies either, as after an upgrade. */
    @Test
    void earlierFilesAreCopiedOnceThereIsABackupAndOneThatIsMissingIsNamed() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            List<Exchange> placed = archiveSome(shop);
            Map<String, byte[]> files = shop.world.objectStores.files();
            String missing = files.keySet().stream()
                    .filter(name -> name.contains("/orders/"))
                    .findFirst()
                    .orElseThrow();
            byte[] kept = files.remove(missing);

            assertThat(FeedTest.change(shop, Map.of("backup", "/backup"))).isEqualTo(new Topology.Done());
            shop.idle(130);
            assertThat(troubles(shop)).anyMatch(trouble -> trouble.contains(missing + " is missing"));
            assertThat(copies(shop)).hasSize(files.size() - WITHOUT_A_COPY);

            files.put(missing, kept);
            shop.idle(70);
            List<SeenOrder> before = shop.read(placed);
            shop.cutPower(() -> files.keySet().removeIf(name -> name.endsWith(".zst")));
            assertThat(readOnce(shop, placed)).isEqualTo(before);
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "FULL"})
    void theNodesWarnFromTheMomentThatThereIsABackupUntilEveryEarlierFileHasItsCopy(Trouble trouble) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            archiveSome(shop);
            int files = shop.world.objectStores.files().size() - WITHOUT_A_COPY;
            assertThat(FeedTest.change(shop, Map.of("backup", "/backup"))).isEqualTo(new Topology.Done());
            shop.world.backupStore.setTrouble(trouble);

            for (int second = 0; second < 150; second++) {
                shop.idle(1);
                if (second == 80) {
                    shop.world.backupStore.setTrouble(Trouble.NONE);
                }
                assertThat(copies(shop).size() >= files || warnsOfCopies(shop))
                        .as("after %d s", second)
                        .isTrue();
            }

            assertThat(copies(shop)).hasSize(files);
            assertThat(warnsOfCopies(shop)).isFalse();
        });
    }

    @ParameterizedTest
    @CsvSource({"/orders/,true", "/orders/,false", "/index/,true", "/index/,false"})
    void theyGoOnWarningWhileAFileCannotBeCopied(String kind, boolean damaged) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.objectStores.checkEvery(WEEK);
            archiveSome(shop);
            shop.idle(120);
            Map<String, byte[]> files = shop.world.objectStores.files();
            Map<String, byte[]> sound = new TreeMap<>(files);
            if (damaged) {
                files.replaceAll((name, file) -> name.contains(kind) ? BackupFileLossTest.flipped(file) : file);
            } else {
                files.keySet().removeIf(name -> name.contains(kind));
            }

            assertThat(FeedTest.change(shop, Map.of("backup", "/backup"))).isEqualTo(new Topology.Done());
            for (int second = 0; second < 150; second++) {
                shop.idle(1);
                assertThat(warnsOfCopies(shop)).as("after %d s", second).isTrue();
            }
            assertThat(troubles(shop)).anyMatch(trouble -> trouble.contains(kind));

            files.putAll(sound);
            shop.idle(130);
            assertThat(copies(shop)).hasSize(files.size() - WITHOUT_A_COPY);
            assertThat(warnsOfCopies(shop)).isFalse();
        });
    }

    @Test
    void aCopyWhoseUploadIsCancelledDoesNotCount() {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.objectStores.checkEvery(WEEK);
            archiveSome(shop);
            shop.world.objectStores.duringEachRead(
                    _ -> assertThatCode(() -> shop.world.backupStore.cancelUploads("archive-copy"))
                            .doesNotThrowAnyException());
            assertThat(FeedTest.change(shop, Map.of("backup", "/backup"))).isEqualTo(new Topology.Done());
            shop.idle(40);
            assertThat(copies(shop)).isEmpty();
            assertThat(warnsOfCopies(shop)).isTrue();

            shop.world.objectStores.duringEachRead(_ -> {});
            shop.idle(90);

            assertThat(copies(shop)).hasSize(shop.world.objectStores.files().size() - WITHOUT_A_COPY);
            assertThat(warnsOfCopies(shop)).isFalse();
        });
    }

    @Test
    void aDamagedFileThatNoShardNeedsIsNoCauseForAWarning() {
        withArchivedOrders((shop, _) -> {
            Map<String, byte[]> files = shop.world.objectStores.files();
            String sound = files.keySet().stream()
                    .filter(name -> name.contains("/orders/"))
                    .findFirst()
                    .orElseThrow();
            files.put(sound.replaceFirst("\\w{8}\\.zst", "00000000.zst"), new byte[9]);

            shop.idle(130);

            assertThat(warnsOfCopies(shop)).isFalse();
        });
    }

    @Test
    void afterTheSecretIsLostTheyWarnUntilEveryCopyIsEncryptedAnew() {
        withArchivedOrders((shop, _) -> {
            shop.idle(130);
            var lost = new SecondCopies(shop.world.backupStore, ClusterSecret.of("lost"), () -> {});
            shop.world.objectStores.checkEvery(WEEK);
            shop.cutPower(() -> {
                for (String name : namesOf(copiesAndNotes(shop))) {
                    assertThatCode(() -> lost.put(name, readCopy(shop, name))).doesNotThrowAnyException();
                }
            });

            shop.world.simulation.runUntil(() -> !warnsOfCopies(shop), Duration.ofMinutes(1));

            assertThat(namesOf(copies(shop)))
                    .allSatisfy(name -> assertThat(readCopy(shop, name))
                            .isEqualTo(shop.world.objectStores.files().get(name)));
        });
    }

    private static List<String> namesOf(Map<String, byte[]> copies) {
        return copies.keySet().stream()
                .map(name -> name.substring(SecondCopies.FOLDER.length()))
                .toList();
    }

    private static byte[] readCopy(Shop shop, String name) throws IOException {
        return new SecondCopies(shop.world.backupStore, ClusterSecret.of(Fleet.CLUSTER_SECRET), () -> {})
                .read(name, 0, 1 << 20);
    }

    private static boolean warnsOfCopies(Shop shop) {
        return delays(shop).stream()
                .anyMatch(delays -> delays.singleCopies() > 0 || delays.uncopiedFiles() > 0 || delays.unsureOfCopies());
    }

    @ParameterizedTest
    @EnumSource(names = {"DOWN", "FULL", "FAILING_HALFWAY"})
    void whileTheBackupsStoreTakesNoCopyOrdersStayOnTheNodesAndArchivedOnesAreRead(Trouble trouble) {
        withArchivedOrders((shop, placed) -> {
            List<SeenOrder> before = shop.read(placed);
            int files = shop.world.objectStores.files().size();
            shop.world.backupStore.setTrouble(trouble);
            shop.place(3);
            shop.idle(40);

            assertThat(ordersOnNodes(shop)).isEqualTo(3);
            assertThat(shop.world.objectStores.files()).hasSize(files);
            assertThat(readOnce(shop, placed)).isEqualTo(before);
            assertThat(troubles(shop)).isNotEmpty();

            shop.world.backupStore.setTrouble(Trouble.NONE);

            awaitOrdersOnNodes(shop, 0);
        });
    }

    @Test
    void anEmptyMountPointOfTheBackupGetsNoCopy() {
        withArchivedOrders((shop, _) -> {
            Map<String, byte[]> files = shop.world.backupStore.files();
            Map<String, byte[]> mounted = Map.copyOf(files);
            files.clear();
            shop.place(3);
            shop.idle(130);

            assertThat(files).isEmpty();
            assertThat(ordersOnNodes(shop)).isEqualTo(3);
            assertThat(troubles(shop)).anyMatch(trouble -> trouble.contains("Is it mounted?"));
            files.putAll(mounted);
            awaitOrdersOnNodes(shop, 0);
        });
    }

    @Test
    void withoutABackupOrdersStayOnTheNodesUntilTheOperatorSaysThatTheStoreKeepsCopies() {
        withArchivedOrders((shop, placed) -> {
            List<SeenOrder> before = shop.read(placed);
            assertThat(FeedTest.change(shop, Map.of("backup", "off"))).isEqualTo(new Topology.Done());
            shop.idle(3);
            shop.place(3);
            shop.idle(60);

            assertThat(ordersOnNodes(shop)).isEqualTo(3);
            assertThat(readOnce(shop, placed)).isEqualTo(before);
            assertThat(delays(shop)).allMatch(Archive.Delays::held);

            assertThat(FeedTest.change(shop, Map.of("archive_keeps_copies", "true")))
                    .isEqualTo(new Topology.Done());
            awaitOrdersOnNodes(shop, 0);
            assertThat(delays(shop)).noneMatch(Archive.Delays::held);
        });
    }

    @Test
    void archivingThatIsOnlySlowIsReportedAsLate() {
        withArchivedOrders((shop, _) -> {
            var _ = delays(shop);
            shop.idle(700);
            assertThat(delays(shop)).allMatch(delays -> delays.overdue().isZero());

            shop.world.objectStores.delayWrites(Duration.ofSeconds(700));
            shop.place(1);
            shop.idle(650);
            assertThat(troubles(shop)).isEmpty();
            assertThat(delays(shop)).anyMatch(delays -> delays.overdue().toMinutes() == 10);

            shop.world.objectStores.delayWrites(Duration.ZERO);
            awaitOrdersOnNodes(shop, 0);
            shop.idle(5);
            assertThat(delays(shop)).allMatch(delays -> delays.overdue().isZero());
        });
    }

    private static List<Archive.Delays> delays(Shop shop) {
        return PLAN.founders().stream()
                .map(node -> shop.world.fleet.node(node).archive().delays())
                .toList();
    }

    private static void withArchivedOrders(BiConsumer<Shop, List<Exchange>> script) {
        Shop.run(PLAN, Plant.NONE, shop -> {
            shop.world.objectStores.withholdWordOnCopies();
            BackupTest.turnOn(shop, WEEK, false);
            script.accept(shop, archiveSome(shop));
        });
    }

    private static List<Exchange> archiveSome(Shop shop) {
        ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofSeconds(2)));
        List<Exchange> placed = new ArrayList<>();
        for (int batch = 0; batch < 4; batch++) {
            placed.addAll(shop.place(4));
            awaitOrdersOnNodes(shop, 0);
        }
        return placed;
    }

    /** With no second try, which a repair could have made good. */
    private static List<SeenOrder> readOnce(Shop shop, List<Exchange> placed) {
        return placed.stream()
                .flatMap(placing -> shop.readOnce(placing.getOrders(0)).getOrdersList().stream())
                .toList();
    }

    /** Those of orders and indexes. */
    static Map<String, byte[]> copies(Shop shop) {
        Map<String, byte[]> copies = new TreeMap<>(copiesAndNotes(shop));
        copies.keySet().removeIf(name -> !name.endsWith(".zst"));
        return copies;
    }

    private static Map<String, byte[]> copiesAndNotes(Shop shop) {
        return shop.world.backupStore.files().subMap(SecondCopies.FOLDER, SecondCopies.FOLDER + Character.MAX_VALUE);
    }
}
