package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.orders.RulesBench;
import org.junit.jupiter.api.Test;

/** What a shard hands to the metrics of whichever node leads it. Both nodes count in one registry, as a sum over nodes does. */
class OrderCountsTest {
    private final RulesBench bench = new RulesBench(1, 10);
    private final MeterRegistry registry = new SimpleMeterRegistry();
    private final OrderCounters first = node(1);
    private final OrderCounters second = node(2);
    private final List<Request> asked = new ArrayList<>();
    private boolean losesAnswers;

    @Test
    void eachOrderIsHandedOutOnceHoweverLongNobodyAsks() {
        bench.place("first");
        bench.place("first");
        bench.payment.answer("declined");
        bench.place("second");
        first.sample(true);
        assertThat(counts()).containsExactly(2.0, 1.0);
        second.sample(true);
        assertThat(counts()).containsExactly(2.0, 1.0);

        bench.payment.answer("declined");
        second.sample(true);
        assertThat(counts()).containsExactly(2.0, 2.0);
    }

    @Test
    void aNodeThatLosesAnAnswerWithTheLeadStillCountsIt() {
        bench.place("first");
        losesAnswers = true;
        first.sample(true);
        losesAnswers = false;
        bench.place("second");
        second.sample(true);
        first.sample(false);

        assertThat(counts()).containsExactly(2.0, 0.0);
    }

    @Test
    void aRequestThatIsRepeatedOrLateLosesNothing() {
        bench.place("first");
        first.sample(true);
        bench.place("second");
        bench.ask(asked.getFirst().toBuilder());
        second.sample(true);

        assertThat(counts()).containsExactly(2.0, 0.0);
    }

    private OrderCounters node(long process) {
        return new OrderCounters(process, registry, (request, then) -> {
            asked.add(request);
            Reply reply = bench.ask(request.toBuilder());
            then.accept(losesAnswers ? Optional.empty() : Optional.of(reply));
        });
    }

    private List<Double> counts() {
        return Stream.of("accepted", "settled")
                .map(name -> registry.counter("larkspur.orders." + name).count())
                .toList();
    }
}
