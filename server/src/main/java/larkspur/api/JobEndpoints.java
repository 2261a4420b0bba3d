package larkspur.api;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import larkspur.intake.v1.DeadLetterFilter;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.Previewed;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Verb;

/** Bulk replays, cancellations or dismissals. No node owns a job: each shard stores its part, and any node joins them. */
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
        Filters.JobBody body = Filters.read(call.json());
        DeadLetterFilter filter = body.filter();
        UUID key = IdempotencyKey.readDigest(call.headers());
        Optional<Preview> preview = body.preview()
                .map(text -> Preview.parse(text, verb, filter, shards.map().founded()));
        if (call.query().flag("dry_run")) {
            if (preview.isPresent()) {
                throw Problem.invalid(Preview.FIELD, "is what a dry run gives, so a dry run takes none");
            }
            return () -> preview(call, filter);
        }
        UUID bits = key == null ? new UUID(random.nextLong(), random.nextLong()) : key;
        StartJob spec = StartJob.newBuilder()
                .setId(idPrefix
                        + HEX.toHexDigits(bits.getMostSignificantBits())
                        + HEX.toHexDigits((int) bits.getLeastSignificantBits()))
                .setVerb(verb)
                .setFilter(filter)
                .setPreviewChecksum(
                        preview.map(seen -> seen.token().getChecksum()).orElse(0))
                .build();
        return key == null
                ? () -> startEverywhere(call, spec, preview, 0, 0)
                : () -> startUnlessBarred(call, spec, preview);
    }

    Runnable list(Call call) {
        Request.Builder latest = Request.newBuilder().setReadJobs("");
        return () -> WholeJob.gather(shards, latest, (found, heard) -> {
            // A job may be among one shard's latest hundred, and not among another's that has done its part.
            List<String> partial = ofThisVerb(found).stream()
                    .filter(job -> heard.answered().anyMatch(job::lacks))
                    .map(job -> job.spec().getId())
                    .toList();
            if (partial.isEmpty()) {
                answerList(call, found, heard);
            } else {
                WholeJob.gather(
                        shards,
                        latest.addAllOlderJobs(partial),
                        (whole, heardAgain) -> answerList(call, whole, heardAgain));
            }
        });
    }

    private void answerList(Call call, List<WholeJob> found, Shards.Heard heard) {
        call.ok(json -> {
            Json.objects(json, "jobs", ofThisVerb(found), (out, job) -> job.write(out, heard));
            Json.numbers(json, "unanswered_shards", heard.unanswered());
        });
    }

    private List<WholeJob> ofThisVerb(List<WholeJob> jobs) {
        return jobs.stream().filter(job -> job.spec().getVerb() == verb).toList();
    }

    Runnable read(Call call) {
        Request.Builder read = Request.newBuilder().setReadJobs(id(call));
        return () -> WholeJob.gather(shards, read, (found, heard) -> show(call, found, heard));
    }

    Runnable stop(Call call) {
        Request.Builder stop = Request.newBuilder().setStopJob(id(call)).setBy(call.author());
        return () -> WholeJob.gather(shards, stop, (found, heard) -> {
            if (found.isEmpty() || heard.answered().noneMatch(found.getFirst()::lacks)) {
                answerStop(call, found, heard);
                return;
            }
            // Or a repeat of the request that started the job would run it in the shards that missed it.
            Request.Builder bar = Request.newBuilder()
                    .setStartJob(found.getFirst().spec())
                    .setJobStopped(true)
                    .setBy(call.author());
            WholeJob.gather(shards, bar, (barred, heardAgain) -> answerStop(call, barred, heardAgain));
        });
    }

    private void answerStop(Call call, List<WholeJob> found, Shards.Heard heard) {
        if (heard.complete()) {
            show(call, found, heard);
        } else {
            call.fail(heard.incomplete("the job may still run there. Stop it again"));
        }
    }

    private void preview(Call call, DeadLetterFilter filter) {
        CauseCounts.gather(shards, filter, counts -> {
            if (!counts.heard().complete()) {
                call.fail(counts.incomplete());
                return;
            }
            counts.answer(call, json -> {
                json.writeStringProperty("verb", Json.name(verb));
                Json.object(json, "filter", filter, Filters::write);
                json.writeNumberProperty("matched", counts.total());
                json.writeStringProperty(
                        Preview.FIELD,
                        Preview.of(verb, filter, counts.byShard()).text());
            });
        });
    }

    /**
     * Looks first, or the shards that missed a job would start it with another filter, or after it was stopped. Without a preview each
     * shard also keeps a count, which bounds its part if it misses the start.
     */
    private void startUnlessBarred(Call call, StartJob spec, Optional<Preview> preview) {
        long countId = preview.isEmpty() ? random.nextLong() | 1 : 0;
        Request.Builder look = Request.newBuilder()
                .setReadJobs(spec.getId())
                .setCountForJob(spec.getFilter())
                .setCountId(countId);
        WholeJob.gather(shards, look, (found, heard) -> {
            if (found.stream().anyMatch(job -> job.differsFrom(spec) || job.hasPart(Job.State.STOPPED))) {
                answerStart(call, spec, found, heard);
            } else if (found.isEmpty() && !heard.complete() && preview.isEmpty()) {
                // Only a silent shard could say since when the job has run, and so which letters it may take.
                call.fail(heard.incomplete(
                                "this request has started nothing. Send it again, with the same Idempotency-Key")
                        .with("location", path + "/" + spec.getId()));
            } else {
                startEverywhere(
                        call,
                        spec,
                        preview,
                        found.isEmpty() ? 0 : found.getFirst().startedAt(),
                        found.isEmpty() ? countId : found.getFirst().countId());
            }
        });
    }

    /** @param startedAt when an earlier try started the job in some shards, or 0 */
    private void startEverywhere(Call call, StartJob spec, Optional<Preview> preview, long startedAt, long countId) {
        if (preview.isEmpty() && startedAt == 0) {
            countAndStart(call, spec, countId);
            return;
        }
        WholeJob.gather(
                shards,
                shard -> {
                    Request.Builder start =
                            Request.newBuilder().setStartJob(spec).setBy(call.author());
                    preview.ifPresentOrElse(
                            seen -> start.setPreviewed(seen.part(shard, shards.map())),
                            () -> start.setJobStartedAt(startedAt).setCountId(countId));
                    return start.build();
                },
                (found, heard) -> answerStart(call, spec, found, heard));
    }

    /**
     * A start can reach a shard long after the others have begun, and must take no letter that was parked meanwhile. So the job
     * makes a preview of its own. A shard that misses that gets no part.
     */
    private void countAndStart(Call call, StartJob spec, long countId) {
        Map<Integer, Previewed> counts = new HashMap<>();
        IntFunction<Request> start = shard -> counts.containsKey(shard)
                ? Request.newBuilder()
                        .setStartJob(spec)
                        .setBy(call.author())
                        .setPreviewed(counts.get(shard))
                        .setCountId(countId)
                        .build()
                : Request.newBuilder().setReadJobs(spec.getId()).build();
        shards.askAll(
                Request.newBuilder().setCountDeadLetters(spec.getFilter()),
                (shard, reply) -> counts.put(shard, CauseCounts.partOf(reply)),
                counted -> WholeJob.gather(
                        shards,
                        start,
                        (found, heard) -> answerStart(call, spec, found, counted.complete() ? heard : counted)));
    }

    private void answerStart(Call call, StartJob spec, List<WholeJob> found, Shards.Heard heard) {
        String location = path + "/" + spec.getId();
        if (found.stream().anyMatch(job -> job.differsFrom(spec))) {
            call.fail(Problem.keyReused("a job"));
        } else if (heard.complete() && !found.isEmpty()) {
            call.answerWith(() ->
                    call.respond(Json.response(202, json -> found.getFirst().write(json, heard))
                            .with("location", location)));
        } else {
            call.fail(heard.incomplete(
                            "job " + spec.getId() + " may be running on the others only."
                                    + " The same request with the same Idempotency-Key completes it; with none it starts another")
                    .with("location", location));
        }
    }

    private void show(Call call, List<WholeJob> found, Shards.Heard heard) {
        if (found.isEmpty()) {
            call.fail(heard.complete() ? noSuchJob() : heard.incomplete("it is not known whether the job exists"));
        } else {
            call.ok(json -> found.getFirst().write(json, heard));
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
