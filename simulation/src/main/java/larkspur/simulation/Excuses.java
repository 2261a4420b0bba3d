package larkspur.simulation;

import java.util.List;
import larkspur.load.v1.Exchange;
import larkspur.verify.evidence.Effect;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Step;

/** The findings of {@code verify} that a fault of the simulation causes whatever the cluster does. */
record Excuses(Backups backups, List<Exchange> replays) {
    boolean covers(OrderEvidence order, String finding) {
        List<Effect> holds = order.effects(Step.PAYMENT);
        if (finding.contains("a further authorization with no replay to explain it")) {
            // A restore takes back the count of replays, but not the holds that they made.
            return holds.stream().skip(1).anyMatch(this::followsForgottenReplay);
        }
        if (finding.contains("showed stuck (") && finding.endsWith("executed later, with no replay between")) {
            return holds.stream()
                    .anyMatch(hold ->
                            finding.contains("key " + hold.made().getKey() + " ") && followsForgottenReplay(hold));
        }
        return false;
    }

    private boolean followsForgottenReplay(Effect hold) {
        return replays.stream()
                .anyMatch(replay -> replay.getOrdersList().stream()
                                .allMatch(order ->
                                        order.getId().equals(hold.made().getOrder()))
                        && backups.areForgottenTogether(replay.getAnsweredMicros(), hold.fromMicros())
                        && replay.getSentMicros() < hold.fromMicros());
    }
}
