package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import larkspur.load.v1.Exchange;
import larkspur.replication.Machine;
import larkspur.simulators.Provider;
import larkspur.storage.Merges;
import larkspur.storage.SortedEngine;
import org.junit.jupiter.api.Test;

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
        assertThat(soonAfterPaymentReturns(false, BAD, 0).settled).isEqualTo(SOUND);
    }

    @Test
    void onAShortDiskBadOrdersHoldUpNoOther() {
        assertThat(soonAfterPaymentReturns(true, BAD, 0).settled).isEqualTo(SOUND);
    }

    /** So many fail at the warehouse that one of them is always due. */
    @Test
    void ordersLikeTheBadOnesStayAtPaymentAndArePassed() {
        assertThat(soonAfterPaymentReturns(true, 4 * BAD, BAD)).isEqualTo(new Progress(SOUND, 4 * BAD + SOUND));
    }

    private record Progress(long settled, long authorized) {}

    /** @param moreBad how many bad orders wait for payment, ahead of the sound ones */
    private Progress soonAfterPaymentReturns(boolean shortDisk, int bad, int moreBad) {
        List<Progress> progress = new ArrayList<>();
        Shop.run(Shop.small(Duration.ofMinutes(15), Duration.ofSeconds(10), BAD + SOUND), plant, shop -> {
            List<String> customers = shop.world.shoppers.customers();
            shop.world.providers.put(Provider.WAREHOUSE, "faults", "[{'fault':'refuse','match':'BAD-1'}]");
            placeBad(shop, bad);
            shop.idle(10);
            shop.world.providers.put(Provider.PAYMENT, "faults", "[{'fault':'refuse'}]");
            placeBad(shop, moreBad);
            for (String customer : customers.subList(BAD, BAD + SOUND)) {
                LargeOrdersTest.placeUntilAnswered(shop.world, shop.world.shoppers.newOrder(customer));
            }
            shop.idle(5);
            diskIsShort.set(shortDisk);
            shop.idle(2);
            shop.world.providers.put(Provider.PAYMENT, "faults", "[]");
            shop.idle(moreBad == 0 ? 60 : 20);
            progress.add(new Progress(shop.backlog("settled"), Collections.frequency(shop.executed(), "authorize")));
            diskIsShort.set(false);
            shop.heal();
            shop.idle(120);
            shop.awaitRest();
        });
        return progress.getFirst();
    }

    private static void placeBad(Shop shop, int orders) {
        for (int number = 0; number < orders; number++) {
            String customer = shop.world.shoppers.customers().get(number % BAD);
            Exchange.Builder order = shop.world.shoppers.newOrder(customer);
            order.getPlaceBuilder().getContentsBuilder().getLinesBuilder(0).setSku("BAD-1");
            LargeOrdersTest.placeUntilAnswered(shop.world, order);
        }
    }
}
