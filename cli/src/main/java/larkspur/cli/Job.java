package larkspur.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A bulk replay, cancellation or dismissal, as the API reported it. */
record Job(JsonNode json) {
    static final String REPLAYS = "/v1/replays";
    static final String CANCELLATIONS = "/v1/cancellations";
    static final String DISMISSALS = "/v1/dismissals";

    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(1);

    /** Starts a job of this kind, reports on it while it runs, and returns its last report. */
    static Job run(Api api, String kind, JsonNode body, PrintWriter aside) throws InterruptedException {
        var job = new Job(api.post(
                kind, body.toString(), "The job may be running all the same: see `larkspur dead-letters jobs`"));
        aside.printf("The job goes on even if you leave. To stop it: larkspur dead-letters stop %s%n", job.id());
        Duration asking = Duration.ZERO;
        while (job.isRunning()) {
            aside.println(job.describe());
            // Each report asks every shard, so in a large cluster they come less often.
            Thread.sleep(BETWEEN_REPORTS.plus(asking.multipliedBy(4)));
            long startNanos = System.nanoTime();
            job = new Job(api.get(path(job.id())));
            asking = Duration.ofNanos(System.nanoTime() - startNanos);
        }
        return job;
    }

    static String path(String id) {
        return (id.startsWith("cancel") ? CANCELLATIONS : id.startsWith("dismiss") ? DISMISSALS : REPLAYS) + "/"
                + Api.escape(id);
    }

    /** All kinds in one list, in the form that the API has for each. */
    static JsonNode list(Api api) throws InterruptedException {
        List<JsonNode> jobs = new ArrayList<>();
        Set<JsonNode> unanswered = new LinkedHashSet<>();
        for (String kind : List.of(REPLAYS, CANCELLATIONS, DISMISSALS)) {
            JsonNode answer = api.get(kind);
            answer.path("jobs").forEach(jobs::add);
            answer.path("unanswered_shards").forEach(unanswered::add);
        }
        jobs.sort(
                Comparator.comparingLong((JsonNode job) -> job.path("sequence").asLong())
                        .reversed());
        ObjectNode result = Json.MAPPER.createObjectNode();
        result.putArray("jobs").addAll(jobs);
        result.putArray("unanswered_shards").addAll(unanswered);
        return result;
    }

    String id() {
        return json.path("id").asString();
    }

    boolean isRunning() {
        return state().equals("running");
    }

    boolean succeeded() {
        return isFinished() && refused() == 0;
    }

    boolean isFinished() {
        return state().equals("finished");
    }

    String describe() {
        long awaiting = json.path("awaiting").asLong(0);
        return "%s %s: %,d of %,d done"
                        .formatted(
                                id(),
                                json.path("unanswered_shards").isEmpty() ? state() : "may be running",
                                json.path("done").asLong(),
                                json.path("matched").asLong())
                + (awaiting == 0
                        ? ""
                        : ", %,d more taken, which will be done once a provider has a note of them".formatted(awaiting))
                + (refused() == 0 ? "" : ", %,d refused".formatted(refused()))
                + shards("unanswered_shards", "; no answer from shards ")
                + shards("missing_shards", "; it never reached shards ");
    }

    long refused() {
        return json.path("refused").asLong();
    }

    private String state() {
        return json.path("state").asString();
    }

    private String shards(String field, String phrase) {
        return json.path(field).isEmpty()
                ? ""
                : phrase + Table.few(json.path(field).valueStream());
    }
}
