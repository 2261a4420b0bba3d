package larkspur.api;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.directory.Founding;
import larkspur.directory.Location;
import tools.jackson.core.JsonGenerator;

/** The map as operators see it: what each node holds, and which groups are not as they should be. It asks nobody. */
public final class MapView {
    private static final int MOST_GROUPS_SHOWN = 100;

    /** The worst first. */
    private enum Condition {
        /** It lacks a copy, and no node has room for another. */
        DEGRADED,
        /** It lacks the copy of a silent node, and has a stand-in until that node is back or lost. */
        WAITING,
        /** It lacks a copy, which is being rebuilt. */
        REPAIRING,
        MOVING,
        SETTLED
    }

    private final Topology map;
    private final int[] holds;
    private final int[] target;

    public MapView(Topology map) {
        this.map = map;
        holds = new int[map.nodes().size()];
        target = new int[map.nodes().size()];
        for (Topology.Group group : map.groups()) {
            Stream.concat(group.voters().stream(), group.learners().stream()).forEach(node -> holds[node]++);
            group.target().forEach(node -> target[node]++);
        }
    }

    List<Topology.Node> nodes() {
        return map.nodes();
    }

    /** By its number, as a caller wrote it. */
    Optional<Topology.Node> node(String number) {
        return Optional.of(number)
                .filter(text -> text.matches("\\d{1,9}"))
                .map(Integer::parseInt)
                .filter(id -> id < map.nodes().size())
                .map(map.nodes()::get);
    }

    static void writeIdentity(JsonGenerator json, Topology.Node node) {
        json.writeNumberProperty("id", node.id()).writeStringProperty("url", node.url());
        Json.text(json, "zone", node.zone());
        Json.text(json, "machine", node.machine());
        json.writeStringProperty("state", Json.name(node.state()));
    }

    void writeNode(JsonGenerator json, Topology.Node node) {
        writeIdentity(json, node);
        json.writeNumberProperty("holds", holds[node.id()]).writeNumberProperty("target", target[node.id()]);
    }

    /** The groups that lack a copy and are getting one. Each would close if one more of its voters stopped. */
    Stream<Topology.Group> repairs() {
        return map.groups().stream().filter(group -> condition(group) == Condition.REPAIRING);
    }

    /** Whether or not they are getting one. */
    public Stream<Topology.Group> shortOfACopy() {
        return map.groups().stream().filter(group -> condition(group).compareTo(Condition.REPAIRING) <= 0);
    }

    /** Those whose loss of one machine would be the loss of two copies. A fourth voter is the new replica of a move. */
    public Stream<Topology.Group> sharingAMachine() {
        return map.groups().stream()
                .filter(group -> !Location.areOnSeparateMachines(group.voters().stream()
                        .filter(node -> group.voters().size() <= Founding.COPIES
                                || group.target().contains(node))
                        .map(map.nodes()::get)
                        .map(node -> new Location(node.zone(), node.machine()))
                        .toList()));
    }

    void writeMoves(JsonGenerator json) {
        List<Topology.Group> unsettled = map.groups().stream()
                .filter(group -> condition(group) != Condition.SETTLED)
                .sorted(Comparator.comparing(this::condition)
                        .thenComparing(group -> Set.copyOf(group.voters()).equals(Set.copyOf(group.target()))))
                .toList();
        json.writeObjectPropertyStart("moves").writeNumberProperty("version", map.version());
        for (Condition kind : List.of(Condition.MOVING, Condition.REPAIRING, Condition.WAITING, Condition.DEGRADED)) {
            json.writeNumberProperty(
                    Json.name(kind),
                    unsettled.stream().filter(group -> condition(group) == kind).count());
        }
        Json.objects(json, "groups", unsettled.stream().limit(MOST_GROUPS_SHOWN).toList(), this::writeGroup);
        json.writeEndObject();
    }

    private void writeGroup(JsonGenerator json, Topology.Group group) {
        json.writeStringProperty("service", group.service())
                .writeNumberProperty("shard", group.shard())
                .writeStringProperty("state", Json.name(condition(group)));
        Json.numbers(json, "voters", group.voters());
        Json.numbers(json, "learners", group.learners());
        Json.numbers(json, "target", group.target());
    }

    private Condition condition(Topology.Group group) {
        // With no node to take its place, a node that is gone leaves the target short.
        boolean shortened = group.target().size() == 2
                && map.nodes().stream().anyMatch(node -> node.state() == Topology.State.GONE);
        if (!shortened && copiesAmong(group.voters()) >= group.target().size()) {
            return group.moving() ? Condition.MOVING : Condition.SETTLED;
        }
        if (!group.learners().isEmpty() && Collections.disjoint(group.learners(), group.target())) {
            return Condition.WAITING;
        }
        return copiesAmong(group.target()) > copiesAmong(group.voters()) ? Condition.REPAIRING : Condition.DEGRADED;
    }

    private long copiesAmong(List<Integer> nodes) {
        return nodes.stream()
                .map(node -> map.nodes().get(node).state())
                .filter(state -> state != Topology.State.LOST && state != Topology.State.GONE)
                .count();
    }
}
