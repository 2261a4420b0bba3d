package larkspur.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Rows in aligned columns. */
final class Table {
    private static final int FEW = 6;

    private final List<List<String>> rows = new ArrayList<>();

    Table(String... headings) {
        rows.add(List.of(headings));
    }

    /** A row for each object, and a column for each of these fields. */
    static Table of(JsonNode objects, String... fields) {
        var table = new Table(Arrays.stream(fields)
                .map(field -> field.toUpperCase(Locale.ROOT))
                .toArray(String[]::new));
        objects.forEach(
                object -> table.add(Arrays.stream(fields).map(object::path).toArray()));
        return table;
    }

    /** A line for each of these fields of one object. */
    static void printFields(JsonNode object, PrintWriter out, String... fields) {
        Arrays.stream(fields).forEach(field -> out.printf("%-12s %s%n", field, text(object.path(field))));
    }

    void add(Object... cells) {
        rows.add(Arrays.stream(cells).map(Table::text).toList());
    }

    void print(PrintWriter out) {
        String format = IntStream.range(0, rows.getFirst().size())
                .map(column ->
                        rows.stream().mapToInt(row -> row.get(column).length()).reduce(1, Math::max))
                .mapToObj(width -> "%-" + width + "s")
                .collect(Collectors.joining("  "));
        rows.forEach(row -> out.println(format.formatted(row.toArray()).stripTrailing()));
    }

    /** The first few of perhaps thousands, as a phrase. */
    static String few(Stream<?> values) {
        List<String> all = values.map(Table::text).distinct().toList();
        return all.size() <= FEW
                ? String.join(", ", all)
                : "%s and %,d more".formatted(String.join(", ", all.subList(0, FEW)), all.size() - FEW);
    }

    /** A value as plain text. It may be a user's, so it is not allowed to steer the terminal. */
    static String text(Object value) {
        String text = switch (value) {
            case JsonNode json when json.isNull() || json.isMissingNode() -> "-";
            case JsonNode json when json.isValueNode() -> json.asString();
            case Object other -> other.toString();
        };
        return text.replaceAll("\\p{Cc}+", " ");
    }
}
