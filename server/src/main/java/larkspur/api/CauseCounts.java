package larkspur.api;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import larkspur.intake.v1.Causes.Cause;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Previewed;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import tools.jackson.core.JsonGenerator;

/** How many dead letters the cluster has of each cause, the largest first, and what each shard had. */
record CauseCounts(List<Cause> causes, List<Previewed> byShard) {
    /** Answers with the counts, or with 503 unless every shard gives its own. */
    static void answer(
            Call call, Shards shards, DeadLetterFilter filter, BiConsumer<JsonGenerator, CauseCounts> fields) {
        Map<Cause, Long> sums = new LinkedHashMap<>();
        Previewed[] byShard = new Previewed[shards.count()];
        BiConsumer<Integer, Reply> add = (shard, reply) -> {
            List<Cause> parts = reply.getCauses().getCausesList();
            parts.forEach(part -> sums.merge(part.toBuilder().clearCount().build(), part.getCount(), Long::sum));
            byShard[shard] = partOf(reply);
        };
        shards.askAll(Request.newBuilder().setCountDeadLetters(filter), add, heard -> {
            if (heard.complete()) {
                CauseCounts counts = new CauseCounts(largestFirst(sums), List.of(byShard));
                call.ok(json -> {
                    fields.accept(json, counts);
                    Json.objects(json, "causes", counts.causes(), CauseCounts::write);
                });
            } else {
                call.fail(heard.incomplete("their dead letters can't be counted"));
            }
        });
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
