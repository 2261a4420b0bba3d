package larkspur.api;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import larkspur.events.v1.LineUnits;
import larkspur.intake.changes.LineCounts;

/** Reads the lines that a refund or a shipment is for, and puts them in order. */
final class LineUnitsInput {
    private static final JsonInput.Shape UNITS = JsonInput.Shape.requiring("line", "quantity");

    private LineUnitsInput() {}

    static List<LineUnits> read(JsonInput in) {
        SortedMap<Integer, LineUnits> byLine = new TreeMap<>();
        in.arrayOrEmpty(LineCounts.MOST_LINES, () -> {
            LineUnits.Builder units = LineUnits.newBuilder();
            in.object(UNITS, field -> {
                if (field.equals("quantity")) {
                    units.setQuantity((int) in.integer(1, OrderInput.MAX_QUANTITY));
                } else if (byLine.containsKey(units.setLine((int) in.integer(0, OrderInput.MAX_LINES - 1))
                        .getLine())) {
                    throw in.invalid("is named twice; add its quantities up");
                }
            });
            byLine.put(units.getLine(), units.build());
        });
        return List.copyOf(byLine.values());
    }
}
