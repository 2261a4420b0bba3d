package larkspur.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.testkit.Simulation;
import larkspur.verify.checks.Terms;
import org.junit.jupiter.api.Test;

class EvidenceTest {
    @Test
    void anAnswerThatARestoreForgotHadToBeTrue() {
        assertThatThrownBy(() -> Shop.run(shop -> {
                    shop.fail("refuse authorize");
                    SeenOrder order = shop.place(1).getFirst().getOrders(0);
                    Backups.Copy copy = shop.world.backups.take();
                    shop.idle(1);
                    Exchange read = shop.ask(Clients.reading(order));
                    List<Exchange> history = shop.world.clients.history();
                    history.set(
                            history.indexOf(read),
                            read.toBuilder()
                                    .setOrders(0, read.getOrders(0).toBuilder().setHold("held"))
                                    .build());
                    shop.world.backups.restore(copy, shop::heal);
                    shop.awaitNodes();
                }))
                .hasMessageContaining("Before a restore, P15");
    }

    @Test
    void excusedFindingsHideNoLaterOne() {
        List<Call> holdsOfLostOrders = IntStream.rangeClosed(1, 9)
                .mapToObj(number -> Call.newBuilder()
                        .setOrder("order-" + number)
                        .setCustomer("customer-" + number)
                        .setOperation("authorize")
                        .setResult("authorized")
                        .setExecuted(true)
                        .build())
                .toList();

        List<String> broken = new Evidence(List.of(), List.of(), holdsOfLostOrders)
                .judge(
                        new Terms(Duration.ZERO, false, null, null, null, null, List.of(), List.of(List.of())),
                        (order, _) -> !order.id().equals("order-9"),
                        new Story(new Simulation(1).loop()));

        assertThat(broken)
                .filteredOn(finding -> finding.startsWith("P2 "))
                .singleElement()
                .asString()
                .contains("order-9");
    }
}
