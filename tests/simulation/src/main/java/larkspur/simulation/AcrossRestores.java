package larkspur.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.verify.checks.Forward;
import larkspur.verify.evidence.Sighting;

/**
 * Judges the answers that {@link Recollection} leaves out. An order ends as its customer was told, keeps its shipments, and its version rises in a
 * recovery, unless it is exactly as it was, whichever history showed it before. Its status, step and counts don't go back, though
 * the counts read null only from cluster version 6.
 */
record AcrossRestores(Forks forks, Story story) {
    /** Returns what is broken, in words. */
    List<String> judge(List<Exchange> history, List<Exchange> audit) {
        Map<String, List<Sighting>> ends = sightings(audit.stream());
        List<String> broken = new ArrayList<>();
        sightings(Stream.concat(history.stream(), audit.stream()))
                .forEach((id, sightings) -> sightings.stream()
                        .filter(sighting -> !forks.isCurrent(sighting.via()))
                        .flatMap(told ->
                                (ends.containsKey(id) ? flawAfter(told, sightings) : flawInLosing(told)).stream())
                        .findFirst()
                        .ifPresent(broken::add));
        return broken;
    }

    private static Map<String, List<Sighting>> sightings(Stream<Exchange> answers) {
        Map<String, List<Sighting>> byOrder = new LinkedHashMap<>();
        answers.forEach(answer -> answer.getOrdersList()
                .forEach(order -> byOrder.computeIfAbsent(order.getId(), _ -> new ArrayList<>())
                        .add(new Sighting(order, answer))));
        return byOrder;
    }

    /** An order that no provider has heard of may go with its history. It can't have ended, since every ending needs a provider. */
    private Optional<String> flawInLosing(Sighting told) {
        return forks.isForgotten(told.via()) && !told.isFinal()
                ? Optional.empty()
                : Optional.of("P2, across a restore: order %s is lost, though it showed %s"
                        .formatted(told.order().getId(), describe(told.order())));
    }

    private Optional<String> flawAfter(Sighting told, List<Sighting> all) {
        SeenOrder was = told.order();
        for (Sighting later : all) {
            if (forks.isStale(later.via())
                    || !forks.closures().closedBetween(was.getCustomer(), told.answeredMicros(), later.answeredMicros())
                    || mayShareATimeline(told, later)) {
                continue;
            }
            if (later.order().getVersion() <= was.getVersion() && !later.order().equals(was)) {
                return flaw("its version did not rise in the recovery", told, later);
            }
            // Endings are judged below, and an old answer came from a copy that this shard never knew of.
            String back = forks.isStale(told.via()) || (told.isFinal() && !later.is(was.getStatus()))
                    ? null
                    : Forward.stepBack(told, later, all);
            if (back != null
                    && !(back.equals(Forward.COUNTS_FELL)
                            && forks.plan().faults().contains(Fault.UPGRADE))) {
                return flaw(back, told, later);
            }
        }
        Sighting end = all.getLast();
        if (Collections.indexOfSubList(end.order().getShipmentsList(), was.getShipmentsList()) != 0) {
            return flaw("a shipment was lost or has moved", told, end);
        }
        return !told.isFinal() || end.is(was.getStatus()) || mayEndOtherwise(told)
                ? Optional.empty()
                : flaw("a final status changed", told, end);
    }

    /** A rollback after that recovery takes its timeline back, and nobody may notice. */
    private boolean mayShareATimeline(Sighting told, Sighting later) {
        return forks.unannounced().stream()
                .anyMatch(fork -> fork.forgets(told.answeredMicros())
                        && fork.startMicros() <= later.answeredMicros()
                        && !forks.closures()
                                .closedBetween(told.order().getCustomer(), fork.startMicros(), later.answeredMicros()));
    }

    /** The first two limits. They never cover a cancellation, which is answered only once a provider has its note. */
    private boolean mayEndOtherwise(Sighting told) {
        boolean may = !told.is("cancelled") && (forks.isStale(told.via()) || forks.isRolledBackUnseen(told.via()));
        story.count("endings that changed within the limits", may ? 1 : 0);
        return may;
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
