package larkspur.intake.changes;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.events.PackedBasket;
import larkspur.events.v1.LineUnits;
import larkspur.intake.orders.Refusals;
import larkspur.intake.orders.StoredOrder;
import larkspur.intake.v1.Refusal;
import larkspur.intake.v1.Reply;
import larkspur.intake.waits.Amendments;
import larkspur.platform.Feature;
import larkspur.spi.Transaction;

/** Keeps each line's refunded units, and its shipped ones, within those that were ordered. */
public final class LineCounts {
    /** Of one refund or shipment, whose lines must fit into its note's memo. */
    public static final int MOST_LINES = 100;

    private LineCounts() {}

    /** The time for a refund or a shipment. It is 0 while a node of 0.5.0 could lead, which would take it for part of a shipment's name. */
    static long now(Transaction tx) {
        return Feature.LINES.isOnAt(tx.clusterVersion()) ? tx.wallMillis() : 0;
    }

    /** The answer to a change whose lines don't fit beside those that earlier ones have taken. */
    static Optional<Reply.Builder> refusal(StoredOrder order, Stream<List<LineUnits>> earlier, List<LineUnits> asked) {
        if (asked.isEmpty()) {
            return Optional.empty();
        }
        PackedBasket basket = PackedBasket.of(Amendments.basketOf(order));
        Map<Integer, Long> taken = byLine(earlier);
        for (LineUnits units : asked) {
            int line = units.getLine();
            if (line >= basket.lines()) {
                return Optional.of(Refusals.of(Refusal.NO_SUCH_LINE).setRefusedEntry(line));
            }
            long left = basket.quantity(line) - taken.getOrDefault(line, 0L);
            if (units.getQuantity() > left) {
                return Optional.of(Refusals.of(Refusal.TOO_MANY_UNITS)
                        .setRefusedEntry(line)
                        .setUnitsLeft(Math.max(0, left)));
            }
        }
        return Optional.empty();
    }

    /** As many of the wanted units, by line, as one change can name beside those that earlier ones have taken. */
    static List<LineUnits> thatFit(
            StoredOrder order, Stream<List<LineUnits>> earlier, SortedMap<Integer, Long> wanted) {
        PackedBasket basket = PackedBasket.of(Amendments.basketOf(order));
        Map<Integer, Long> taken = byLine(earlier);
        List<LineUnits> fitting = new ArrayList<>();
        wanted.headMap(basket.lines()).forEach((line, quantity) -> {
            long units = Math.min(quantity, basket.quantity(line) - taken.getOrDefault(line, 0L));
            if (units > 0 && fitting.size() < MOST_LINES) {
                fitting.add(LineUnits.newBuilder()
                        .setLine(line)
                        .setQuantity((int) units)
                        .build());
            }
        });
        return fitting;
    }

    static Map<Integer, Long> byLine(Stream<List<LineUnits>> changes) {
        return changes.flatMap(List::stream)
                .collect(Collectors.groupingBy(LineUnits::getLine, Collectors.summingLong(LineUnits::getQuantity)));
    }
}
