package larkspur.simulation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.Sighting;

/**
 * Judges what the other checks must leave out: the answers between a copy and its restore. An order of the copy may go back to an
 * earlier status for a while, but its version may not, and it must end as its customer was told.
 */
record AcrossRestores(Backups backups, List<Call> calls, Story story) {
    /** Takes every answer that was ever given, with the closing audit last. Returns what is broken, in words. */
    List<String> judge(List<Exchange> answers) {
        Map<String, List<Sighting>> byOrder = new LinkedHashMap<>();
        for (Exchange answer : answers) {
            for (SeenOrder order : answer.getOrdersList()) {
                byOrder.computeIfAbsent(order.getId(), _ -> new ArrayList<>()).add(new Sighting(order, answer));
            }
        }
        List<String> broken = new ArrayList<>();
        for (List<Sighting> sightings : byOrder.values()) {
            if (backups.isForgotten(sightings.getLast().answeredMicros())) {
                story.count("orders that a restore lost", 1);
                continue;
            }
            sightings.stream()
                    .filter(sighting -> backups.isForgotten(sighting.answeredMicros()))
                    .flatMap(forgotten -> flawAfter(forgotten, sightings).stream())
                    .findFirst()
                    .ifPresent(broken::add);
        }
        return broken;
    }

    private Optional<String> flawAfter(Sighting forgotten, List<Sighting> all) {
        SeenOrder was = forgotten.order();
        for (Sighting later : all) {
            long version = later.order().getVersion();
            if (version == was.getVersion() && !later.order().equals(was)) {
                return flaw("one version names two states", forgotten, later);
            }
            if (version < was.getVersion() && forgotten.answeredMicros() < later.sentMicros()) {
                return flaw("its version went back", forgotten, later);
            }
        }
        Sighting end = all.getLast();
        if (!forgotten.isFinal() || end.is(was.getStatus())) {
            return Optional.empty();
        }
        if (forgotten.is("cancelled") && !leftAMark(was)) {
            story.count("cancellations that a restore lost before any provider heard of them", 1);
            return Optional.empty();
        }
        return flaw("a final status changed", forgotten, end);
    }

    /** The providers are all that outlasts a restore. */
    private boolean leftAMark(SeenOrder order) {
        return calls.stream()
                .anyMatch(call -> call.getOrder().equals(order.getId())
                        && backups.isForgotten(call.getExecutedMicros())
                        && isMark(call));
    }

    /** A rejection is voided and released too. A cancellation's undo is told by its try, which counts from 1,000,001. */
    private static boolean isMark(Call call) {
        return Set.of("unbooked", "released", "voided", "nothing").contains(call.getResult())
                && (call.getOperation().equals("unbook") || call.getKey().matches(".*-try\\d{7,}"));
    }

    private static Optional<String> flaw(String what, Sighting before, Sighting after) {
        return Optional.of("P6, across a restore: order %s: %s: %s, and then %s"
                .formatted(before.order().getId(), what, describe(before.order()), describe(after.order())));
    }

    private static String describe(SeenOrder order) {
        return "version %d, %s at %s, hold %s, %s"
                .formatted(order.getVersion(), order.getStatus(), order.getStep(), order.getHold(), order.getCharge());
    }
}
