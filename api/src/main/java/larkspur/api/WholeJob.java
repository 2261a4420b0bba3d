package larkspur.api;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.StartJob;
import tools.jackson.core.JsonGenerator;

/** A bulk job, joined from the parts that the shards run. It is never called finished on behalf of a shard that can't say so. */
record WholeJob(Map<Integer, Job> parts, Shards.Answers answers) {
    /** Every job that any shard told of, newest first. */
    static List<WholeJob> allOf(Shards.Answers answers) {
        Map<String, WholeJob> byId = new LinkedHashMap<>();
        answers.byShard().forEach((shard, reply) -> {
            for (Job part : reply.getJobs().getJobsList()) {
                byId.computeIfAbsent(part.getSpec().getId(), _ -> new WholeJob(new TreeMap<>(), answers))
                        .parts()
                        .put(shard, part);
            }
        });
        return byId.values().stream()
                .sorted(Comparator.comparingLong(WholeJob::startedAt).reversed())
                .toList();
    }

    StartJob spec() {
        return parts.values().iterator().next().getSpec();
    }

    boolean differsFrom(StartJob spec) {
        return parts.values().stream().anyMatch(part -> !part.getSpec().equals(spec));
    }

    boolean hasPart(Job.State state) {
        return parts.values().stream().anyMatch(part -> part.getState() == state);
    }

    static void write(JsonGenerator json, WholeJob job) {
        json.writeStringProperty("id", job.spec().getId())
                .writeStringProperty("verb", Json.name(job.spec().getVerb()));
        Json.object(json, "filter", job.spec().getFilter(), Filters::write);
        json.writeStringProperty("state", Json.name(job.state()));
        Json.time(json, "started_at", job.startedAt());
        json.writeNumberProperty("matched", job.sum(Job::getMatched))
                .writeNumberProperty("done", job.sum(Job::getDone))
                .writeNumberProperty("refused", job.sum(Job::getRefused));
        Json.numbers(json, "missing_shards", job.missingShards());
        Json.numbers(json, "unanswered_shards", job.answers().unanswered());
    }

    private Job.State state() {
        if (hasPart(Job.State.RUNNING) || !answers.complete()) {
            return Job.State.RUNNING;
        }
        return hasPart(Job.State.STOPPED) || !missingShards().isEmpty() ? Job.State.STOPPED : Job.State.FINISHED;
    }

    private List<Integer> missingShards() {
        return answers.byShard().keySet().stream()
                .filter(shard -> !parts.containsKey(shard))
                .toList();
    }

    private long startedAt() {
        return parts.values().stream().mapToLong(Job::getStartedAt).min().orElseThrow();
    }

    private long sum(ToLongFunction<Job> count) {
        return parts.values().stream().mapToLong(count).sum();
    }
}
