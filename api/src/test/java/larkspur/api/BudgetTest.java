package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import larkspur.transport.HttpRequest;
import org.junit.jupiter.api.Test;

/** Large orders pile up while their shard is slow to answer. */
class BudgetTest {
    private static final byte[] LARGE = (Rig.ORDER + " ".repeat(60_000)).getBytes(UTF_8);

    private final Rig rig = new Rig();

    @Test
    void oneCustomerGetsAShareAndAnotherIsStillServed() {
        List<HttpRequest> requests = new ArrayList<>(Collections.nCopies(3000, order("alice")));
        requests.add(order("bob"));
        rig.cluster.latency = Duration.ofSeconds(1);

        assertThat(rig.statusesOf(requests)).containsOnly(202, 503);
        assertThat(rig.cluster.mostInFlight).isBetween(100, 300);
        assertThat(rig.cluster.asked.getLast().request().getPlace().getCustomer())
                .isEqualTo("bob");
        assertThat(rig.cluster.budget().heldBytes()).isZero();
    }

    @Test
    void manyCustomersShareOneBudgetWhichFailuresGiveBack() {
        List<HttpRequest> requests = new ArrayList<>();
        for (int i = 0; i < 3000; i++) {
            requests.add(order("customer-" + i));
        }
        rig.cluster.down.addAll(List.of(0, 1, 2));

        assertThat(rig.statusesOf(requests)).containsOnly(503);
        assertThat(rig.cluster.asked.size()).isBetween(2000, 2300);
        assertThat(rig.cluster.budget().heldBytes()).isZero();
    }

    private static HttpRequest order(String customer) {
        return HttpRequest.post("/v1/customers/" + customer + "/orders", Rig.PLACING, LARGE);
    }
}
