package larkspur.simulation;

import static larkspur.simulation.BackupTest.assertWhole;
import static larkspur.simulation.BackupTest.before;
import static larkspur.simulation.BackupTest.restore;
import static larkspur.simulation.BackupTest.turnOn;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import larkspur.archive.StoreAddress;
import larkspur.backup.BackupSettings;
import larkspur.backup.Restore;
import larkspur.load.v1.Exchange;
import larkspur.replication.Limits;
import larkspur.simulation.BackupStore.Trouble;
import org.junit.jupiter.api.Test;

/** Backups in which some groups have got further than others. */
class UnevenBackupTest {
    private static final Duration WEEK = Duration.ofDays(7);

    @Test
    void withBackupWaitNoOrderIsAcceptedUntilEveryServiceHasShippedSinceTheRecovery() {
        BackupTest.run(BackupTest.Layout.SERVICES_APART, shop -> {
            turnOn(shop, WEEK, true);
            shop.world.backupStore.refuse("/payment-");
            restore(shop, Restore.Choice.LATEST);

            assertAcceptsOnlyOnceAllIsStored(shop);
        });
    }

    @Test
    void withBackupWaitNoOrderIsAcceptedUntilEveryShardHasABaseInTheStore() {
        Shop.run(shop -> {
            shop.world.backupStore.refuse("/orders-1/");
            shop.world.fleet.setBackup(new BackupSettings(StoreAddress.ofFolder("/backup"), WEEK, true));
            shop.world.fleet.restartAll();
            shop.awaitNodes();

            assertAcceptsOnlyOnceAllIsStored(shop);
        });
    }

    @Test
    void aChildLosesNoOrderWhileItsParentsLatestHistoryLacksIt() {
        Shop.run(shop -> {
            turnOn(shop, WEEK, true);
            Restore.Choice unsplit = now(shop);
            shop.splitTo(4);
            Restore.Choice split = now(shop);
            restore(shop, unsplit);
            shop.idle(10);
            shop.world.backupStore.refuse("/orders-0/");
            restore(shop, split);
            shop.idle(10);
            List<Exchange> accepted = shop.sell(1).stream()
                    .filter(placing -> placing.getHttpStatus() == 202)
                    .toList();
            assertThat(accepted).isNotEmpty();

            restore(shop, Restore.Choice.LATEST);

            shop.world.backupStore.refuse();
            assertWhole(shop, accepted);
        });
    }

    @Test
    void aBackupIsSoundThoughOnlyOneShardHasShippedSinceSplitsWereUndone() {
        Shop.run(shop -> {
            turnOn(shop, WEEK, false);
            List<Exchange> safe = shop.place(20);
            Restore.Choice unsplit = now(shop);
            shop.splitTo(6);
            shop.idle(10);
            shop.world.backupStore.refuse("/orders-1/", "/orders-2/");
            restore(shop, unsplit);
            shop.idle(10);

            restore(shop, Restore.Choice.LATEST);

            assertThat(shop.get("/v1/shards").get("count").asInt()).isEqualTo(3);
            assertWhole(shop, safe);
        });
    }

    @Test
    void aParentIsRestoredWithItsOwnChildThoughAnotherOfThatNumberHasShippedLater() {
        Shop.run(shop -> {
            turnOn(shop, WEEK, false);
            Restore.Choice unsplit = now(shop);
            shop.splitTo(4);
            List<Exchange> safe = shop.place(40);
            Restore.Choice split = now(shop);
            restore(shop, unsplit);
            shop.splitTo(4);
            shop.idle(10);
            shop.world.backupStore.refuse("/orders-3/");
            restore(shop, split);
            shop.idle(10);

            restore(shop, Restore.Choice.LATEST);

            assertWhole(shop, safe);
        });
    }

    @Test
    void aRestoreWhileTheBackupCatchesUpNamesATimeUpToWhichAllIsBack() {
        Plan plan = Plan.scripted(
                List.of("", "", ""),
                1,
                1_000_000,
                Duration.ofSeconds(5),
                Duration.ofSeconds(1),
                Limits.PRODUCTION,
                12_000);
        Shop.run(plan, Plant.NONE, shop -> {
            turnOn(shop, WEEK, false);
            var files = shop.world.backupStore.files();
            shop.world.backupStore.setTrouble(Trouble.DOWN);
            long outageMicros = shop.world.story.micros();
            shop.sell(59);
            int stored = files.size();
            shop.world.backupStore.setTrouble(Trouble.NONE);
            // The segment that was cut as the outage began, and one more.
            shop.world.simulation.runUntil(() -> files.size() == stored + 2, Duration.ofSeconds(10));

            try {
                assertThat(shop.world.backups.fromStore(Restore.Choice.LATEST).micros())
                        .isBetween(outageMicros - 2_000_000, outageMicros + 50_000_000);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static Restore.Choice now(Shop shop) {
        shop.idle(10);
        Restore.Choice choice = before(shop, Restore.DamageHandler.REFUSE);
        shop.idle(2);
        return choice;
    }

    private static void assertAcceptsOnlyOnceAllIsStored(Shop shop) {
        shop.idle(10);
        assertThat(shop.sell(6))
                .isNotEmpty()
                .extracting(Exchange::getHttpStatus)
                .containsOnly(503);

        shop.world.backupStore.refuse();
        shop.idle(15);
        List<Exchange> accepted = shop.place(20);
        restore(shop, Restore.Choice.LATEST);
        assertWhole(shop, accepted);
    }
}
