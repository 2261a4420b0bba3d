package larkspur.api;

import static larkspur.api.JsonInput.MAX_SAFE_INTEGER;
import static larkspur.events.JsonBuffer.fragment;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Locale;
import larkspur.api.JsonInput.Shape;
import larkspur.events.JsonBuffer;

/** Reads an order's taxes, shipping, fees and discounts, and writes them again in the one form in which they are stored and shown. */
final class AdjustmentsInput {
    /** One for each line. So many of the largest amounts, and the largest sum of lines, still fit a long. */
    private static final int MAX_ADJUSTMENTS = 1000;

    private static final String DISCOUNT = "discount";
    private static final List<String> KINDS = List.of("tax", "shipping", "fee", DISCOUNT);
    private static final Shape SHAPE = Shape.requiring("kind", "amount").allowing("label");
    private static final byte[] KIND = fragment("{'kind':");
    private static final byte[] AMOUNT = fragment(",'amount':");
    private static final byte[] LABEL = fragment(",'label':");

    private static final class Adjustment {
        String kind = "";
        long amount;
        String label = "";
    }

    private final JsonBuffer json = JsonBuffer.small();
    private int count;
    private long sum;

    AdjustmentsInput(JsonInput in) {
        json.raw('[');
        in.arrayOrEmpty(MAX_ADJUSTMENTS, () -> add(read(in)));
        json.raw(']');
    }

    /** Empty if there are none. */
    ByteString json() {
        return count == 0 ? ByteString.EMPTY : json.toByteString();
    }

    long sum() {
        return sum;
    }

    private static Adjustment read(JsonInput in) {
        Adjustment adjustment = new Adjustment();
        in.object(SHAPE, field -> {
            switch (field) {
                case "kind" -> adjustment.kind = kind(in);
                case "amount" -> adjustment.amount = in.integer(-MAX_SAFE_INTEGER, MAX_SAFE_INTEGER);
                case "label" -> adjustment.label = in.textOrEmpty();
                default -> throw new IllegalStateException(field);
            }
        });
        return adjustment;
    }

    private static String kind(JsonInput in) {
        String kind = in.text().strip().toLowerCase(Locale.ROOT);
        if (!KINDS.contains(kind)) {
            throw in.invalid("must be one of " + String.join(", ", KINDS));
        }
        return kind;
    }

    private void add(Adjustment adjustment) {
        // A discount without its minus sign would be added to what the customer pays.
        boolean discount = adjustment.kind.equals(DISCOUNT);
        if (discount ? adjustment.amount > 0 : adjustment.amount < 0) {
            throw Problem.invalid(
                    "adjustments[" + count + "].amount",
                    discount
                            ? "must be negative or zero for a discount, since it is added to the total"
                            : "must not be negative unless its kind is discount");
        }
        json.beforeEntry(count++).raw(KIND).string(adjustment.kind).raw(AMOUNT).number(adjustment.amount);
        if (!adjustment.label.isEmpty()) {
            json.raw(LABEL).string(adjustment.label);
        }
        json.raw('}');
        sum += adjustment.amount;
    }
}
