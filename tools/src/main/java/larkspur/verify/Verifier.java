package larkspur.verify;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import larkspur.load.Part;
import larkspur.load.Target;
import larkspur.load.history.History;
import larkspur.load.v1.Event;
import larkspur.verify.checks.Budgets;
import larkspur.verify.checks.Tally;
import larkspur.verify.checks.Terms;
import larkspur.verify.gather.Gatherer;
import larkspur.verify.gather.Horizon;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Checks a cluster's recorded histories against the cluster and the ledgers. It only reads.
 *
 * @param patience how long orders, captures and undos may take to come to rest
 * @param clockError what is allowed between two times, beyond the measured offsets of their clocks
 * @param allowStuck whether an order may still be stuck at the end
 * @param retryBudget the cluster's in all the histories, or null to go by what the loads recorded
 * @param acceptedFrom earlier orders are left out, or null for none
 */
public record Verifier(
        Duration patience,
        Duration clockError,
        boolean allowStuck,
        @Nullable Duration retryBudget,
        @Nullable Instant acceptedFrom) {
    /** The wait outlasts the longest back-off, and the clock error covers drift between two measurements. */
    public static final Verifier DEFAULT = new Verifier(Duration.ofMinutes(2), Duration.ofMillis(1), false, null, null);

    /**
     * Audits the cluster and judges all the histories of the target.
     *
     * @param progress is told of each phase as it begins
     * @throws IOException if there can be no verdict, with a message for the user: there is no history, or the cluster or a
     *     simulator can't be reached
     */
    public Verdict verify(Target target, Consumer<String> progress) throws IOException {
        return Merge.whole(List.of(examine(target, Part.WHOLE, progress)));
    }

    /** Does all of the work for one part's customers, and needs only their histories. */
    PartReport examine(Target target, Part part, Consumer<String> progress) throws IOException {
        List<History> histories = History.all(target.historyDir());
        if (histories.isEmpty()) {
            throw new IOException("No history in " + target.historyDir() + ". Record one with `larkspur load`");
        }
        requireCover(histories, part);
        try (Gatherer gatherer = new Gatherer(target, part, histories, new Horizon(acceptedFrom))) {
            Terms terms = terms(gatherer, histories);
            Tally tally = gatherer.judge(terms, patience, progress);
            return new PartReport(
                    PartReport.FORMAT,
                    part,
                    this,
                    terms.backlogLimit(),
                    histories.stream()
                            .map(history -> history.folder().getFileName().toString())
                            .collect(Collectors.toSet()),
                    histories.stream().map(history -> history.run().getSeed()).collect(Collectors.toSet()),
                    notes(histories, gatherer, terms),
                    tally);
        }
    }

    boolean judgesLike(Verifier other) {
        return equals(
                new Verifier(patience, other.clockError, other.allowStuck, other.retryBudget, other.acceptedFrom));
    }

    /** Otherwise the rest of a sale's orders would pass as placed by hand, with no request to compare them to. */
    private static void requireCover(List<History> histories, Part part) throws IOException {
        for (History history : histories) {
            BitSet lacking = new BitSet();
            lacking.set(part.firstBucket(), part.endBucket());
            histories.stream()
                    .filter(other -> other.run().getSeed() == history.run().getSeed())
                    .forEach(other -> lacking.clear(
                            other.part().firstBucket(), other.part().endBucket()));
            if (!lacking.isEmpty()) {
                throw new IOException(
                        "%s holds part %s of its sale, and other parts' histories are not beside it. Give --part %2$s, or copy them here"
                                .formatted(history.folder(), history.part()));
            }
        }
    }

    private Terms terms(Gatherer gatherer, List<History> histories) throws IOException {
        JsonNode cluster = gatherer.cluster();
        JsonNode backlog = cluster.path("backlog");
        boolean limitApplies = backlog.path("limit").isNumber()
                && backlog.path("unanswered_shards").isEmpty()
                && histories.stream().allMatch(Verifier::spreadsEvenly);
        List<Long> replays = histories.stream()
                .flatMap(history -> history.events().stream()
                        .filter(event -> event.getKind() == Event.Kind.REPLAY
                                && event.getHttpStatus() == 202
                                && event.getBody().matches("\\s*\\{\\s*}\\s*"))
                        .map(event -> gatherer.sentMicros(history, event)))
                .toList();
        return new Terms(
                clockError,
                allowStuck,
                retryBudget == null ? gatherer.budgets() : new Budgets.Given(retryBudget),
                gatherer.faults(),
                gatherer.recoveries(),
                limitApplies
                        ? new Terms.BacklogLimit(
                                backlog.path("limit").asLong(),
                                backlog.path("accepted").asLong(0))
                        : null,
                replays,
                gatherer.stock(),
                gatherer.returnedRefunds());
    }

    /** Each shard has its own share of the backlog limit, so 90% of the whole is promised only of a load like flash. */
    private static boolean spreadsEvenly(History history) {
        JsonNode customers =
                JsonMapper.shared().readTree(history.run().getWorkloadJson()).path("customers");
        return customers.path("count").asLong(0) >= 1_000_000
                && customers.path("zipf").asDouble(0) <= 0.5
                && customers.path("hot_share").asDouble(0) <= 0.01;
    }

    private List<String> notes(List<History> histories, Gatherer gatherer, Terms terms) throws IOException {
        Set<String> notes = new LinkedHashSet<>();
        notes.add("P8 to P11 and P21 are judged only in part, and P22 to P27 need other evidence: see docs/testing.md");
        for (History history : histories) {
            if (!history.finished()) {
                notes.add("The load of " + history.folder().getFileName()
                        + " was cut short or still runs, so its last orders may count as in no history");
            }
            if (history.faults().isEmpty()) {
                notes.add(
                        "Not every load has a record of faults, as `chaos` and `demo` keep. Where there is none, `delayed`"
                                + " was not judged, and a reason could be up to 13 s late");
            }
            if (terms.budgets()
                    .during(gatherer.offerMicros(history), gatherer.offerMicros(history) + 1)
                    .isEmpty()) {
                notes.add("The retry budget changed or was not recorded in the load of "
                        + history.folder().getFileName() + ", so P11 was not judged for its orders");
            }
        }
        if (terms.recoveries().any()) {
            notes.add("Shards have been recovered. An order that is newer than the backup could lose its basket, and be"
                    + " lost_in_restore if no provider had heard of it");
        }
        if (terms.recoveries().any() && terms.recoveries().hasArchive()) {
            notes.add(
                    "A whole order may have come back from the archive, so a basket that was lost from the backup's last moments could pass");
        }
        if (acceptedFrom != null) {
            notes.add("Orders from before " + acceptedFrom + " were left out of the lists, as --accepted-from asks");
        }
        notes.addAll(gatherer.clockNotes());
        long untraced = gatherer.untraced();
        if (untraced > 0) {
            notes.add("Ledger lines that name no customer, and so had no effect: " + untraced);
        }
        return List.copyOf(notes);
    }
}
