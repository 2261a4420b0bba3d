package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.Verb;
import larkspur.platform.Buckets;
import tools.jackson.core.JsonGenerator;

/** The record of what operators did. */
final class ActionEndpoints {
    /**
     * An action on orders, or a change of settings.
     *
     * @param job equal for all shards' records of one start or stop of a job, or of one recovery
     */
    private record Listed(long sequence, long source, Optional<Long> job, Consumer<JsonGenerator> fields) {}

    private static final Comparator<Listed> NEWEST_FIRST = Comparator.comparingLong(Listed::sequence)
            .thenComparingLong(Listed::source)
            .reversed();

    private final Shards shards;
    private final Cluster cluster;

    ActionEndpoints(Shards shards, Cluster cluster) {
        this.cluster = cluster;
        this.shards = shards;
    }

    Runnable list(Call call) {
        int limit = call.query().limit();
        ActionCursor cursor = ActionCursor.parse(call.query().text("cursor"));
        return () -> {
            List<Listed> kept = new ArrayList<>(changesAfter(cursor));
            shards.askAll(
                    shard -> Request.newBuilder()
                            .setReadActions(limit + 1 + cursor.jobs().size())
                            .setBeforeAction(cursor.boundFor(shard))
                            .build(),
                    (shard, reply) -> {
                        reply.getActions().getActionsList().forEach(action -> kept.add(listed(shard, action)));
                        keepLatest(kept, cursor, limit + 1);
                    },
                    _ -> {},
                    heard -> call.ok(json -> {
                        List<Listed> page =
                                kept.stream().sorted(NEWEST_FIRST).limit(limit).toList();
                        Json.objects(json, "actions", page, (out, listed) -> listed.fields.accept(out));
                        Json.text(
                                json,
                                "next_cursor",
                                kept.size() > limit ? after(cursor, page).text() : "");
                        Json.numbers(json, "unanswered_shards", heard.unanswered());
                    }));
        };
    }

    private List<Listed> changesAfter(ActionCursor cursor) {
        List<SettingsAccess.Change> changes = cluster.settingsAccess().changes();
        return IntStream.range(0, changes.size())
                .mapToObj(index -> new Listed(
                        changes.get(index).atMillis(),
                        (long) Short.MIN_VALUE + index,
                        Optional.empty(),
                        json -> writeChange(json, changes.get(index))))
                .filter(change -> change.sequence < cursor.boundFor(change.source))
                .toList();
    }

    private static Listed listed(int shard, Action action) {
        String verb = Json.name(action.getVerb());
        String name = action.getVerb() == Verb.RECOVER
                ? Integer.toString(action.getTimeline())
                : action.getJob().getId();
        Optional<Long> job =
                !name.isEmpty() ? Optional.of((long) Buckets.hashOf((verb + name).getBytes(UTF_8))) : Optional.empty();
        return new Listed(action.getSequence(), shard, job, json -> write(json, action, verb));
    }

    private static ActionCursor after(ActionCursor cursor, List<Listed> page) {
        return new ActionCursor(
                page.getLast().sequence,
                page.getLast().source,
                Stream.concat(cursor.jobs().stream(), page.stream().flatMap(listed -> listed.job.stream()))
                        .toList());
    }

    private static void writeChange(JsonGenerator json, SettingsAccess.Change change) {
        write(
                json,
                Action.newBuilder().setAt(change.atMillis()).setBy(change.by()).build(),
                change.verb());
        switch (change.verb()) {
            case "set" -> json.writeStringProperty("settings", String.join(",", change.names()));
            case "split" -> json.writeNumberProperty("shards", change.number());
            default -> json.writeNumberProperty("node", change.number());
        }
    }

    /** Every shard records the start and the stop of a job, each at its own time. They are shown once. */
    private static void keepLatest(List<Listed> actions, ActionCursor cursor, int most) {
        Set<Long> shown = new HashSet<>(cursor.jobs());
        List<Listed> latest = actions.stream()
                .sorted(NEWEST_FIRST)
                .filter(action -> action.job.map(shown::add).orElse(true))
                .limit(most)
                .toList();
        actions.clear();
        actions.addAll(latest);
    }

    private static void write(JsonGenerator json, Action action, String verb) {
        Json.time(json, "at", action.getAt());
        json.writeStringProperty("verb", verb);
        Json.text(json, "by", action.getBy());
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
