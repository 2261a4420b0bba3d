package larkspur.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Verb;

/** Bulk replays, or bulk cancellations. No node owns a job: each shard stores its part, and any node joins them. */
final class JobEndpoints {
    private static final HexFormat HEX = HexFormat.of();

    final String path;

    private final Shards shards;
    private final RandomGenerator random;
    private final Verb verb;
    private final String idPrefix;

    JobEndpoints(Shards shards, RandomGenerator random, Verb verb, String path) {
        this.shards = shards;
        this.random = random;
        this.verb = verb;
        this.path = path;
        this.idPrefix = Json.name(verb) + "_";
    }

    Runnable start(Call call) {
        DeadLetterFilter filter = Filters.read(call.json());
        String key = IdempotencyKey.read(call.headers());
        if (call.query().flag("dry_run")) {
            return () -> preview(call, filter);
        }
        UUID bits = key == null
                ? new UUID(random.nextLong(), random.nextLong())
                : UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
        StartJob spec = StartJob.newBuilder()
                .setId(idPrefix
                        + HEX.toHexDigits(bits.getMostSignificantBits())
                        + HEX.toHexDigits((int) bits.getLeastSignificantBits()))
                .setVerb(verb)
                .setFilter(filter)
                .build();
        return key == null ? () -> startEverywhere(call, spec) : () -> startUnlessBarred(call, spec);
    }

    Runnable list(Call call) {
        return () -> shards.askAll(
                Request.newBuilder().setReadJobs(""),
                answers -> call.ok(json -> {
                    List<WholeJob> jobs = WholeJob.allOf(answers).stream()
                            .filter(job -> job.spec().getVerb() == verb)
                            .toList();
                    Json.objects(json, "jobs", jobs, WholeJob::write);
                    Json.numbers(json, "unanswered_shards", answers.unanswered());
                }));
    }

    Runnable read(Call call) {
        Request.Builder read = Request.newBuilder().setReadJobs(id(call));
        return () -> shards.askAll(read, answers -> show(call, answers));
    }

    Runnable stop(Call call) {
        Request.Builder stop = Request.newBuilder().setStopJob(id(call));
        return () -> shards.askAll(stop, answers -> {
            if (answers.complete()) {
                show(call, answers);
            } else {
                call.fail(answers.incomplete("the job may still run there. Stop it again"));
            }
        });
    }

    private void preview(Call call, DeadLetterFilter filter) {
        CauseCounts.answer(call, shards, filter, (json, counts) -> {
            json.writeStringProperty("verb", Json.name(verb));
            Json.object(json, "filter", filter, Filters::write);
            json.writeNumberProperty("matched", counts.total());
        });
    }

    /** Looks first, or the shards that missed a job would start it with another filter, or after it was stopped. */
    private void startUnlessBarred(Call call, StartJob spec) {
        shards.askAll(Request.newBuilder().setReadJobs(spec.getId()), answers -> {
            if (WholeJob.allOf(answers).stream()
                    .anyMatch(job -> job.differsFrom(spec) || job.hasPart(Job.State.STOPPED))) {
                answerStart(call, spec, answers);
            } else {
                startEverywhere(call, spec);
            }
        });
    }

    private void startEverywhere(Call call, StartJob spec) {
        shards.askAll(Request.newBuilder().setStartJob(spec), answers -> answerStart(call, spec, answers));
    }

    private void answerStart(Call call, StartJob spec, Shards.Answers answers) {
        String location = path + "/" + spec.getId();
        List<WholeJob> found = WholeJob.allOf(answers);
        if (found.stream().anyMatch(job -> job.differsFrom(spec))) {
            call.fail(Problem.keyReused("a job"));
        } else if (answers.complete() && !found.isEmpty()) {
            call.respond(Json.response(202, json -> WholeJob.write(json, found.getFirst()))
                    .with("location", location));
        } else {
            call.fail(answers.incomplete(
                            "job " + spec.getId() + " may be running on the others only."
                                    + " The same request with the same Idempotency-Key completes it; with none it starts another")
                    .with("location", location));
        }
    }

    private void show(Call call, Shards.Answers answers) {
        List<WholeJob> found = WholeJob.allOf(answers);
        if (found.isEmpty()) {
            call.fail(answers.complete() ? noSuchJob() : answers.incomplete("it is not known whether the job exists"));
        } else {
            call.ok(json -> WholeJob.write(json, found.getFirst()));
        }
    }

    private String id(Call call) {
        if (!call.id().startsWith(idPrefix)) {
            throw noSuchJob();
        }
        return call.id();
    }

    private Problem noSuchJob() {
        return Problem.notFound("There is no such job under " + path + ".");
    }
}
