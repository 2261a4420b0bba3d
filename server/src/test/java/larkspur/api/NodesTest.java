package larkspur.api;

import static larkspur.api.Rig.assertProblem;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.api.Topology.Action;
import larkspur.api.Topology.State;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class NodesTest {
    private final Rig rig = new Rig();

    @Test
    void tellsMovesFromRepairsAndFromGroupsWithNoRoom() {
        rig.cluster.states.addAll(List.of(State.DRAINING, State.LOST));
        addGroup(List.of(0, 1, 2), List.of(0, 1, 2), List.of(), false);
        addGroup(List.of(0, 1, 2), List.of(0, 1, 3), List.of(2), true);
        addGroup(List.of(0, 1, 2), List.of(0, 1, 4), List.of(), true);
        addGroup(List.of(0, 1, 2), List.of(0, 1), List.of(2), true);
        addGroup(List.of(0, 1, 4), List.of(0, 1, 4), List.of(), false);
        addGroup(List.of(0, 1, 4), List.of(0, 1), List.of(3), true);

        JsonNode answer = json(rig.get("/v1/nodes"));

        assertThat(answer.at("/nodes/2")).isEqualTo(json("""
                {"id": 2, "url": "http://2.test", "zone": "z2", "machine": "m2", "state": "active", "holds": 3, "target": 4}"""));
        assertThat(answer.at("/moves/groups")
                        .valueStream()
                        .map(group -> group.get("shard") + group.get("state").asString()))
                .containsExactly("4degraded", "5waiting", "2repairing", "3repairing", "1moving");
        assertThat(answer.at("/moves/repairing").asInt()).isEqualTo(2);
        assertThat(rig.cluster.asked).isEmpty();
    }

    @Test
    void findsTheGroupsWithTwoCopiesOnAMachineAndPassesOverAMoveWithinOne() {
        List<Topology.Node> nodes = IntStream.range(0, 4)
                .mapToObj(id -> new Topology.Node(id, "", "", "m" + id % 3, State.ACTIVE))
                .toList();
        Topology.Group moving = new Topology.Group("orders", 0, List.of(3, 1, 2), List.of(0, 1, 2, 3), List.of(), true);
        Topology.Group crowded = new Topology.Group("orders", 1, List.of(0, 1, 2), List.of(0, 1, 3), List.of(2), true);

        assertThat(new MapView(new Topology(1, 1, nodes, List.of(moving, crowded), Topology.Splits.NONE))
                        .sharingAMachine())
                .containsExactly(crowded);
    }

    @Test
    void passesEachActionOnAndShowsTheNodeAsItThenIs() {
        List<String> heard = new ArrayList<>();
        rig.cluster.directory = (node, action) -> {
            heard.add(action + " " + node);
            rig.cluster.states.set(node, action == Action.DRAIN ? State.DRAINING : State.ACTIVE);
            return new Topology.Done();
        };

        assertThat(json(post("1/drain")).get("state").asString()).isEqualTo("draining");
        assertThat(post("1/resume").status()).isEqualTo(202);
        assertThat(post("2/gone").status()).isEqualTo(202);
        for (String unknown : List.of("3", "-1", "one", "99999999999")) {
            assertProblem(post(unknown + "/gone"), 404, "not_found");
        }
        assertThat(heard).containsExactly("DRAIN 1", "RESUME 1", "DECLARE_GONE 2");
    }

    @Test
    void tellsARefusalFromSilence() {
        assertProblem(post("1/drain"), 503, "unavailable");
        rig.cluster.directory = (_, _) -> new Topology.Refused("There is no room.");
        assertProblem(post("1/drain"), 409, "unsafe");
        assertThat(post("1/drain").text()).contains("There is no room.");
    }

    private void addGroup(List<Integer> target, List<Integer> voters, List<Integer> learners, boolean moving) {
        rig.cluster.groups.add(
                new Topology.Group("stock", rig.cluster.groups.size(), target, voters, learners, moving));
    }

    private HttpResponse post(String path) {
        return rig.post("/v1/nodes/" + path, Rig.OPERATOR, "");
    }
}
