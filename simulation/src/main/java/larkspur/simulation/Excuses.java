package larkspur.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import larkspur.load.v1.Exchange;
import larkspur.verify.evidence.Effect;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Step;

/** A restore takes back the count of replays, but not the holds that they made. Each forgotten replay that took a letter explains one hold. */
record Excuses(Backups backups, List<Exchange> replays, TakenLetters taken) {
    boolean covers(OrderEvidence order, String finding) {
        List<Effect> holds = order.effects(Step.PAYMENT);
        if (finding.contains("a further authorization with no replay to explain it")) {
            List<Effect> further = holds.stream().skip(1).toList();
            List<Effect> explained = explained(further);
            List<Effect> others =
                    further.stream().filter(hold -> !explained.contains(hold)).toList();
            return !explained.isEmpty()
                    && order.sightings().stream()
                            .allMatch(sighting -> sighting.order().getReplays()
                                    >= others.stream()
                                            .filter(hold -> hold.fromMicros() < sighting.sentMicros())
                                            .count());
        }
        if (finding.contains("showed stuck (") && finding.endsWith("executed later, with no replay between")) {
            return explained(holds.stream()
                                    .filter(hold -> finding.contains(
                                            "key " + hold.made().getKey() + " "))
                                    .toList())
                            .size()
                    == 1;
        }
        return false;
    }

    private List<Effect> explained(List<Effect> holds) {
        List<Exchange> unused = new ArrayList<>(replays);
        List<Effect> explained = new ArrayList<>();
        long lastUsedMicros = Long.MIN_VALUE;
        for (Effect hold : holds) {
            long since = lastUsedMicros;
            Optional<Exchange> cause = unused.stream()
                    .filter(replay -> mayHaveMade(replay, hold)
                            && taking(replay, hold, since).isPresent())
                    .min(Comparator.comparingLong(Exchange::getSentMicros));
            if (cause.isPresent()) {
                unused.remove(cause.get());
                lastUsedMicros = taking(cause.get(), hold, since).orElseThrow();
                explained.add(hold);
            }
        }
        return explained;
    }

    /** When the order next lost a dead letter, if that was between the replay and the hold. */
    private Optional<Long> taking(Exchange replay, Effect hold, long sinceMicros) {
        return taken.of(hold.made().getOrder()).stream()
                .filter(micros ->
                        sinceMicros < micros && replay.getSentMicros() <= micros && micros < hold.fromMicros())
                .filter(micros -> backups.areForgottenTogether(micros, hold.fromMicros()))
                .findFirst();
    }

    /** A job names no order. */
    private boolean mayHaveMade(Exchange replay, Effect hold) {
        return replay.getOrdersList().stream()
                        .allMatch(order -> order.getId().equals(hold.made().getOrder()))
                && backups.areForgottenTogether(replay.getAnsweredMicros(), hold.fromMicros())
                && replay.getSentMicros() < hold.fromMicros();
    }
}
