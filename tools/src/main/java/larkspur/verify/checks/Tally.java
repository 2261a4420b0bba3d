package larkspur.verify.checks;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that is kept of the customers judged so far. It grows with the length of a sale and its stock settings, not with its
 * orders. Tallies of different customers add up, also after a trip through a file, whose format is these classes' fields.
 */
public final class Tally {
    final Findings findings;
    final Census census = new Census();
    final Backlog backlog = new Backlog();
    final Sales sales = new Sales();
    final Unreached unreached = new Unreached();
    final Backups backups = new Backups();

    public Tally() {
        this(_ -> {});
    }

    Tally(Consumer<Finding> listener) {
        findings = new Findings(listener);
    }

    public void add(Tally other) {
        findings.add(other.findings);
        census.add(other.census);
        backlog.add(other.backlog);
        sales.add(other.sales);
        unreached.add(other.unreached);
        backups.add(other.backups);
    }

    /** What each customer's own evidence showed. */
    public Findings findings() {
        return findings;
    }

    /** Those findings, and the ones that need sums. The tally must be of all customers. */
    public Findings conclude(Duration clockError, Terms.@Nullable BacklogLimit limit) {
        Findings all = findings.blank();
        all.add(findings);
        sales.conclude(all);
        backlog.conclude(limit, all);
        unreached.conclude(clockError, all);
        backups.conclude(clockError, all);
        return all;
    }

    public Census census() {
        return census;
    }
}
