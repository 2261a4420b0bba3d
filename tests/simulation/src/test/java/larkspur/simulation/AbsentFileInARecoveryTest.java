package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.SplittableRandom;
import larkspur.backup.Restore;
import larkspur.client.IdempotencyKeys;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;

/** A restore opens before its sealed files are back, and the providers know of a later change to a sealed order. */
class AbsentFileInARecoveryTest {
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 30);

    @Test
    void aNewOrderIsTakenIfNoSealedOrderHasChanged() {
        assertThat(answerToANewOrder(false)).isEqualTo(202);
    }

    @Test
    void aNewOrderIsTakenThoughASealedOrderWasRefundedAfterTheBackup() {
        int status = answerToANewOrder(true);

        assertThat(status).isEqualTo(202);
    }

    private static int answerToANewOrder(boolean refunded) {
        return Shop.outcome(PLAN, new SealingEachCheckpoint(2000), shop -> {
            SeenOrder old = shop.place(20).getFirst().getOrders(0);
            shop.idle(30);
            BackupTest.turnOn(shop, Duration.ofMinutes(1), false);
            shop.world.backupStore.setTrouble(BackupStore.Trouble.DOWN);
            if (refunded) {
                shop.refund(old, "all", 0);
            }
            shop.idle(2);

            shop.world.backups.openEarly(() -> Duration.ZERO);
            shop.world.backups.restoreFromStore(new Restore.Choice(
                    Optional.empty(), Long.MAX_VALUE, Restore.DamageHandler.REFUSE, shop.world.backups.earlySource()));
            shop.world.backupStore.withholdParts(() -> true);
            shop.idle(30);
            assertThat(shop.world.backups.areFilesAbsent()).isTrue();
            Exchange.Builder fresh =
                    shop.world.shoppers.newOrder(shop.world.shoppers.customers().getLast());
            fresh.getPlaceBuilder()
                    .setKey(IdempotencyKeys.of(shop.world.story.now().toEpochMilli(), new SplittableRandom(1)));
            int status = shop.askOnce(fresh).getHttpStatus();

            shop.world.backupStore.withholdParts(() -> false);
            shop.world.simulation.runUntil(() -> !shop.world.backups.areFilesAbsent(), Duration.ofMinutes(1));
            shop.idle(10);
            shop.awaitRecovery();
            assertThat(shop.read(old).getAmountRefunded()).isEqualTo(refunded ? old.getTotal() : 0);
            return status;
        });
    }
}
