package larkspur.simulation;

import static larkspur.simulators.Provider.PAYMENT;
import static larkspur.simulators.Provider.WAREHOUSE;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.SeenOrder;
import larkspur.testkit.KnownFailure;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The harm that an outage of a provider, or of some nodes, still does to orders. */
class CostOfAnOutageTest {
    private static final Duration BUDGET = Duration.ofMinutes(15);
    private static final Plan PLAN = Shop.small(BUDGET, Duration.ofSeconds(1), 2);

    @Test
    @ExpectedToFail(
            value = "The capture comes last, and by then the hold has ended",
            withExceptions = KnownFailure.class)
    void goodsThatHaveShippedArePaidForWithoutAReplay() {
        SeenOrder seen = BeyondARestoreTest.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(PAYMENT, "settings", "{'hold_lifetime_s':30}");
            SeenOrder order = shop.placeHeldUpBy("refuse capture");
            shop.idle(35);
            shop.heal();
            shop.idle(120);
            return shop.read(order);
        });

        assertThat(seen.getStatus()).isEqualTo("confirmed");
        KnownFailure.of(() -> assertThat(seen.getCharge()).isEqualTo("charged"));
    }

    @Test
    @ExpectedToFail(value = "Intake counts the rounds in which it hears nothing", withExceptions = KnownFailure.class)
    void theAttemptStandsStillWhileItsStepHasNoNodes() {
        Plan apart = Shop.apart(BUDGET);
        int rise = Shop.outcome(apart, Plant.NONE, shop -> {
            SeenOrder order = shop.placeHeldUpBy("refuse authorize");
            apart.nodesOf("payment").forEach(shop.world.fleet.cluster()::kill);
            shop.heal();
            shop.idle(3);
            int before = shop.read(order).getAttempt();
            shop.idle(60);
            int after = shop.read(order).getAttempt();
            apart.nodesOf("payment").forEach(shop.world.fleet::startIfDead);
            return after - before;
        });

        assertThat(rise).isNotNegative();
        KnownFailure.of(() -> assertThat(rise).isZero());
    }

    @Test
    @ExpectedToFail(value = "A capture needs a new fence at both providers", withExceptions = KnownFailure.class)
    void aCaptureGoesAheadAfterAPowerCutWhileTheWarehouseIsDown() {
        List<String> executed = Shop.outcome(PLAN, Plant.NONE, shop -> {
            shop.placeHeldUpBy("refuse capture");
            shop.cutPower(() -> shop.takeDown(WAREHOUSE));
            shop.idle(120);
            List<String> meanwhile = shop.executed();
            shop.heal();
            return meanwhile;
        });

        assertThat(executed).contains("book");
        KnownFailure.of(() -> assertThat(executed).contains("capture"));
    }

    @Test
    @ExpectedToFail(value = "A call in doubt is not withdrawn", withExceptions = KnownFailure.class)
    void aCancelledOrdersHoldIsVoidedWhileItsReservationHangs() {
        SeenOrder seen = Shop.outcome(PLAN, Plant.NONE, shop -> {
            shop.world.providers.put(WAREHOUSE, "faults", "[{'fault':'hang'}]");
            SeenOrder order = shop.place(1).getFirst().getOrders(0);
            shop.idle(3);
            assertThat(shop.intervene("cancel", order).getHttpStatus()).isEqualTo(202);
            shop.idle(120);
            SeenOrder meanwhile = shop.read(order);
            shop.heal();
            return meanwhile;
        });

        KnownFailure.of(() -> assertThat(seen.getHold()).isEqualTo("none"));
    }

    /** The bound is the one that {@link RestartInOutageTest} sets for authorizations. */
    @Test
    @ExpectedToFail(value = "No shard records an outage of captures", withExceptions = KnownFailure.class)
    void aNewLeaderDoesNotSendItsCapturesAtAProviderThatIsDown() {
        Plan plan = Shop.small(BUDGET, Duration.ofSeconds(1), 5 * Shop.ORDERS_A_SECOND + 1);
        long calls = Shop.outcome(plan, Plant.NONE, shop -> {
            shop.fail("hang capture");
            shop.sell(5);
            shop.idle(5);
            long before = shop.world.providers.callsTo(PAYMENT);
            shop.world.fleet.cluster().kill(0);
            shop.world.fleet.cluster().start(0);
            shop.awaitNodes();
            shop.idle(5);
            long after = shop.world.providers.callsTo(PAYMENT);
            shop.heal();
            return after - before;
        });

        KnownFailure.of(() -> assertThat(calls).isLessThan(150));
    }
}
