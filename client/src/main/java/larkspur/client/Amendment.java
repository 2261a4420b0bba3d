package larkspur.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a pass changes in its order. A part that is null stays as it is. docs/amendments.md has the rules.
 *
 * @param quantities one for each of the order's lines, with 0 for a line that is dropped
 * @param adjustments all that the order is to have from now on
 */
public record Amendment(
        @Nullable List<Integer> quantities,
        @Nullable List<Adjustment> adjustments,
        @Nullable Address shipTo) {
    public static Amendment ofQuantities(List<Integer> quantities) {
        return new Amendment(List.copyOf(quantities), null, null);
    }

    public static Amendment ofAddress(Address shipTo) {
        return new Amendment(null, null, shipTo);
    }

    /** With none, the order loses those that it has. */
    public Amendment withAdjustments(Adjustment... all) {
        return new Amendment(quantities, List.of(all), shipTo);
    }

    /** An empty list must be sent too, which the client's usual way of writing a record would leave out. */
    Map<String, Object> fields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.compute("quantities", (_, _) -> quantities);
        fields.compute("adjustments", (_, _) -> adjustments);
        fields.compute("ship_to", (_, _) -> shipTo);
        return fields;
    }
}
