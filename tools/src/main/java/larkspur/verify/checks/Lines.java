package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P20;
import static larkspur.verify.checks.Promise.P29;
import static larkspur.verify.checks.Promise.P30;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.load.v1.Contents;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.load.v1.Units;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;
import larkspur.verify.evidence.Step;

/** What an order says of single lines: no more units are refunded or shipped than were ordered, and short lines are the warehouse's. */
record Lines(OrderEvidence order, Findings findings) {
    void check() {
        Origin origin = order.origin();
        for (State state : order.states()) {
            SeenOrder seen = state.order();
            checkShort(state.first());
            if (origin != null && seen.getRefundsCount() + seen.getShipmentsCount() > 0) {
                Contents ordered = seen.hasAmended() && !seen.getBasketLost()
                        ? seen.getAmended()
                        : origin.request().getContents();
                checkUnits(
                        P29,
                        state.first(),
                        ordered,
                        seen.getRefundsList().stream()
                                .filter(refund -> !refund.getStatus().equals("failed"))
                                .flatMap(refund -> refund.getLinesList().stream()));
                checkUnits(
                        P30,
                        state.first(),
                        ordered,
                        seen.getShipmentsList().stream().flatMap(parcel -> parcel.getLinesList().stream()));
            }
        }
        order.changes().stream().filter(Exchange::hasRefund).forEach(this::checkKept);
    }

    private void checkUnits(Promise promise, Sighting sighting, Contents ordered, Stream<Units> named) {
        Map<Integer, Integer> sums =
                named.collect(Collectors.groupingBy(Units::getLine, Collectors.summingInt(Units::getQuantity)));
        sums.forEach((line, units) -> {
            if (line >= ordered.getLinesCount()
                    || units > ordered.getLines(line).getQuantity()) {
                findings.flag(
                        promise,
                        order,
                        "%s, with %d units of line %d, which is more than were ordered"
                                .formatted(Words.of(sighting), units, line));
            }
        });
    }

    private void checkKept(Exchange accepted) {
        List<Units> asked = accepted.getRead().getRefund().getLinesList();
        boolean changed = Stream.concat(
                        Stream.of(accepted.getRefund()),
                        Stream.ofNullable(order.end()).flatMap(end -> end.order().getRefundsList().stream()))
                .anyMatch(refund -> refund.getId().equals(accepted.getRefund().getId())
                        && !refund.getLinesList().equals(asked));
        if (changed) {
            findings.flag(P29, order, Words.of(accepted) + " made a refund that shows other lines than it named");
        }
    }

    private void checkShort(Sighting sighting) {
        if (sighting.order().getShortLinesCount() == 0) {
            return;
        }
        String shown = sighting.order().getShortLinesList().stream()
                .map(units -> units.getLine() + ":" + units.getQuantity())
                .collect(Collectors.joining(","));
        if (Stream.concat(order.refusals(Step.STOCK).stream(), order.partialReservations().stream())
                .noneMatch(call -> call.getShortLines().equals(shown))) {
            findings.flag(
                    P20,
                    order,
                    Words.of(sighting) + " with the short lines " + shown + ", which the warehouse never named");
        }
    }
}
