package larkspur.simulation;

import java.time.Duration;
import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.verify.evidence.Effect;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Step;

/** The findings of {@code verify} that a fault of the simulation causes whatever the cluster does. */
record Excuses(Plan plan, Backups backups, List<Exchange> replays) {
    /** A node gives a hold up an hour before its end at most, and its clock is stepped an hour ahead. */
    private static final Duration WITHIN_REACH_OF_A_CLOCK_STEP = Duration.ofHours(3);

    boolean covers(OrderEvidence order, String finding) {
        List<Effect> holds = order.effects(Step.PAYMENT);
        if (finding.contains(": book under key") && finding.endsWith("executed without a live authorization")) {
            return bookingCameLate(order);
        }
        if (finding.contains("a further authorization with no replay to explain it")) {
            // A restore takes back the count of replays, but not the holds that they made.
            return holds.stream().skip(1).anyMatch(hold -> backups.isForgotten(hold.fromMicros()));
        }
        if (finding.contains("showed stuck (") && finding.endsWith("executed later, with no replay between")) {
            return holds.stream()
                    .anyMatch(hold ->
                            finding.contains("key " + hold.made().getKey() + " ") && followsForgottenReplay(hold));
        }
        return finding.endsWith("no ledger had a hold near its end by then")
                && plan.faults().contains(Fault.CLOCK_STEP)
                && holds.stream()
                        .anyMatch(hold -> hold.made().getExpiresMicros() - hold.fromMicros()
                                < WITHIN_REACH_OF_A_CLOCK_STEP.toNanos() / 1000);
    }

    private boolean followsForgottenReplay(Effect hold) {
        return replays.stream()
                .anyMatch(replay -> replay.getOrdersList().stream()
                                .allMatch(order ->
                                        order.getId().equals(hold.made().getOrder()))
                        && backups.areForgottenTogether(replay.getAnsweredMicros(), hold.fromMicros())
                        && replay.getSentMicros() < hold.fromMicros());
    }

    /** A slow booking executed after the hold's end, and the order was not confirmed on that hold. */
    private static boolean bookingCameLate(OrderEvidence order) {
        long bookedMicros = order.executed("book").getFirst().getExecutedMicros();
        return order.effects(Step.PAYMENT).stream().anyMatch(hold -> hold.made().getExpiresMicros() < bookedMicros);
    }
}
