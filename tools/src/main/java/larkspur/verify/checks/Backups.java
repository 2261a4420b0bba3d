package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P2;

import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;

/**
 * P2 across a restore. Nothing records when a backup was made, but it is of one moment: if it had an order, it had every earlier one
 * of that shard. So for each timeline of each shard, only the newest order that it had and the oldest that it lacked are kept.
 * Nor can a restore lose an order that was placed after its recovery, which the first call of the new timeline dates.
 */
final class Backups {
    private record Mark(long micros, String order) {}

    private static final BinaryOperator<Mark> NEWER = BinaryOperator.maxBy(Comparator.comparingLong(Mark::micros));
    private static final BinaryOperator<Mark> OLDER = BinaryOperator.minBy(Comparator.comparingLong(Mark::micros));

    private final Map<String, Mark> newestHad = new TreeMap<>();
    private final Map<String, Mark> oldestLacked = new TreeMap<>();
    private final Map<Integer, Mark> newestLost = new TreeMap<>();
    private final Map<Integer, Mark> firstCall = new TreeMap<>();

    /** The call is of the shard's present timeline. */
    void recovered(int shard, OrderEvidence order, Call call) {
        firstCall.merge(shard, new Mark(call.getReceivedMicros() + order.ledgerErrorMicros(), Words.of(order)), OLDER);
    }

    void lost(int shard, OrderEvidence order) {
        sent(order).ifPresent(mark -> newestLost.merge(shard, mark, NEWER));
    }

    void had(int shard, long timeline, OrderEvidence order) {
        sent(order).ifPresent(mark -> newestHad.merge(era(shard, timeline), mark, NEWER));
    }

    void lacked(int shard, long timeline, OrderEvidence order) {
        oldestLacked.merge(era(shard, timeline), new Mark(order.existedMicros(), Words.of(order)), OLDER);
    }

    void add(Backups other) {
        other.newestHad.forEach((era, mark) -> newestHad.merge(era, mark, NEWER));
        other.oldestLacked.forEach((era, mark) -> oldestLacked.merge(era, mark, OLDER));
        other.newestLost.forEach((shard, mark) -> newestLost.merge(shard, mark, NEWER));
        other.firstCall.forEach((shard, mark) -> firstCall.merge(shard, mark, OLDER));
    }

    void conclude(Duration clockError, Findings findings) {
        newestLost.forEach((shard, lost) -> {
            Mark call = firstCall.get(shard);
            if (call != null && Terms.before(call.micros, lost.micros, clockError)) {
                findings.flag(P2, lost.order + ": it is lost, though it was placed after its shard's last recovery");
            }
        });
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

    private static Optional<Mark> sent(OrderEvidence order) {
        return Optional.ofNullable(order.origin())
                .map(origin -> new Mark(origin.intent().firstSentMicros(), Words.of(order)));
    }

    private static String era(int shard, long timeline) {
        return "timeline " + timeline + " of shard " + shard;
    }
}
