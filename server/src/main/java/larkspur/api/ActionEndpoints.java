package larkspur.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Request;
import tools.jackson.core.JsonGenerator;

/** The record of what operators did. */
final class ActionEndpoints {
    /** An action on orders, or a change of settings. */
    private record Listed(long sequence, Consumer<JsonGenerator> fields) {}

    private final Shards shards;
    private final Cluster cluster;

    ActionEndpoints(Shards shards, Cluster cluster) {
        this.cluster = cluster;
        this.shards = shards;
    }

    Runnable list(Call call) {
        int limit = call.query().limit();
        List<Action> kept = new ArrayList<>();
        return () -> shards.askAll(
                Request.newBuilder().setReadActions(limit),
                (_, reply) -> {
                    kept.addAll(reply.getActions().getActionsList());
                    List<Action> latest = latest(kept, limit);
                    kept.clear();
                    kept.addAll(latest);
                },
                heard -> call.ok(json -> {
                    Json.objects(
                            json, "actions", withSettings(kept, limit), (out, listed) -> listed.fields.accept(out));
                    Json.numbers(json, "unanswered_shards", heard.unanswered());
                }));
    }

    private List<Listed> withSettings(List<Action> actions, int limit) {
        return Stream.concat(
                        actions.stream()
                                .map(action -> new Listed(
                                        action.getSequence(),
                                        json -> write(json, action, Json.name(action.getVerb())))),
                        cluster.settingsAccess().changes().stream()
                                .map(change -> new Listed(change.atMillis(), json -> writeChange(json, change))))
                .sorted(Comparator.comparingLong(Listed::sequence).reversed())
                .limit(limit)
                .toList();
    }

    private static void writeChange(JsonGenerator json, SettingsAccess.Change change) {
        write(json, Action.newBuilder().setAt(change.atMillis()).build(), "set");
        json.writeStringProperty("settings", String.join(",", change.names()));
    }

    /** Every shard records the start and the stop of a job, each at its own time. They are shown once. */
    private static List<Action> latest(List<Action> all, int limit) {
        Set<Action> shown = new HashSet<>();
        return all.stream()
                .sorted(Comparator.comparingLong(Action::getSequence).reversed())
                .filter(action -> !action.hasJob()
                        || shown.add(action.toBuilder()
                                .clearAt()
                                .clearSequence()
                                .clearDisplacedJob()
                                .build()))
                .limit(limit)
                .toList();
    }

    private static void write(JsonGenerator json, Action action, String verb) {
        Json.time(json, "at", action.getAt());
        json.writeStringProperty("verb", verb);
        Json.text(json, "customer", action.getOrder().getCustomer());
        Json.text(json, "order", action.getOrder().getId());
        Json.text(json, "job", action.getJob().getId());
        if (action.hasJob()) {
            Json.object(json, "filter", action.getJob().getFilter(), Filters::write);
        } else {
            json.writeNullProperty("filter");
        }
    }
}
