package larkspur.simulators;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A JSON object that a person wrote. A mistake in it is a {@link BadInput} that names the field. Null counts as absent. */
final class Fields {
    private final JsonNode object;
    private final String where;

    Fields(JsonNode object, String where, List<?> known) {
        this.object = object;
        this.where = where;
        if (!object.isObject()) {
            throw new BadInput(where + " must be a JSON object with any of " + known);
        }
        for (String name : object.propertyNames()) {
            if (named(name, known).isEmpty()) {
                throw new BadInput(where + " has no field \"" + name + "\"; it takes " + known);
            }
        }
    }

    static <T> Optional<T> named(String word, List<T> choices) {
        for (T choice : choices) {
            if (choice.toString().equals(word)) {
                return Optional.of(choice);
            }
        }
        return Optional.empty();
    }

    /** Whether the field is there, even as null. */
    boolean mentions(String name) {
        return object.has(name);
    }

    /** Whether the field is there, and is neither null nor 0. */
    boolean isOn(String name) {
        return object.hasNonNull(name)
                && !(object.get(name).isNumber() && object.get(name).asDouble(1) == 0);
    }

    Fields object(String name, List<?> known) {
        return new Fields(object.path(name), name, known);
    }

    double number(String name, double least, double most) {
        JsonNode value = object.path(name);
        double number = value.isNumber() ? value.asDouble(Double.NaN) : Double.NaN;
        if (!(number >= least && number <= most)) {
            throw wrong(name, "a number from " + plain(least) + " to " + plain(most));
        }
        return number;
    }

    @Nullable
    Double optionalNumber(String name, double least, double most) {
        return object.hasNonNull(name) ? number(name, least, most) : null;
    }

    @Nullable
    String optionalText(String name) {
        if (object.hasNonNull(name) && !object.get(name).isString()) {
            throw wrong(name, "a string");
        }
        return object.path(name).stringValue(null);
    }

    @Nullable
    Boolean optionalFlag(String name) {
        if (object.hasNonNull(name) && !object.get(name).isBoolean()) {
            throw wrong(name, "true or false");
        }
        return object.hasNonNull(name) ? object.get(name).booleanValue() : null;
    }

    <T> T choice(String name, List<T> choices) {
        return named(object.path(name).stringValue(""), choices).orElseThrow(() -> wrong(name, "one of " + choices));
    }

    <T> @Nullable T optionalChoice(String name, List<T> choices) {
        return object.hasNonNull(name) ? choice(name, choices) : null;
    }

    /** Empty if the field is absent. */
    List<String> choices(String name, List<String> choices) {
        JsonNode list = object.path(name);
        List<String> words =
                list.valueStream().map(word -> word.stringValue("")).toList();
        if ((object.hasNonNull(name) && !list.isArray()) || !choices.containsAll(words)) {
            throw wrong(name, "a list with any of " + choices);
        }
        return words;
    }

    BadInput wrong(String name, String expected) {
        String found = object.has(name) ? "is " + object.get(name) : "is missing";
        return new BadInput(name + " in " + where + " must be " + expected + ", but " + found);
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
