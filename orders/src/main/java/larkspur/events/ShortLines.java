package larkspur.events;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import larkspur.events.v1.LineUnits;

/** The lines that the warehouse lacks units for. It spells them as {@code 1:0,3:2}: each line's position, and the units to be had. */
public final class ShortLines {
    private static final int MOST_DIGITS_OF_A_LINE = 4;
    private static final int MOST_DIGITS_OF_UNITS = 9;

    private ShortLines() {}

    /** Leaves out the entries that are not two numbers. Every read of a sold-out order comes here, so it uses no pattern. */
    public static List<LineUnits> read(String spelt) {
        List<LineUnits> lines = new ArrayList<>(1);
        for (int start = 0, end; start < spelt.length(); start = end + 1) {
            int comma = spelt.indexOf(',', start);
            end = comma < 0 ? spelt.length() : comma;
            int colon = spelt.indexOf(':', start, end);
            int line = colon < 0 ? -1 : numberIn(spelt.substring(start, colon), MOST_DIGITS_OF_A_LINE);
            int units = line < 0 ? -1 : numberIn(spelt.substring(colon + 1, end), MOST_DIGITS_OF_UNITS);
            if (units >= 0) {
                lines.add(
                        LineUnits.newBuilder().setLine(line).setQuantity(units).build());
            }
        }
        return lines;
    }

    /** Negative unless the text is digits, perhaps between blanks. */
    private static int numberIn(String text, int mostDigits) {
        String digits = text.trim();
        int number = digits.isEmpty() || digits.length() > mostDigits ? -1 : 0;
        for (int at = 0; at < digits.length() && number >= 0; at++) {
            int digit = digits.charAt(at) - '0';
            number = digit < 0 || digit > 9 ? -1 : 10 * number + digit;
        }
        return number;
    }

    /** Whether the order takes a part of its goods, and the text tells which part. For that every entry must be possible in this basket. */
    public static boolean tellOfAReservation(String spelt, ByteString encoded) {
        PackedBasket basket = PackedBasket.of(encoded);
        return basket.takesWhatIsInStock() && read(checked(spelt, basket)).size() == spelt.split(",", -1).length;
    }

    /** The warehouse's text in order, and without the entries that can't be true of this basket. */
    public static String checked(String spelt, PackedBasket basket) {
        SortedMap<Integer, Integer> available = new TreeMap<>();
        for (LineUnits units : read(spelt)) {
            if (units.getLine() < basket.lines() && units.getQuantity() < basket.quantity(units.getLine())) {
                available.putIfAbsent(units.getLine(), units.getQuantity());
            }
        }
        StringJoiner text = new StringJoiner(",");
        available.forEach((line, units) -> text.add(line + ":" + units));
        return text.toString();
    }
}
