package larkspur.simulation;

import static larkspur.simulation.BackupTest.assertWhole;
import static larkspur.simulation.BackupTest.idOfRestored;
import static larkspur.simulation.BackupTest.named;
import static larkspur.simulation.BackupTest.restore;
import static larkspur.simulation.BackupTest.turnOn;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import larkspur.backup.Restore;
import larkspur.load.v1.Exchange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No one file of the backup is needed for a restore. */
class BackupFileLossTest {
    private static final Duration WEEK = Duration.ofDays(7);
    private static final Plan ONE_SHARD = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2000);

    /** A restored cluster's id names the last segment that each group has got to, and this choice throws where a file would be left out. */
    @Test
    void eachFileInTurnIsDeletedDamagedAndCutShortAndTheRestoreIsTheSame() {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            List<Exchange> sold = sellThroughASplitAndAPowerCut(shop);
            Map<String, byte[]> files = shop.world.backupStore.files();
            assertThat(List.of("/log/", "/manifest", "/part-", "/end/note", "/orders-1/"))
                    .allMatch(kind -> !named(shop, kind).isEmpty());
            String whole = idOfRestored(shop, Restore.Choice.LATEST);

            for (String name : List.copyOf(files.keySet())) {
                byte[] sound = files.remove(name);
                assertThat(idOfRestored(shop, Restore.Choice.LATEST))
                        .as("without " + name)
                        .isEqualTo(whole);
                for (byte[] damaged : List.of(flipped(sound), new byte[0])) {
                    files.put(name, damaged);
                    assertThat(idOfRestored(shop, Restore.Choice.LATEST))
                            .as("with a bad " + name)
                            .isEqualTo(whole);
                }
                files.put(name, sound);
            }

            restore(shop, Restore.Choice.LATEST);
            assertWhole(shop, sold);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eitherCopyOfEachFileGivesBackEveryOrderThatGotA202(boolean losesCopies) {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            List<Exchange> sold = sellThroughASplitAndAPowerCut(shop);
            shop.world.backupStore.files().keySet().removeIf(name -> name.endsWith(".copy") == losesCopies);

            restore(shop, Restore.Choice.LATEST);

            assertWhole(shop, sold);
        });
    }

    @Test
    void theNextLeaderCompletesASegmentWhoseWriterDiedBetweenItsTwoCopies() {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            turnOn(shop, WEEK, false);
            shop.world.backupStore.refuse(".copy");
            shop.place(3);
            shop.idle(2);
            String single = named(shop, "/log/").getLast();
            assertThat(single).doesNotEndWith(".copy");

            shop.cutPower(shop.world.backupStore::refuse);
            shop.idle(5);

            assertThat(shop.world.backupStore.files()).containsKey(single + ".copy");
        });
    }

    /** The nodes find the same after the cluster's secret has been lost. */
    @Test
    void aRestoreNeedsNoChainFromBeforeOneThatBeganAfresh() {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            turnOn(shop, WEEK, false);
            List<Exchange> sold = new ArrayList<>(shop.place(3));
            shop.idle(5);
            shop.cutPower(() -> shop.world.backupStore.files().replaceAll((_, file) -> flipped(file)));
            sold.addAll(shop.place(3));
            shop.idle(20);

            restore(shop, Restore.Choice.LATEST);

            assertWhole(shop, sold);
        });
    }

    @Test
    void thePeriodicCheckWritesABadCopyAgainAndNeedsNoNewBase() {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            turnOn(shop, WEEK, false);
            Map<String, byte[]> files = shop.world.backupStore.files();
            List<String> manifests = named(shop, "/manifest");
            String part = named(shop, "/part-").getFirst();
            byte[] sound = files.get(part);
            files.put(part, flipped(sound));
            files.remove(manifests.getLast());

            shop.idle(65);

            assertThat(files.get(part)).isEqualTo(sound);
            assertThat(named(shop, "/manifest")).isEqualTo(manifests);
        });
    }

    @Test
    void aChainWhoseFilesRelease05StoredOnceGetsANewBaseAtOnce() {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            turnOn(shop, WEEK, false);
            List<Exchange> sold = shop.place(5);
            shop.idle(3);
            Map<String, byte[]> files = shop.world.backupStore.files();
            List<String> old = named(shop, "/bases/");
            shop.cutPower(() -> {
                files.keySet().removeIf(name -> name.endsWith(".copy"));
                for (String name : named(shop, "/log/")) {
                    var segment = SegmentFiles.read(files, name).toBuilder();
                    segment.getStateBuilder().clearDoubledChain().clearDoubledSinceBase();
                    SegmentFiles.write(files, name, segment.build());
                }
            });
            shop.idle(10);
            old.forEach(files::remove);

            restore(shop, Restore.Choice.LATEST);

            assertWhole(shop, sold);
        });
    }

    private static List<Exchange> sellThroughASplitAndAPowerCut(Shop shop) {
        List<Exchange> sold = new ArrayList<>(shop.place(3));
        turnOn(shop, WEEK, true);
        sold.addAll(shop.place(5));
        shop.splitTo(2);
        sold.addAll(shop.place(5));
        shop.cutPower(() -> {});
        sold.addAll(shop.place(5));
        return sold;
    }

    static byte[] flipped(byte[] sound) {
        byte[] damaged = sound.clone();
        damaged[damaged.length / 2] ^= 1;
        return damaged;
    }
}
