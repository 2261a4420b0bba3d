package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P2;

import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;

/**
 * P2 across a restore. Nothing records when a backup was made, but it is of one moment: if it had an order, it had every earlier one
 * of that shard. So for each timeline of each shard, only the newest order that it had and the oldest that it lacked are kept.
 */
final class Backups {
    private record Mark(long micros, String order) {}

    private final Map<String, Mark> newestHad = new TreeMap<>();
    private final Map<String, Mark> oldestLacked = new TreeMap<>();

    void had(String era, OrderEvidence order) {
        Origin origin = order.origin();
        if (origin != null) {
            had(era, new Mark(origin.intent().firstSentMicros(), Words.of(order)));
        }
    }

    void lacked(String era, OrderEvidence order) {
        lacked(era, new Mark(order.existedMicros(), Words.of(order)));
    }

    void add(Backups other) {
        other.newestHad.forEach(this::had);
        other.oldestLacked.forEach(this::lacked);
    }

    void conclude(Duration clockError, Findings findings) {
        oldestLacked.forEach((era, lacked) -> {
            Mark had = newestHad.get(era);
            if (had != null && Terms.before(lacked.micros, had.micros, clockError)) {
                findings.flag(
                        P2,
                        "%s: a restore of %s lost it or its basket, though the backup had the later %s"
                                .formatted(lacked.order, era, had.order));
            }
        });
    }

    private void had(String era, Mark mark) {
        newestHad.merge(era, mark, BinaryOperator.maxBy(Comparator.comparingLong(Mark::micros)));
    }

    private void lacked(String era, Mark mark) {
        oldestLacked.merge(era, mark, BinaryOperator.minBy(Comparator.comparingLong(Mark::micros)));
    }
}
