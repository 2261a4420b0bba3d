package larkspur.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import larkspur.api.Round;
import larkspur.engine.routing.Requests;
import larkspur.intake.v1.AuditStep;
import larkspur.intake.v1.Backlog;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.platform.Loop;

/** Sends steps of an audit of the backlog limit to shards, closed ones included, and gathers their answers. */
record BacklogSurvey(Loop loop, IntSupplier shardCount, Requests<Request, Reply> intake) {
    /** The replies by shard, and the shards that were asked and gave none. A leader of 0.5.0 replies only with its backlog. */
    record Answers(Map<Integer, Reply> replies, List<Integer> silent) {
        long sum(ToLongFunction<Backlog> count) {
            return replies.values().stream()
                    .map(Reply::getBacklog)
                    .mapToLong(count)
                    .sum();
        }
    }

    void askAll(AuditStep step, Consumer<Answers> then) {
        Map<Integer, AuditStep> steps = new TreeMap<>();
        IntStream.range(0, shardCount.getAsInt()).forEach(shard -> steps.put(shard, step));
        ask(steps, then);
    }

    void ask(Map<Integer, AuditStep> steps, Consumer<Answers> then) {
        List<Integer> shards = List.copyOf(steps.keySet());
        List<AuditStep> stepOfEach = List.copyOf(steps.values());
        Map<Integer, Reply> replies = new TreeMap<>();
        Runnable finish = () -> then.accept(new Answers(
                replies,
                shards.stream().filter(shard -> !replies.containsKey(shard)).toList()));
        Round.Question question = (index, ended) -> intake.ask(
                shards.get(index),
                Request.newBuilder()
                        .setReadBacklog(true)
                        .setAudit(stepOfEach.get(index))
                        .build(),
                Duration.ZERO,
                reply -> {
                    replies.put(shards.get(index), reply);
                    ended.run();
                },
                _ -> ended.run());
        if (shards.isEmpty()) {
            finish.run();
        } else {
            Round.run(loop, shards.size(), question, () -> {}, finish);
        }
    }
}
