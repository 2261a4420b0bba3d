package larkspur.verify.checks;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;

/** Names evidence so that a person can find it in a log or a ledger. Never a payment token. */
final class Words {
    private Words() {}

    static String time(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }

    static String of(OrderEvidence order) {
        return "order " + order.id() + " of " + order.customer();
    }

    static String of(Exchange exchange) {
        String kind = exchange.hasPlace()
                        || exchange.getRead().hasCancel()
                        || exchange.getRead().hasRefund()
                        || exchange.getRead().hasShipment()
                        || exchange.hasErase()
                ? "a POST"
                : exchange.hasList() ? "a list" : "a read";
        return "%s sent to %s at %s".formatted(kind, exchange.getNode(), time(exchange.getSentMicros()));
    }

    static String of(SeenOrder order) {
        return "%s (version %d, replays %d, step %s, attempt %d, hold %s, charge %s%s)"
                .formatted(
                        order.getStatus(),
                        order.getVersion(),
                        order.getReplays(),
                        order.getStep(),
                        order.getAttempt(),
                        order.getHold(),
                        order.getCharge(),
                        order.getReason().isEmpty() ? "" : ", reason " + order.getReason());
    }

    static String of(Sighting sighting) {
        return of(sighting.via()) + " showed " + of(sighting.order());
    }

    static String of(Call call) {
        return "%s under key %s at %s (ledger seq %d)"
                .formatted(call.getOperation(), call.getKey(), time(call.getExecutedMicros()), call.getSeq());
    }

    static String of(List<Call> calls) {
        return calls.stream().limit(3).map(Words::of).collect(Collectors.joining(" and "));
    }
}
