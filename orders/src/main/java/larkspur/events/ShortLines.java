package larkspur.events;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.events.v1.LineUnits;

/** The lines that the warehouse lacks units for. It spells them as {@code 1:0,3:2}: each line's position, and the units to be had. */
public final class ShortLines {
    private static final Pattern ENTRY = Pattern.compile("\\s*([0-9]{1,4})\\s*:\\s*([0-9]{1,9})\\s*");

    private ShortLines() {}

    public static List<LineUnits> read(String spelt) {
        return Stream.of(spelt.split(",", -1))
                .map(ENTRY::matcher)
                .filter(Matcher::matches)
                .map(entry -> LineUnits.newBuilder()
                        .setLine(Integer.parseInt(entry.group(1)))
                        .setQuantity(Integer.parseInt(entry.group(2)))
                        .build())
                .toList();
    }

    /** Whether the order takes a part of its goods, and the text tells which part. For that every entry must be possible in this basket. */
    public static boolean tellOfAReservation(String spelt, ByteString encoded) {
        PackedBasket basket = PackedBasket.of(encoded);
        return basket.takesWhatIsInStock() && read(checked(spelt, basket)).size() == spelt.split(",", -1).length;
    }

    /** The warehouse's text in order, and without the entries that can't be true of this basket. */
    public static String checked(String spelt, PackedBasket basket) {
        Set<Integer> named = new HashSet<>();
        return read(spelt).stream()
                .filter(units -> units.getLine() < basket.lines()
                        && units.getQuantity() < basket.quantity(units.getLine())
                        && named.add(units.getLine()))
                .sorted(Comparator.comparingInt(LineUnits::getLine))
                .map(units -> units.getLine() + ":" + units.getQuantity())
                .collect(Collectors.joining(","));
    }
}
