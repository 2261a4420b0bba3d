package larkspur.api;

import static larkspur.api.Rig.OPERATOR;
import static larkspur.api.Rig.assertInvalid;
import static larkspur.api.Rig.assertProblem;
import static larkspur.api.Rig.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import larkspur.events.v1.Reason;
import larkspur.intake.v1.Action;
import larkspur.intake.v1.Actions;
import larkspur.intake.v1.Causes;
import larkspur.intake.v1.Job;
import larkspur.intake.v1.Jobs;
import larkspur.intake.v1.OrderName;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.StartJob;
import larkspur.intake.v1.Verb;
import larkspur.transport.Headers;
import larkspur.transport.HttpResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class JobsTest {
    private static final Headers KEYED = OPERATOR.with("idempotency-key", "incident-7");
    private static final String PAYMENT = "{\"service\": \"payment\"}";

    private final Rig rig = new Rig();
    private final List<List<Job.Builder>> parts = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

    @BeforeEach
    void keepJobs() {
        rig.cluster.reply(this::answer);
    }

    @Test
    void sumsTheShardsAndFinishesOnlyWhenAllSaySo() {
        HttpResponse started = rig.post("/v1/replays", OPERATOR, PAYMENT);
        String location = started.headers().get("location");
        assertThat(started.status()).isEqualTo(202);

        parts.forEach(jobs -> jobs.getFirst().setDone(9).setRefused(1).setState(Job.State.FINISHED));
        assertThat(json(rig.get(location)))
                .isEqualTo(json("""
                {"id": %s, "verb": "replay", "filter": {"service": "payment", "reason": null}, "state": "finished",
                 "started_at": "2027-01-05T09:30:00.000Z", "sequence": 1799141400000, "matched": 30, "done": 27, "awaiting": 0, "refused": 3,
                 "missing_shards": [], "unanswered_shards": []}""".formatted(json(started).get("id"))));

        rig.cluster.down.add(2);
        assertThat(json(rig.get(location)).get("state").asString()).isEqualTo("running");
        assertThat(json(rig.get(location)).get("unanswered_shards")).isEqualTo(json("[2]"));
    }

    @Test
    void aKeyLetsAHalfStartedJobBeCompleted() {
        String location = startWithoutShardOne();
        parts.get(0).getFirst().setState(Job.State.FINISHED);
        parts.get(2).getFirst().setState(Job.State.FINISHED);
        JsonNode half = json(rig.get(location));
        assertThat(half.get("state").asString()).isEqualTo("stopped");
        assertThat(half.get("missing_shards")).isEqualTo(json("[1]"));

        assertProblem(rig.post("/v1/replays", KEYED, "{}"), 422, "key_reused");
        assertThat(parts.get(1)).isEmpty();

        assertThat(rig.post("/v1/replays", KEYED, PAYMENT).headers().get("location"))
                .isEqualTo(location);
        assertThat(parts).allMatch(jobs -> jobs.size() == 1);
    }

    @Test
    void aResendStartsNothingWhileOnlySilentShardsKnowSinceWhenItsJobHasRun() {
        startWithoutShardOne();
        rig.cluster.down.addAll(List.of(0, 2));
        assertProblem(rig.post("/v1/replays", KEYED, PAYMENT), 503, "unavailable");
        assertThat(parts.get(1)).isEmpty();

        rig.cluster.down.remove(Integer.valueOf(0));
        assertProblem(rig.post("/v1/replays", KEYED, PAYMENT), 503, "unavailable");
        assertThat(parts.get(1)).hasSize(1);
    }

    @Test
    void aResendDoesNotReviveAStoppedJob() {
        String location = startWithoutShardOne();
        rig.cluster.down.add(2);
        assertProblem(rig.post(location + "/stop", OPERATOR, ""), 503, "unavailable");
        rig.cluster.down.clear();
        assertThat(json(rig.post(location + "/stop", OPERATOR, "")).get("state").asString())
                .isEqualTo("stopped");

        assertThat(json(rig.post("/v1/replays", KEYED, PAYMENT)).get("state").asString())
                .isEqualTo("stopped");
        assertThat(parts.get(1)).extracting(Job.Builder::getState).containsExactly(Job.State.STOPPED);
    }

    @Test
    void keepsReplaysAndCancellationsApart() {
        String older = json(rig.post("/v1/replays", OPERATOR, "{}")).get("id").asString();
        String newer = json(rig.post("/v1/replays", OPERATOR, "{}")).get("id").asString();
        String cancel = json(rig.post("/v1/cancellations", OPERATOR, "{\"reason\": null}"))
                .get("id")
                .asString();

        assertThat(json(rig.get("/v1/replays")).findValuesAsString("id")).containsExactly(newer, older);
        assertThat(json(rig.get("/v1/cancellations")).findValuesAsString("id")).containsExactly(cancel);
        assertThat(json(rig.get("/v1/cancellations/" + cancel)).get("verb").asString())
                .isEqualTo("cancel");
        assertProblem(rig.post("/v1/replays/" + cancel + "/stop", OPERATOR, ""), 404, "not_found");
        assertProblem(rig.get("/v1/replays/replay_0"), 404, "not_found");
        rig.cluster.down.add(0);
        assertProblem(rig.get("/v1/replays/replay_0"), 503, "unavailable");
    }

    @Test
    void eachShardIsToldWhatThePreviewSawThere() {
        String preview = preview();
        rig.cluster.asked.clear();

        assertThat(rig.post("/v1/cancellations", OPERATOR, withPreview("payment", preview))
                        .status())
                .isEqualTo(202);
        assertThat(rig.cluster.asked)
                .map(asked -> asked.request().getPreviewed())
                .map(part -> part.getMatched() + " up to " + part.getLastNumber())
                .containsExactly("0 up to 0", "1 up to 101", "2 up to 102");
        assertThat(rig.cluster.asked).allMatch(asked -> asked.request().hasPreviewed());
    }

    @Test
    void aStartThatArrivesLateCanTakeOnlyWhatWasParkedBeforeAnyShardBegan() {
        rig.cluster.reply((shard, request) -> request.hasCountDeadLetters() ? causesOf(shard) : answer(shard, request));

        assertThat(rig.post("/v1/cancellations", OPERATOR, PAYMENT).status()).isEqualTo(202);
        assertThat(rig.cluster.asked)
                .map(asked -> asked.request().hasStartJob()
                        ? "up to " + asked.request().getPreviewed().getLastNumber()
                        : "count")
                .containsExactly("count", "count", "count", "up to 100", "up to 101", "up to 102");
    }

    @Test
    void aShardThatMissedTheCountGetsNoPartOfTheJob() {
        rig.cluster.down.add(1);
        rig.cluster.reply((shard, request) -> {
            if (request.hasStartJob()) {
                rig.cluster.down.clear();
            }
            return answer(shard, request);
        });

        assertProblem(rig.post("/v1/cancellations", OPERATOR, PAYMENT), 503, "unavailable");
        assertThat(parts).map(List::size).containsExactly(1, 0, 1);
    }

    @Test
    void aPreviewStartsNoOtherJobThanItsOwn() {
        String preview = preview();
        rig.cluster.asked.clear();

        for (String damaged : List.of("", "?", preview.substring(0, preview.length() - 4))) {
            assertInvalid(
                    rig.post("/v1/cancellations", OPERATOR, withPreview("payment", damaged)), "preview", "dry run");
        }
        assertInvalid(rig.post("/v1/cancellations", OPERATOR, withPreview("stock", preview)), "preview", "filter");
        assertInvalid(rig.post("/v1/replays", OPERATOR, withPreview("payment", preview)), "preview", "action");
        assertThat(rig.cluster.asked).isEmpty();

        rig.post("/v1/cancellations", KEYED, withPreview("payment", preview));
        assertProblem(rig.post("/v1/cancellations", KEYED, PAYMENT), 422, "key_reused");
    }

    @Test
    void aSlipStartsNothing() {
        assertInvalid(rig.post("/v1/cancellations", OPERATOR, ""), "body", "empty");
        assertInvalid(rig.post("/v1/cancellations", OPERATOR, "{\"service\": \"\"}"), "service", "blank");
        assertInvalid(
                rig.post("/v1/cancellations", OPERATOR, "{\"servce\": \"stock\"}"), "servce", "not a known field");
        assertInvalid(rig.post("/v1/cancellations?dryrun=true", OPERATOR, "{}"), "dryrun", "takes dry_run");
        assertInvalid(rig.post("/v1/cancellations?dry_run=yes", OPERATOR, "{}"), "dry_run", "true or false");
        assertThat(rig.cluster.asked).isEmpty();
    }

    @Test
    void showsEachActionOnceNewestFirst() {
        rig.cluster.down.add(2);
        rig.cluster.reply((shard, _) -> Reply.newBuilder()
                .setActions(Actions.newBuilder()
                        .addActions(Action.newBuilder()
                                .setAt(2000 + shard)
                                .setSequence(2000 + shard)
                                .setJob(StartJob.newBuilder().setId("replay_1")))
                        .addActions(Action.newBuilder()
                                .setAt(1000 + shard)
                                .setSequence(1000 + shard)
                                .setVerb(Verb.CANCEL)
                                .setOrder(OrderName.newBuilder()
                                        .setCustomer("c" + shard)
                                        .setId("o1")))));
        ObjectNode page = (ObjectNode) json(rig.get("/v1/actions?limit=2"));
        assertThat(page.remove("next_cursor").isString()).isTrue();
        assertThat((JsonNode) page).isEqualTo(json("""
                {"actions": [
                  {"at": "1970-01-01T00:00:02.001Z", "verb": "replay", "by": null, "customer": null, "order": null, "job": "replay_1",
                   "filter": {"service": null, "reason": null}},
                  {"at": "1970-01-01T00:00:01.001Z", "verb": "cancel", "by": null, "customer": "c1", "order": "o1", "job": null, "filter": null}],
                 "unanswered_shards": [2]}"""));
    }

    private String preview() {
        rig.cluster.reply((shard, _) -> causesOf(shard));
        JsonNode preview = json(rig.post("/v1/cancellations?dry_run=true", OPERATOR, PAYMENT));
        keepJobs();
        return preview.get("preview").asString();
    }

    private static Reply.Builder causesOf(int shard) {
        return Reply.newBuilder()
                .setCauses(Causes.newBuilder()
                        .setLastNumber(100 + shard)
                        .addCauses(Causes.Cause.newBuilder()
                                .setService("payment")
                                .setReason(Reason.PAYMENT_UNAVAILABLE)
                                .setCount(shard)));
    }

    private static String withPreview(String service, String preview) {
        return "{\"service\": \"%s\", \"preview\": \"%s\"}".formatted(service, preview);
    }

    private String startWithoutShardOne() {
        // It goes down once it has said that it has no such job.
        rig.cluster.reply((shard, request) -> {
            if (shard == 1) {
                rig.cluster.down.add(1);
            }
            return answer(shard, request);
        });
        HttpResponse response = rig.post("/v1/replays", KEYED, PAYMENT);
        keepJobs();
        assertProblem(response, 503, "unavailable");
        rig.cluster.down.clear();
        return response.headers().get("location");
    }

    private Reply.Builder answer(int shard, Request request) {
        List<Job.Builder> jobs = parts.get(shard);
        String id = request.getStartJob().getId() + request.getStopJob() + request.getReadJobs();
        if (request.hasStartJob()
                && jobs.stream().noneMatch(job -> job.getSpec().getId().equals(id))) {
            jobs.add(Job.newBuilder()
                    .setSpec(request.getStartJob())
                    .setMatched(10)
                    .setStartedAt(FakeCluster.NOW_MILLIS + 1000L * jobs.size() + shard));
        }
        Jobs.Builder found = Jobs.newBuilder();
        jobs.stream()
                .filter(job -> id.isEmpty() || job.getSpec().getId().equals(id))
                .forEach(job -> found.addJobs(
                        request.hasStopJob() || request.getJobStopped() ? job.setState(Job.State.STOPPED) : job));
        return found.getJobsCount() == 0 && !id.isEmpty()
                ? Reply.newBuilder().setRefusal(Refusal.NOT_FOUND)
                : Reply.newBuilder().setJobs(found);
    }
}
