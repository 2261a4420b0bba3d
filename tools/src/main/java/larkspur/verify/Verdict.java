package larkspur.verify;

import java.util.List;
import java.util.Map;
import larkspur.load.Part;
import larkspur.verify.checks.Promise;

/**
 * What a verification found.
 *
 * @param part unless it is the whole, what needs sums over all customers is not yet judged
 * @param orders how many of the histories' orders ended in each status
 * @param resolved how many of those were found by reading, since no 202 ever named them
 * @param placedByHand likewise for orders that no history explains
 * @param promises one for each promise, in their order
 * @param notes limits of the evidence
 */
public record Verdict(
        Part part,
        int histories,
        Map<String, Long> orders,
        long resolved,
        Map<String, Long> placedByHand,
        List<Line> promises,
        List<String> notes) {

    public enum Result {
        HOLDS,
        BROKEN,
        NOT_JUDGED
    }

    /** One promise, with the first few of its violations in words. */
    public record Line(Promise promise, Result result, long checked, long violations, List<String> examples) {}

    public boolean holds() {
        return promises.stream().noneMatch(line -> line.result == Result.BROKEN);
    }

    /** The report for a person. Its last line is the verdict. */
    public String text() {
        return Report.text(this);
    }

    /** The report for a script, on one line. */
    public String json() {
        return Report.json(this);
    }
}
