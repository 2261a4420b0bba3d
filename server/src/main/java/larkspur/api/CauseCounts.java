package larkspur.api;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import larkspur.intake.v1.Causes.Cause;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Previewed;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import tools.jackson.core.JsonGenerator;

/** How many dead letters the cluster has of each cause, the largest first, and what each shard had, of those that answered. */
record CauseCounts(List<Cause> causes, List<Previewed> byShard, Shards.Heard heard) {
    static void gather(Shards shards, DeadLetterFilter filter, Consumer<CauseCounts> then) {
        Map<Cause, Long> sums = new LinkedHashMap<>();
        Map<Integer, Previewed> byShard = new TreeMap<>();
        BiConsumer<Integer, Reply> add = (shard, reply) -> {
            List<Cause> parts = reply.getCauses().getCausesList();
            parts.forEach(part -> sums.merge(part.toBuilder().clearCount().build(), part.getCount(), Long::sum));
            byShard.put(shard, partOf(reply));
        };
        shards.askAll(
                Request.newBuilder().setCountDeadLetters(filter),
                add,
                heard -> then.accept(new CauseCounts(largestFirst(sums), List.copyOf(byShard.values()), heard)));
    }

    void answer(Call call, Consumer<JsonGenerator> fields) {
        call.ok(fields.andThen(json -> Json.objects(json, "causes", causes, CauseCounts::write)));
    }

    Problem incomplete() {
        return heard.incomplete("their dead letters can't be counted");
    }

    static Previewed partOf(Reply reply) {
        return Previewed.newBuilder()
                .setMatched(total(reply.getCauses().getCausesList()))
                .setLastNumber(reply.getCauses().getLastNumber())
                .build();
    }

    long total() {
        return total(causes);
    }

    private static long total(List<Cause> causes) {
        return causes.stream().mapToLong(Cause::getCount).sum();
    }

    private static List<Cause> largestFirst(Map<Cause, Long> sums) {
        return sums.entrySet().stream()
                .map(sum -> sum.getKey().toBuilder().setCount(sum.getValue()).build())
                .sorted(Comparator.comparingLong(Cause::getCount).reversed())
                .toList();
    }

    private static void write(JsonGenerator json, Cause cause) {
        json.writeStringProperty("service", cause.getService());
        Json.reason(json, cause.getReason());
        json.writeNumberProperty("count", cause.getCount());
    }
}
