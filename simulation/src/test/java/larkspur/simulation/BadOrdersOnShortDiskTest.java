package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.load.v1.Exchange;
import larkspur.replication.Machine;
import larkspur.simulators.Provider;
import larkspur.storage.Merges;
import larkspur.storage.SortedEngine;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sound orders wait for payment to come back, in a shard whose other orders the warehouse refuses. */
class BadOrdersOnShortDiskTest {
    private static final int BAD = 150;
    private static final int SOUND = 30;

    private final AtomicBoolean diskIsShort = new AtomicBoolean();

    private final Plant plant = new Plant() {
        @Override
        public Machine machine(Machine machine) {
            Executor thread = machine.threads().apply("merges");
            return machine.with(new SortedEngine(machine.disk(), new Merges(thread, thread, _ -> diskIsShort.get())));
        }
    };

    @Test
    void withRoomBadOrdersHoldUpNoOther() {
        assertThat(settledSoonAfterPaymentReturns(false)).isEqualTo(SOUND);
    }

    @Test
    @ExpectedToFail(
            value = "Calls that the gate holds back stay due, and so keep earlier steps waiting",
            withExceptions = AssertionError.class)
    void norDoTheyOnAShortDisk() {
        assertThat(settledSoonAfterPaymentReturns(true)).isEqualTo(SOUND);
    }

    private long settledSoonAfterPaymentReturns(boolean shortDisk) {
        long[] settled = new long[1];
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(10), BAD + SOUND), plant, shop -> {
            List<String> customers = shop.world.shoppers.customers();
            shop.world.providers.put(Provider.WAREHOUSE, "faults", "[{'fault':'refuse','match':'BAD-1'}]");
            for (String customer : customers.subList(0, BAD)) {
                Exchange.Builder order = shop.world.shoppers.newOrder(customer);
                order.getPlaceBuilder().getContentsBuilder().getLinesBuilder(0).setSku("BAD-1");
                LargeOrdersTest.placeUntilAnswered(shop.world, order);
            }
            shop.idle(10);
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse'}]");
            for (String customer : customers.subList(BAD, BAD + SOUND)) {
                LargeOrdersTest.placeUntilAnswered(shop.world, shop.world.shoppers.newOrder(customer));
            }
            shop.idle(5);
            diskIsShort.set(shortDisk);
            shop.idle(2);
            shop.world.providers.put(Provider.PAYMENT, "faults", "[]");
            shop.idle(60);
            settled[0] = shop.backlog("settled");
            diskIsShort.set(false);
            shop.heal();
            shop.idle(120);
            shop.awaitRest();
        });
        return settled[0];
    }
}
