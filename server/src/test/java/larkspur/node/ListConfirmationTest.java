package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import larkspur.directory.v1.NodeRecord;
import larkspur.testkit.SimulatedProcess;
import larkspur.testkit.Simulation;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 are founders, and 3 to 7 have joined. */
class ListConfirmationTest {
    private final Simulation simulation = new Simulation(1);
    private final Set<Integer> needed = new HashSet<>();
    private final List<NodeRecord> seats = new ArrayList<>(IntStream.range(0, 8)
            .mapToObj(node -> NodeRecord.newBuilder().setNode(node).build())
            .toList());

    @Test
    void nodesThatRememberTheirListCallNothingUntilAFounderRuns() {
        List<ListConfirmation> joined = List.of(start(3, false), start(4, false), start(5, false));
        assertThat(joined).noneMatch(this::calls);
        start(1, true);
        assertThat(joined).allMatch(this::calls);
    }

    @Test
    void aNodeThatHasHeardAFounderStandsInForOne() {
        start(7, true);
        assertThat(calls(start(3, false))).isTrue();
    }

    @Test
    void foundersThatHaveLeftOrComeBackAsJoinersAreNotWaitedFor() {
        seats.set(0, seats.get(0).toBuilder().setState(NodeRecord.State.GONE).build());
        seats.set(
                1, seats.get(1).toBuilder().setState(NodeRecord.State.DRAINING).build());
        ListConfirmation joined = start(3, false);
        assertThat(calls(joined)).isFalse();
        assertThat(List.of(start(2, false), joined)).allMatch(this::calls);
    }

    @Test
    void aLostFounderIsWaitedForOnlyWhileItHoldsAReplica() {
        for (int founder = 0; founder < 3; founder++) {
            seats.set(
                    founder,
                    seats.get(founder).toBuilder()
                            .setState(NodeRecord.State.LOST)
                            .build());
        }
        needed.add(2);
        ListConfirmation joined = start(3, false);
        assertThat(calls(joined)).isFalse();

        needed.clear();
        assertThat(calls(joined)).isTrue();
    }

    private ListConfirmation start(int node, boolean firstHand) {
        SimulatedProcess process = simulation.start(node);
        ListConfirmation list = new ListConfirmation(process.loop(), process.network(), node, 3, firstHand);
        list.start(() -> seats, needed::contains);
        return list;
    }

    private boolean calls(ListConfirmation list) {
        simulation.runFor(Duration.ofSeconds(5));
        List<HttpClient.Result> results = new ArrayList<>();
        list.guard((_, _, then) -> then.accept(HttpResponse.of(200, "text/plain", new byte[0])))
                .send(HttpRequest.get("/", Headers.NONE), Duration.ofSeconds(1), results::add);
        simulation.runFor(Duration.ofSeconds(1));
        return results.getFirst() instanceof HttpResponse;
    }
}
