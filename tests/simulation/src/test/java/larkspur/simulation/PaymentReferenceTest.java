package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import org.junit.jupiter.api.Test;

class PaymentReferenceTest {
    @Test
    void anOrderThatFinishesWhileTheNewsOfItsHoldWaitsForARetryHasItsReferenceAfterARestore() {
        // Retries come at random times, so only some lengths of the outage let the order finish first.
        assertThat(IntStream.range(15, 40).anyMatch(PaymentReferenceTest::restoresAnOrderWithoutItsReference))
                .isTrue();
    }

    private static boolean restoresAnOrderWithoutItsReference(int outageSeconds) {
        AtomicBoolean lacked = new AtomicBoolean();
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(1), 1), Plant.NONE, shop -> {
            shop.world.objectStores.neverStall();
            ArchiveTest.archiveAfter(shop, Optional.of(Duration.ofMillis(1)));
            shop.fail("refuse authorize");
            SeenOrder order = shop.ask(shop.world.shoppers.newOrder(Fleet.POISONED_CUSTOMER))
                    .getOrders(0);
            shop.world.fleet.poison().set("intake", 1);
            shop.fail("refuse reserve");
            shop.idle(outageSeconds);
            shop.world.fleet.poison().set("intake", 0);
            shop.heal();
            shop.await(
                    Clients.pathOf(order),
                    read -> read.path("charge").asString().equals("charged"));
            shop.idle(5);
            lacked.set(shop.read(order).getPaymentReference().isEmpty());

            shop.restore(shop.world.backups.take());
            shop.awaitRest();

            assertThat(shop.read(order).getPaymentReference()).isNotEmpty();
        });
        return lacked.get();
    }

    @Test
    void aHoldThatRecoveryFoundVoidedDoesNotKeepItsPlaceFromTheOneThatIsCaptured() {
        Shop.run(Shop.small(Duration.ofSeconds(5), Duration.ofSeconds(1), 2), Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            Backups.Copy copy = shop.world.backups.take();
            shop.fail("garbage authorize", "refuse lookup");
            RestoreTest.awaitStuck(shop, order);
            shop.heal();
            shop.idle(10);

            shop.restore(copy);

            shop.intervene("replay", order);
            shop.awaitRest();

            List<String> holds = shop.world.providers.calls().stream()
                    .filter(call -> call.getExecuted() && call.getOperation().equals("authorize"))
                    .map(Call::getPaymentReference)
                    .toList();
            assertThat(holds).hasSize(2).doesNotHaveDuplicates();
            assertThat(shop.read(order).getPaymentReference()).isEqualTo(holds.getLast());
        });
    }
}
