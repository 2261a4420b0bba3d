package larkspur.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.transport.HttpRequest;
import org.junit.jupiter.api.Test;

class RefusalsTest {
    private static final int MANY = 1000;

    private final Rig rig = new Rig();

    @Test
    void refusalsComeAtOnceWhileTheyAreFewAndOtherwiseAfterAPause() {
        rig.cluster.overloadedFor = Optional.of(Duration.ZERO);
        List<RecordedExchange> all =
                Stream.generate(this::order).limit(Refusals.FEW_A_SECOND + MANY).toList();

        rig.simulation.runFor(Refusals.PAUSE.minusMillis(100));
        assertThat(all).filteredOn(each -> each.responses().isEmpty()).hasSize(MANY);

        rig.simulation.runFor(Duration.ofMillis(200));
        assertThat(all).allMatch(each -> each.responses().size() == 1);
        Rig.assertProblem(all.getLast().responses().getFirst(), 503, "overloaded");
        assertThat(rig.cluster.budget().heldBytes()).isZero();
        assertThat(order().responses()).hasSize(1);
    }

    private RecordedExchange order() {
        RecordedExchange exchange =
                new RecordedExchange(HttpRequest.post(Rig.ORDERS, Rig.PLACING, new byte[0]), new ArrayList<>());
        rig.api.handle(exchange);
        return exchange;
    }
}
