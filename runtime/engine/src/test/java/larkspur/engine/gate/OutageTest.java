package larkspur.engine.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import larkspur.engine.gate.ModelProvider.Fault;
import larkspur.engine.gate.ModelProvider.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageTest {
    /** At 300 orders a second, a probe from each node every two seconds is by itself 0.5% (3 nodes) or 2% (12). */
    @ParameterizedTest
    @CsvSource({"3, 25000, 1", "12, 25000, 1", "3, 3000, 1", "12, 3000, 1", "3, 300, 2", "12, 300, 6"})
    void costsFewCallsAndItsEndIsNoticed(int nodes, int rate, double maxPercent) {
        for (Fault fault : List.of(Fault.REFUSE, Fault.HANG)) {
            Model model = Model.payment(nodes, rate).run(4);
            long before = model.provider.requests;
            model.provider.faults = (_, _) -> fault;
            assertThat(model.run(5).downCount(Op.AUTHORIZE)).isEqualTo(nodes);
            long halfway = model.run(40).provider.requests;
            long after = model.run(45).provider.requests;

            assertThat(100.0 * (after - before) / (90 * rate))
                    .as("percent of orders")
                    .isLessThan(maxPercent);
            assertThat(after - halfway)
                    .as("under a probe a second from each node")
                    .isLessThan(45L * nodes);

            model.provider.faults = ModelProvider.HEALTHY;
            model.provider.capacity = 1000;
            assertThat(model.run(2).downCount(Op.AUTHORIZE))
                    .as("nodes that have not yet seen the provider return")
                    .isLessThanOrEqualTo(nodes / 3);
            assertThat(model.run(2).downCount(Op.AUTHORIZE)).isZero();
            model.run(2).sawDown = false;
            assertThat(model.run(10).sawDown)
                    .as("down again as the last probes time out")
                    .isFalse();
        }
    }

    @Test
    void endsWithNothingWaiting() {
        Model model = Model.payment(3, 300).run(3);
        model.provider.faults = (_, _) -> Fault.HANG;
        model.run(5).ordersPerSecond = 0;
        model.stations().forEach(station -> station.firsts.clear());
        assertThat(model.nodes.getFirst().gate.status().downOperations()).contains("AUTHORIZE");

        model.provider.faults = ModelProvider.HEALTHY;
        assertThat(model.run(3).downCount(Op.AUTHORIZE)).isZero();
    }

    /** In an outage that outlasts the retry budget, some order's budget is always spent. The probes here are all of bad orders. */
    @Test
    void endsByItsHealthCheckWhileProbesAreHastened() {
        Model model = Model.payment(3, 30).run(3);
        model.provider.faults = (_, _) -> Fault.REFUSE;
        assertThat(model.run(20).downCount(Op.AUTHORIZE)).isEqualTo(3);

        model.provider.faults = (_, luck) -> luck < 0.99 ? Fault.REFUSE : Fault.NONE;
        model.runUntil(
                () -> {
                    model.stations(Op.AUTHORIZE).forEach(station -> station.circuit.hastenProbe());
                    return false;
                },
                5);
        assertThat(model.downCount(Op.AUTHORIZE)).isZero();
    }

    @Test
    void aSingleOrderKeepsToItsOwnBackOff() {
        Model model = Model.payment(3, 0);
        model.provider.faults = (_, _) -> Fault.REFUSE;
        Model.Call call = model.nodes.getFirst().order(0);
        assertThat(model.run(15.2).retriesSent).isEqualTo(4);

        model.provider.faults = ModelProvider.HEALTHY;
        model.run(20);
        assertThat(call.answered).isTrue();
    }
}
