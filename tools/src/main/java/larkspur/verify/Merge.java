package larkspur.verify;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import larkspur.load.Part;
import larkspur.platform.Buckets;
import larkspur.verify.checks.Census;
import larkspur.verify.checks.Findings;
import larkspur.verify.checks.Promise;
import larkspur.verify.checks.Tally;
import larkspur.verify.checks.Terms;
import org.jspecify.annotations.Nullable;

/** Makes verdicts of the parts' reports. A verification on one machine is a merge of one. */
final class Merge {
    private Merge() {}

    /** @throws IOException unless the reports are of one verification, and have each customer once */
    static Verdict whole(List<PartReport> reports) throws IOException {
        requireEachBucketOnce(reports);
        PartReport first = reports.getFirst();
        Tally tally = new Tally();
        Set<String> histories = new HashSet<>();
        Set<String> notes = new LinkedHashSet<>();
        Set<Long> sharedSales = new HashSet<>(first.sales());
        for (PartReport report : reports) {
            if (!report.options().judgesLike(first.options())) {
                throw new IOException("Parts %s and %s differ in --clock-error, --allow-stuck or --retry-budget"
                        .formatted(first.part(), report.part()));
            }
            tally.add(report.tally());
            histories.addAll(report.histories());
            notes.addAll(report.notes());
            sharedSales.retainAll(report.sales());
            if (!report.sales().equals(first.sales())) {
                notes.add(
                        "Some parts lacked the history of a load that others had, so there its orders count as in no history");
            }
        }
        if (sharedSales.isEmpty()) {
            throw new IOException("The parts have no sale in common, so they are not of one verification");
        }
        Terms.BacklogLimit limit = backlogLimit(reports);
        Findings findings = tally.conclude(first.options().clockError(), limit);
        if (findings.checked(Promise.P17) == 0) {
            throw new IOException("The histories hold no orders to check");
        }
        return verdict(
                new PartReport(
                        PartReport.FORMAT,
                        Part.WHOLE,
                        first.options(),
                        limit,
                        histories,
                        sharedSales,
                        List.copyOf(notes),
                        tally),
                findings);
    }

    /** Leaves out what needs sums over all customers. */
    static Verdict partial(PartReport report) {
        return verdict(report, report.tally().findings());
    }

    private static void requireEachBucketOnce(List<PartReport> reports) throws IOException {
        List<Part> parts = reports.stream()
                .map(PartReport::part)
                .sorted(Comparator.comparingInt(Part::firstBucket))
                .toList();
        int next = 0;
        for (Part part : parts) {
            if (part.firstBucket() < next) {
                throw new IOException("Part " + part + " has customers that another of " + parts + " has too");
            }
            if (part.firstBucket() > next) {
                break;
            }
            next = part.endBucket();
        }
        if (next < Buckets.COUNT) {
            int of = parts.getFirst().of();
            throw new IOException("The parts %s leave out customers, first those of %s"
                    .formatted(parts, new Part(Buckets.shardOf(next, of) + 1, of)));
        }
    }

    /** The highest count of orders gives the highest ceiling on the backlog, which flags nothing falsely. */
    private static Terms.@Nullable BacklogLimit backlogLimit(List<PartReport> reports) {
        return reports.stream().anyMatch(report -> report.backlogLimit() == null)
                ? null
                : reports.stream()
                        .map(report -> Objects.requireNonNull(report.backlogLimit()))
                        .max(Comparator.comparingLong(Terms.BacklogLimit::everAccepted))
                        .orElseThrow();
    }

    private static Verdict verdict(PartReport report, Findings findings) {
        Census census = report.tally().census();
        return new Verdict(
                report.part(),
                report.histories().size(),
                census.recorded(),
                census.resolved(),
                census.byHand(),
                Stream.of(Promise.values())
                        .map(promise -> line(promise, findings, report))
                        .toList(),
                report.notes());
    }

    private static Verdict.Line line(Promise promise, Findings findings, PartReport report) {
        boolean judged = !promise.unit.isEmpty()
                && (promise != Promise.P8
                        || (report.backlogLimit() != null && report.part().of() == 1))
                && (promise != Promise.P11 || report.options().retryBudget() != null || findings.checked(promise) > 0);
        long violations = findings.violations(promise);
        Verdict.Result result =
                violations > 0 ? Verdict.Result.BROKEN : judged ? Verdict.Result.HOLDS : Verdict.Result.NOT_JUDGED;
        return new Verdict.Line(promise, result, findings.checked(promise), violations, findings.examples(promise));
    }
}
