package larkspur.api;

import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import tools.jackson.core.JsonGenerator;

/** A bulk job, joined from the parts that the shards run. It is never called finished on behalf of a shard that can't say so. */
final class WholeJob {
    private final StartJob spec;
    private final BitSet shards = new BitSet();
    private final Set<Job.State> states = EnumSet.noneOf(Job.State.class);
    private boolean specsDiffer;
    private long startedAt = Long.MAX_VALUE;
    private long sequence = Long.MAX_VALUE;
    private long countId;
    private long matched;
    private long mostMatched = Long.MAX_VALUE;
    private long done;
    private long awaiting;
    private long refused;

    private WholeJob(StartJob spec) {
        this.spec = spec;
    }

    /** Asks every shard, and calls back with each job that any told of, newest first. */
    static void gather(Shards shards, Request.Builder request, BiConsumer<List<WholeJob>, Shards.Heard> then) {
        Request built = request.build();
        gather(shards, _ -> built, then);
    }

    /** The same, with a request for each shard. */
    static void gather(Shards shards, IntFunction<Request> request, BiConsumer<List<WholeJob>, Shards.Heard> then) {
        Map<String, WholeJob> byId = new LinkedHashMap<>();
        shards.askAll(
                request,
                (shard, reply) -> {
                    for (Job part : reply.getJobs().getJobsList()) {
                        byId.computeIfAbsent(part.getSpec().getId(), _ -> new WholeJob(part.getSpec()))
                                .add(shard, part);
                    }
                },
                _ -> {},
                heard -> then.accept(
                        byId.values().stream()
                                .sorted(Comparator.comparingLong((WholeJob job) -> job.sequence)
                                        .reversed())
                                .toList(),
                        heard));
    }

    StartJob spec() {
        return spec;
    }

    long countId() {
        return countId;
    }

    long startedAt() {
        return startedAt;
    }

    boolean lacks(int shard) {
        return !shards.get(shard);
    }

    boolean differsFrom(StartJob other) {
        return specsDiffer || !spec.equals(other);
    }

    boolean hasPart(Job.State state) {
        return states.contains(state);
    }

    void write(JsonGenerator json, Shards.Heard heard) {
        List<Integer> missing = heard.answered().filter(this::lacks).boxed().toList();
        json.writeStringProperty("id", spec.getId()).writeStringProperty("verb", Json.name(spec.getVerb()));
        Json.object(json, "filter", spec.getFilter(), Filters::write);
        json.writeStringProperty("state", Json.name(state(heard, missing)));
        Json.time(json, "started_at", startedAt);
        json.writeNumberProperty("sequence", sequence)
                .writeNumberProperty("matched", Math.min(matched, mostMatched))
                .writeNumberProperty("done", done)
                .writeNumberProperty("awaiting", awaiting)
                .writeNumberProperty("refused", refused);
        Json.numbers(json, "missing_shards", missing);
        Json.numbers(json, "unanswered_shards", heard.unanswered());
    }

    private void add(int shard, Job part) {
        shards.set(shard);
        states.add(part.getState());
        specsDiffer |= !part.getSpec().equals(spec);
        startedAt = Math.min(startedAt, part.getStartedAt());
        // Earlier releases stored only the time.
        sequence = Math.min(sequence, part.getSequence() == 0 ? part.getStartedAt() : part.getSequence());
        if (part.getCountId() != 0) {
            countId = part.getCountId();
        }
        matched += part.getMatched();
        if (part.getMostMatchedInAll() > 0) {
            mostMatched = part.getMostMatchedInAll();
        }
        done += part.getDone();
        awaiting += part.getAwaiting();
        refused += part.getRefused();
    }

    private Job.State state(Shards.Heard heard, List<Integer> missing) {
        if (hasPart(Job.State.RUNNING) || !heard.complete()) {
            return Job.State.RUNNING;
        }
        return hasPart(Job.State.STOPPED) || !missing.isEmpty() ? Job.State.STOPPED : Job.State.FINISHED;
    }
}
