package larkspur.simulation;

import static larkspur.simulation.RestoreTest.awaitStuck;
import static larkspur.simulation.RestoreTest.restore;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import larkspur.load.v1.SeenOrder;
import org.junit.jupiter.api.Test;

/** A replay has made a hold since the copy, and payment has voided that. One more replay must get the order paid. */
class ForgottenHoldTest {
    private static final List<Integer> INTAKE = List.of(0, 1, 2);
    private static final Plan APART = Shop.apart(Duration.ofSeconds(5));
    private static final int SETTLING_SECONDS = 70;

    @Test
    void oneReplayIsEnoughIfIntakeHadNotHeardInTheCopyThatPaymentGaveUp() {
        assertOneReplayIsEnough(shop -> {
            SeenOrder order = inDoubt(shop);
            INTAKE.forEach(shop.world.fleet.cluster()::kill);
            shop.idle(10);
            shop.heal();
            shop.idle(SETTLING_SECONDS);
            Backups.Copy copy = shop.world.backups.take();
            INTAKE.forEach(shop.world.fleet::startIfDead);
            shop.awaitNodes();
            holdAndVoid(shop, order);
            restore(shop, copy);
            return order;
        });
    }

    @Test
    void oneReplayIsEnoughIfPaymentHadNotGivenUpInTheCopy() {
        assertOneReplayIsEnough(shop -> {
            SeenOrder order = inDoubt(shop);
            Backups.Copy copy = shop.world.backups.take();
            holdAndVoid(shop, order);
            restore(shop, copy, "refuse lookup", "refuse void");
            shop.idle(400);
            shop.heal();
            return order;
        });
    }

    private static void assertOneReplayIsEnough(Function<Shop, SeenOrder> script) {
        Shop.run(APART, Plant.NONE, shop -> {
            SeenOrder order = script.apply(shop);
            shop.idle(SETTLING_SECONDS);

            shop.intervene("replay", order);
            shop.idle(SETTLING_SECONDS);

            assertThat(shop.read(order).getCharge()).isEqualTo("charged");
            assertThat(shop.executed())
                    .containsExactly("authorize", "void", "authorize", "reserve", "book", "capture", "dispatch");
        });
    }

    private static SeenOrder inDoubt(Shop shop) {
        shop.fail("hang authorize", "refuse lookup");
        SeenOrder order = shop.place(1).getFirst().getOrders(0);
        shop.idle(2);
        return order;
    }

    /** Payment voids an authorization whose answer it never got. */
    private static void holdAndVoid(Shop shop, SeenOrder order) {
        awaitStuck(shop, order);
        shop.heal();
        shop.idle(SETTLING_SECONDS);
        shop.fail("lose_reply authorize");
        shop.intervene("replay", order);
        shop.world.simulation.runFor(Duration.ofMillis(500));
        shop.fail("lose_reply authorize", "refuse lookup");
        shop.idle(20);
        shop.heal();
        shop.idle(SETTLING_SECONDS);
        assertThat(shop.executed()).containsExactly("authorize", "void");
    }
}
