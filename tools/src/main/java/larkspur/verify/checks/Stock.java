package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P20;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import larkspur.platform.Buckets;
import larkspur.simulators.v1.Call;
import larkspur.verify.evidence.Effect;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Origin;
import larkspur.verify.evidence.Requests;
import larkspur.verify.evidence.Sighting;
import larkspur.verify.evidence.State;
import larkspur.verify.evidence.Step;
import larkspur.verify.evidence.StockSetting;
import org.jspecify.annotations.Nullable;

/**
 * P20. Each order must hold what it was sold and nothing else, and may say "sold out" only on the warehouse's word. Only
 * overselling needs more than one order's evidence: a sum for each time that a SKU's stock was set.
 */
final class Stock {
    /** The number says which of its SKU's settings it is. */
    private record Setting(int number, @Nullable Long units) {}

    /** By region, SKU and place in that region's ledger. */
    private final List<Map<String, NavigableMap<Long, Setting>>> settings = new ArrayList<>();

    private final Sales sales;

    Stock(List<List<StockSetting>> ledgers, Sales sales) {
        this.sales = sales;
        for (List<StockSetting> ledger : ledgers) {
            settings.add(new HashMap<>());
            for (StockSetting line : ledger) {
                NavigableMap<Long, Setting> ofSku =
                        settings.getLast().computeIfAbsent(line.sku(), _ -> new TreeMap<>());
                ofSku.put(line.seq(), new Setting(ofSku.size() + 1, line.units()));
            }
        }
    }

    void check(OrderEvidence order, Terms terms, Findings findings) {
        Sighting end = order.end();
        if (end != null && end.isFinal()) {
            findings.count(P20, 1);
            checkHeld(order, end, findings);
            checkSoldOut(order, terms, findings);
        }
        for (Effect reservation : order.effects(Step.STOCK)) {
            countSales(order, reservation);
        }
    }

    private void countSales(OrderEvidence order, Effect reservation) {
        Map<String, NavigableMap<Long, Setting>> ofRegion =
                settings.get(Buckets.shardOf(Buckets.of(order.customer()), settings.size()));
        Call made = reservation.made();
        Call undo = reservation.undo();
        Call trimming = order.executed("book").stream()
                .filter(Call::getAmended)
                .findFirst()
                .orElse(null);
        for (Map.Entry<String, Long> reserved : Requests.reserved(made).entrySet()) {
            String sku = reserved.getKey();
            long kept = trimming == null
                    ? reserved.getValue()
                    : Requests.units(trimming).getOrDefault(sku, 0L);
            NavigableMap<Long, Setting> ofSku = ofRegion.get(sku);
            if (ofSku == null) {
                continue;
            }
            Map.Entry<Long, Setting> takenFrom = ofSku.floorEntry(made.getSeq());
            if (trimming != null && !Objects.equals(takenFrom, ofSku.floorEntry(trimming.getSeq()))) {
                count(sku, ofSku.floorEntry(trimming.getSeq()), kept - reserved.getValue());
            }
            if (undo == null && order.end() != null && order.end().is("confirmed")) {
                count(sku, takenFrom, kept);
            } else if (undo != null && !Objects.equals(takenFrom, ofSku.floorEntry(undo.getSeq()))) {
                count(sku, ofSku.floorEntry(undo.getSeq()), -kept);
            }
        }
    }

    private void count(String sku, Map.@Nullable Entry<Long, Setting> inForce, long units) {
        if (inForce != null && inForce.getValue() instanceof Setting(int number, Long stocked) && stocked != null) {
            sales.count(sku, number, stocked, units);
        }
    }

    private static void checkHeld(OrderEvidence order, Sighting end, Findings findings) {
        Map<String, Long> held = new TreeMap<>();
        for (Effect reservation : order.liveAtEnd(Step.STOCK)) {
            Requests.reserved(reservation.made()).forEach((sku, units) -> held.merge(sku, units, Long::sum));
        }
        Origin origin = order.origin();
        boolean right;
        if (!end.is("confirmed")) {
            right = held.isEmpty() || order.mayHaveDismissedUndo(Step.STOCK);
        } else if (order.executed("book").stream().anyMatch(Call::getAmended)) {
            // That booking has freed the rest.
            right = order.liveAtEnd(Step.STOCK).size() == 1
                    && Requests.units(order.executed("book").getFirst()).entrySet().stream()
                            .allMatch(booked -> booked.getValue() <= held.getOrDefault(booked.getKey(), 0L));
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
                    && order.refusals(Step.STOCK).stream()
                            .allMatch(call -> terms.before(state.first().answeredMicros(), call.getExecutedMicros()))) {
                findings.flag(P20, order, Words.of(state.first()) + ", but the warehouse had never lacked its lines");
                return;
            }
        }
    }
}
