package larkspur.verify;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import larkspur.load.Target;
import larkspur.load.history.History;
import larkspur.load.v1.Event;
import larkspur.verify.checks.Census;
import larkspur.verify.checks.Findings;
import larkspur.verify.checks.Judge;
import larkspur.verify.checks.Promise;
import larkspur.verify.checks.Terms;
import larkspur.verify.gather.Gatherer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Checks a cluster's recorded histories against the cluster and the ledgers. It only reads.
 *
 * @param patience how long orders, captures and undos may take to come to rest
 * @param clockError how far the clocks of loads, nodes, simulators and this machine may be apart
 * @param allowStuck whether an order may still be stuck at the end
 * @param retryBudget the cluster's, or null to leave P11 unjudged
 */
public record Verifier(
        Duration patience,
        Duration clockError,
        boolean allowStuck,
        @Nullable Duration retryBudget) {
    /** The wait outlasts the longest back-off, and the clock error suits one machine. */
    public static final Verifier DEFAULT = new Verifier(Duration.ofMinutes(2), Duration.ofMillis(1), false, null);

    /**
     * Audits the cluster and judges all the histories of the target.
     *
     * @param progress is told of each phase as it begins
     * @throws IOException if there can be no verdict, with a message for the user: there is no history, or the cluster or a
     *     simulator can't be reached
     */
    public Verdict verify(Target target, Consumer<String> progress) throws IOException, InterruptedException {
        List<History> histories = History.all(target.historyDir());
        if (histories.isEmpty()) {
            throw new IOException("No history in " + target.historyDir() + ". Record one with `larkspur load`");
        }
        try (Gatherer gatherer = new Gatherer(target, histories)) {
            Terms terms = terms(gatherer, histories);
            Judge judge = gatherer.judge(terms, patience, progress);
            Findings findings = judge.conclude();
            if (findings.checked(Promise.P17) == 0) {
                throw new IOException("The histories in " + target.historyDir() + " hold no orders to check");
            }
            Census census = judge.census();
            return new Verdict(
                    histories.size(),
                    census.recorded(),
                    census.resolved(),
                    census.byHand(),
                    Stream.of(Promise.values())
                            .map(promise -> line(promise, findings, terms))
                            .toList(),
                    notes(histories, gatherer.untraced()));
        }
    }

    private Terms terms(Gatherer gatherer, List<History> histories) throws IOException, InterruptedException {
        JsonNode backlog = gatherer.cluster().path("backlog");
        boolean limitApplies = backlog.path("limit").isNumber()
                && backlog.path("unanswered_shards").isEmpty()
                && histories.stream().allMatch(Verifier::spreadsEvenly);
        List<Long> replays = histories.stream()
                .flatMap(history -> history.events().stream())
                .filter(event -> event.getKind() == Event.Kind.REPLAY
                        && event.getHttpStatus() == 202
                        && event.getBody().matches("\\s*\\{\\s*}\\s*"))
                .map(Event::getSentMicros)
                .toList();
        return new Terms(
                clockError,
                allowStuck,
                retryBudget,
                limitApplies
                        ? new Terms.BacklogLimit(
                                backlog.path("limit").asLong(),
                                backlog.path("accepted").asLong(0))
                        : null,
                replays,
                gatherer.stock());
    }

    /** Each shard has its own share of the backlog limit, so 90% of the whole is promised only of a load like flash. */
    private static boolean spreadsEvenly(History history) {
        JsonNode customers =
                JsonMapper.shared().readTree(history.run().getWorkloadJson()).path("customers");
        return customers.path("count").asLong(0) >= 1_000_000
                && customers.path("zipf").asDouble(0) <= 0.5
                && customers.path("hot_share").asDouble(0) <= 0.01;
    }

    private static Verdict.Line line(Promise promise, Findings findings, Terms terms) {
        boolean judged = !promise.unit.isEmpty()
                && (promise != Promise.P8 || terms.backlogLimit() != null)
                && (promise != Promise.P11 || terms.retryBudget() != null);
        long violations = findings.violations(promise);
        Verdict.Result result =
                violations > 0 ? Verdict.Result.BROKEN : judged ? Verdict.Result.HOLDS : Verdict.Result.NOT_JUDGED;
        return new Verdict.Line(promise, result, findings.checked(promise), violations, findings.examples(promise));
    }

    private static List<String> notes(List<History> histories, long untraced) {
        List<String> notes = new ArrayList<>();
        notes.add("P8 to P11 and P21 are judged only in part, and P22 to P27 need other evidence: see docs/verify.md");
        for (History history : histories) {
            if (!history.finished()) {
                notes.add("The load of " + history.folder().getFileName()
                        + " was cut short or still runs, so its last orders may count as in no history");
            }
        }
        if (untraced > 0) {
            notes.add("Orders that only calls with no customer and no effect name, and so were not read: " + untraced);
        }
        return notes;
    }
}
