package larkspur.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static larkspur.simulation.ArchiveMoveTest.troubles;
import static larkspur.simulation.ArchiveTest.awaitOrdersOnNodes;
import static larkspur.simulation.ArchiveTest.ordersOnNodes;
import static org.assertj.core.api.Assertions.assertThat;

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
import larkspur.simulation.BackupStore.Trouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
            List<Map<String, byte[]>> stores = List.of(shop.world.objectStores.files(), copies(shop));
            assertThat(stores.getLast())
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

    private static boolean warnsOfCopies(Shop shop) {
        return delays(shop).stream().anyMatch(delays -> delays.singleCopies() > 0 || delays.unsureOfCopies());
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

    private static Map<String, byte[]> copies(Shop shop) {
        return shop.world.backupStore.files().subMap(SecondCopies.FOLDER, SecondCopies.FOLDER + Character.MAX_VALUE);
    }
}
