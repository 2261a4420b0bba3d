package larkspur.simulation;

import static larkspur.simulation.BackupTest.assertWhole;
import static larkspur.simulation.BackupTest.named;
import static larkspur.simulation.BackupTest.restore;
import static larkspur.simulation.BackupTest.turnOn;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import larkspur.backup.Restore;
import larkspur.load.v1.Exchange;
import larkspur.simulation.BackupStore.Trouble;
import larkspur.simulators.Provider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What only {@code backup-wait} saves when all three copies of a shard are lost, and what is lost without it. */
class BackupWaitTest {
    private static final Duration WEEK = Duration.ofDays(7);
    private static final Plan ONE_SHARD = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 4000);

    /** The planted bug stands for snapshots of the nodes' memory, since resumed nodes have had no cold start. */
    private static final Plant RESUMED = RecoveryBugs.NO_FENCE_AFTER_A_COLD_START;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreLacksTheLastMomentsOrderUnlessItsAnswerWaited(boolean waits) {
        int status = BeyondARestoreTest.outcome(ONE_SHARD, Plant.NONE, shop -> {
            turnOn(shop, WEEK, waits);
            shop.takeDown(Provider.values());
            Exchange last = shop.place(1).getFirst();

            shop.world.backups.restoreFromStore(Restore.Choice.LATEST);
            shop.heal();
            shop.awaitRecovery();
            return shop.readOnce(last.getOrders(0)).getHttpStatus();
        });

        assertThat(status == 200).isEqualTo(waits);
    }

    /** The store is down until the new history is the longer one, so that no index shows the rollback. */
    @Test
    void resumedNodesMeetTheHistoryThatTheyHaveLostBeforeTheirNext202() {
        BeyondARestoreTest.outcome(ONE_SHARD, RESUMED, shop -> {
            turnOn(shop, WEEK, true);
            shop.takeDown(Provider.values());
            Backups.Copy snapshot = shop.world.backups.take();
            List<Exchange> lost = shop.place(1);
            shop.world.recoveries.stayAway();

            shop.world.backups.rollBack(snapshot, () -> shop.world.backupStore.setTrouble(Trouble.DOWN));
            shop.awaitNodes();
            assertThat(shop.sell(8)).isNotEmpty().noneMatch(placing -> placing.getHttpStatus() == 202);
            shop.world.backupStore.setTrouble(Trouble.NONE);

            assertThat(shop.sell(8)).isNotEmpty().noneMatch(placing -> placing.getHttpStatus() == 202);
            assertThat(shop.world.fleet.closures().closedShards()).hasSize(1);
            shop.world.backups.restoreFromStore(Restore.Choice.LATEST);
            shop.heal();
            shop.world.recoveries.attend();
            shop.awaitRecovery();
            assertWhole(shop, lost);
            return lost;
        });
    }

    @Test
    void withoutItARollbackOfLessThanASecondThatNoProviderHasSeenGoesUnnoticed() {
        int closed = BeyondARestoreTest.outcome(ONE_SHARD, RESUMED, shop -> {
            turnOn(shop, WEEK, false);
            shop.takeDown(Provider.values());
            Backups.Copy snapshot = shop.world.backups.take();
            Exchange lost = shop.place(1).getFirst();
            shop.world.recoveries.stayAway();

            shop.world.backups.rollBack(snapshot, shop::heal);
            shop.place(1);
            assertThat(shop.readOnce(lost.getOrders(0)).getHttpStatus()).isNotEqualTo(200);
            return shop.world.fleet.closures().closedShards().size();
        });

        assertThat(closed).isZero();
    }

    @Test
    void aLeaderThatFindsItsNextSegmentWrittenClosesItsShardAndReplacesNothing() {
        assertMeetsALostHistoryAt(last -> last.substring(0, last.length() - 3)
                + String.format(Locale.ROOT, "%03d", Integer.parseInt(last.substring(last.length() - 3)) + 1));
    }

    @Test
    void soDoesOneThatFindsTheChainOfALaterTerm() {
        assertMeetsALostHistoryAt(last -> last.replaceFirst("_\\d{10}_.*", "_0000009999_000000/log/000000/000/000"));
    }

    /** The leader runs on, as after a resume, and the store has a segment that it knows nothing of. */
    private static void assertMeetsALostHistoryAt(UnaryOperator<String> nameAfter) {
        BeyondARestoreTest.outcome(ONE_SHARD, Plant.NONE, shop -> {
            turnOn(shop, WEEK, true);
            shop.world.recoveries.stayAway();
            shop.world.fleet.closures().giveCause();
            Map<String, byte[]> files = shop.world.backupStore.files();
            String last = named(shop, "/log/").getLast().replace(".copy", "");
            String foreign = nameAfter.apply(last);
            SegmentFiles.write(files, foreign, SegmentFiles.read(files, last));
            byte[] written = files.get(foreign);

            // So densely that some order is confirmed just as the shard closes.
            List<Exchange> answers = new ArrayList<>();
            for (int order = 0; order < 2500; order++) {
                shop.world.clients.shop(shop.world.shoppers.newOrder("customer-" + order), answers::add);
                shop.world.simulation.runFor(Duration.ofNanos(200_000));
            }
            shop.idle(8);

            assertThat(answers).isNotEmpty().noneMatch(placing -> placing.getHttpStatus() == 202);
            assertThat(shop.world.fleet.closures().closedShards()).hasSize(1);
            assertThat(files.get(foreign)).isEqualTo(written);
            return foreign;
        });
    }

    @Test
    void aColdStartEndsTheEarlierChainSoThatACopyWhichStillWritesItFindsItsNextSegmentTaken() {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            turnOn(shop, WEEK, true);
            List<String> before = named(shop, "/log/");
            String chain = before.getLast().replaceFirst("/log/.*", "/log/");
            int segments = named(shop, chain).size();

            shop.cutPower(() -> {});
            shop.place(1);

            assertThat(named(shop, chain)).hasSize(segments + 2);
        });
    }

    @Test
    void aRestoredClusterGoesOnFromItsBackupAndSoWaitsForNoNewBase() {
        Shop.run(ONE_SHARD, Plant.NONE, shop -> {
            turnOn(shop, WEEK, true);
            shop.place(1);
            restore(shop, Restore.Choice.LATEST);
            List<String> bases = named(shop, "/manifest");

            assertWhole(shop, shop.place(3));
            assertThat(named(shop, "/manifest")).isEqualTo(bases).hasSize(2);
        });
    }
}
