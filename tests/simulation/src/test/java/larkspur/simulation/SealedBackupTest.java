package larkspur.simulation;

import static larkspur.simulation.BackupTest.assertWhole;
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
import larkspur.simulation.BackupStore.Trouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bases that share sealed files. Each order and each key is sealed into a file of its own. */
class SealedBackupTest {
    private static final Plan PLAN = Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2000);
    private static final int ORDERS = 20;

    /** A base is due at least this often. */
    private static final Duration KEEP = Duration.ofMinutes(1);

    private static final Plant SEALING = new SealingEachCheckpoint(1);

    @Test
    void laterBasesStoreNoSealedFileAgainAndKeepItPastTheExpiryOfTheFirst() {
        Shop.run(PLAN, SEALING, shop -> {
            List<Exchange> placed = new ArrayList<>(sealAndTurnOn(shop, KEEP));
            String first = onlyBase(shop);

            for (int minute = 0; minute < 5; minute++) {
                placed.addAll(shop.place(1));
                shop.idle(65);
            }

            assertThat(named(shop, first + "/manifest")).isEmpty();
            assertThat(partsOf(shop, first)).isEqualTo(2 * ORDERS);
            assertThat(bases(shop)).isNotEmpty().allMatch(base -> partsOf(shop, base) < ORDERS);
            restore(shop, Restore.Choice.LATEST);
            assertWhole(shop, placed);
        });
    }

    @Test
    void aSharedFileLeavesTheBackupOnceNoBaseHasIt() {
        Shop.run(PLAN, SEALING, shop -> {
            List<Exchange> placed = sealAndTurnOn(shop, KEEP);
            String first = onlyBase(shop);
            FeedTest.change(shop, Map.of("erase_within", "1m"));

            placed.stream().map(Exchange::getCustomer).distinct().forEach(who -> shop.decide(Clients.erasing(who)));
            shop.idle(6 * 65);

            assertThat(named(shop, first + "/")).isEmpty();
            restore(shop, Restore.Choice.LATEST);
            assertThat(shop.read(placed)).allMatch(order -> order.getErased() && !order.getBasketLost());
        });
    }

    @Test
    void aChainThatStartsAfreshAfterAnOutageOfTheStoreSharesThemToo() {
        Shop.run(PLAN, SEALING, shop -> {
            List<Exchange> placed = sealAndTurnOn(shop, Duration.ofDays(7));
            String first = onlyBase(shop);
            shop.world.backupStore.setTrouble(Trouble.DOWN);
            List<Exchange> later = shop.sell(8);
            shop.idle(30);
            shop.world.backupStore.setTrouble(Trouble.NONE);
            shop.world.fleet.restartAll();
            shop.idle(60);

            assertThat(bases(shop)).hasSize(2).contains(first);
            assertThat(partsOf(shop, bases(shop).getLast()))
                    .isLessThan(2 * (shop.backlog("accepted") - ORDERS) + ORDERS);
            restore(shop, Restore.Choice.LATEST);
            assertWhole(shop, placed);
            assertWhole(shop, later);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFileOfWhichBothCopiesAreBadIsStoredAgain(boolean lost) {
        Shop.run(PLAN, SEALING, shop -> {
            List<Exchange> placed = sealAndTurnOn(shop, KEEP);
            String first = onlyBase(shop);
            for (String copy : named(shop, first + "/part-" + (partsOf(shop, first) - 1))) {
                shop.world.backupStore.files().compute(copy, (_, _) -> lost ? null : new byte[9]);
            }

            shop.idle(3 * 65);

            restore(shop, Restore.Choice.LATEST);
            assertWhole(shop, placed);
        });
    }

    private static List<Exchange> sealAndTurnOn(Shop shop, Duration keep) {
        List<Exchange> placed = shop.place(ORDERS);
        shop.idle(30);
        turnOn(shop, keep, false);
        return placed;
    }

    private static String onlyBase(Shop shop) {
        assertThat(bases(shop)).hasSize(1);
        return bases(shop).getFirst();
    }

    /** The folders of those that are finished and have not expired. */
    private static List<String> bases(Shop shop) {
        return named(shop, "/manifest.copy").stream()
                .map(name -> name.replace("/manifest.copy", ""))
                .toList();
    }

    private static long partsOf(Shop shop, String base) {
        return named(shop, base + "/part-").size() / 2;
    }
}
