package larkspur.events;

import static larkspur.events.JsonBuffer.fragment;

import java.util.List;
import larkspur.events.v1.LineUnits;

/** Writes units of an order's lines, for the API and the feed alike. Each field comes with its comma, and is left out if it would be empty. */
public final class LinesJson {
    private static final byte[] LINES = fragment(",'lines':[");
    private static final byte[] SHORT = fragment(",'short':[");
    private static final byte[] LINE = fragment("{'line':");
    private static final byte[] QUANTITY = fragment(",'quantity':");
    private static final byte[] AVAILABLE = fragment(",'available':");

    private LinesJson() {}

    public static JsonBuffer linesField(JsonBuffer json, List<LineUnits> lines) {
        return field(json, LINES, QUANTITY, lines);
    }

    /** Takes them as {@link ShortLines} spells them. */
    public static JsonBuffer shortField(JsonBuffer json, String spelt) {
        return spelt.isEmpty() ? json : field(json, SHORT, AVAILABLE, ShortLines.read(spelt));
    }

    private static JsonBuffer field(JsonBuffer json, byte[] name, byte[] count, List<LineUnits> lines) {
        for (int i = 0; i < lines.size(); i++) {
            (i == 0 ? json.raw(name) : json.raw(','))
                    .raw(LINE)
                    .number(lines.get(i).getLine());
            json.raw(count).number(lines.get(i).getQuantity()).raw('}');
        }
        return lines.isEmpty() ? json : json.raw(']');
    }
}
