package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P20;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import larkspur.verify.evidence.Effect;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Requests;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;
import larkspur.verify.evidence.Step;
import larkspur.verify.evidence.StockSetting;
import larkspur.verify.v1.Call;
import org.jspecify.annotations.Nullable;

/**
 * P20. Each order must hold what it was sold and nothing else, and may say "sold out" only on the warehouse's word. Only
 * overselling needs more than one order's evidence: a sum for each time that a SKU's stock was set.
 */
final class Stock {
    private final Map<String, NavigableMap<Long, StockSetting>> settings = new HashMap<>();
    /** Units sold while a setting was in force, less those that came back to it from reservations made before it. */
    private final Map<StockSetting, Long> sold = new HashMap<>();

    Stock(List<StockSetting> ledger) {
        ledger.forEach(setting ->
                settings.computeIfAbsent(setting.sku(), _ -> new TreeMap<>()).put(setting.seq(), setting));
    }

    void check(OrderEvidence order, Terms terms, Findings findings) {
        Sighting end = order.end();
        if (end != null && end.isFinal()) {
            findings.count(P20, 1);
            checkHeld(order, end, findings);
            checkSoldOut(order, terms, findings);
        }
        for (Effect reservation : order.effects(Step.STOCK)) {
            Requests.units(reservation.made()).forEach((sku, units) -> {
                StockSetting takenFrom = settingAt(sku, reservation.made());
                if (takenFrom != null && end != null && end.is("confirmed") && reservation.undo() == null) {
                    sold.merge(takenFrom, units, Long::sum);
                }
                StockSetting returnedTo = reservation.undo() == null ? null : settingAt(sku, reservation.undo());
                if (returnedTo != null && !returnedTo.equals(takenFrom)) {
                    sold.merge(returnedTo, -units, Long::sum);
                }
            });
        }
    }

    void add(Stock other) {
        other.sold.forEach((setting, units) -> sold.merge(setting, units, Long::sum));
    }

    void conclude(Findings findings) {
        sold.forEach((setting, units) -> {
            if (setting.units() != null && units > setting.units()) {
                findings.flag(
                        P20,
                        "%s was set to %d units (stock ledger seq %d), but %d were then confirmed"
                                .formatted(setting.sku(), setting.units(), setting.seq(), units));
            }
        });
    }

    private static void checkHeld(OrderEvidence order, Sighting end, Findings findings) {
        Map<String, Long> held = new TreeMap<>();
        for (Effect reservation : order.liveAtEnd(Step.STOCK)) {
            Requests.units(reservation.made()).forEach((sku, units) -> held.merge(sku, units, Long::sum));
        }
        Origin origin = order.origin();
        boolean right;
        if (!end.is("confirmed")) {
            right = held.isEmpty();
        } else if (origin == null) {
            right = order.liveAtEnd(Step.STOCK).size() == 1;
        } else {
            right = held.equals(Requests.units(origin.request().getContents()));
        }
        if (!right) {
            findings.flag(
                    P20,
                    order,
                    "it is %s, but the warehouse holds %s for it"
                            .formatted(end.order().getStatus(), held.isEmpty() ? "nothing" : held));
        }
    }

    private static void checkSoldOut(OrderEvidence order, Terms terms, Findings findings) {
        for (State state : order.states()) {
            if (state.order().getReason().equals(Step.STOCK.reason)
                    && order.calls("reserve").stream()
                            .noneMatch(call -> call.getResult().equals(Step.STOCK.refusal)
                                    && !terms.before(state.first().answeredMicros(), call.getExecutedMicros()))) {
                findings.flag(P20, order, Words.of(state.first()) + ", but the warehouse had never lacked its lines");
                return;
            }
        }
    }

    private @Nullable StockSetting settingAt(String sku, Call call) {
        NavigableMap<Long, StockSetting> ofSku = settings.get(sku);
        Map.Entry<Long, StockSetting> inForce = ofSku == null ? null : ofSku.floorEntry(call.getSeq());
        return inForce == null ? null : inForce.getValue();
    }
}
