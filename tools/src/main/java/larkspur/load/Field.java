package larkspur.load;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.JsonNode;

/** A place in a workload file, which may be empty. Each refusal names it. */
record Field(String path, JsonNode json) {
    Field get(String name) {
        return new Field(path.isEmpty() ? name : path + "." + name, json.path(name));
    }

    boolean present() {
        return !json.isMissingNode() && !json.isNull();
    }

    /** Requires an object with no fields but these. */
    Field only(String... names) {
        for (String name : object().propertyNames()) {
            if (!List.of(names).contains(name)) {
                throw get(name).refusal("is not a field; the fields here are " + String.join(", ", names));
            }
        }
        return this;
    }

    JsonNode object() {
        if (!json.isObject()) {
            throw expected("an object");
        }
        return json;
    }

    List<Field> list() {
        if (!json.isArray()) {
            throw expected("a list");
        }
        return IntStream.range(0, json.size())
                .mapToObj(i -> new Field(path + "[" + i + "]", json.get(i)))
                .toList();
    }

    double number(double least, double most) {
        if (json.isString() && json.asString().strip().matches("[1-9]\\d{0,2}\\.\\d{3}")) {
            throw refusal("is %s, where the point may mark decimals or thousands. Write the number without quotes"
                    .formatted(json));
        }
        double value = json.asDouble(Double.NaN);
        if (!present() || !(value >= least && value <= most)) {
            throw expected("a number from " + plain(least) + " to " + plain(most));
        }
        return value;
    }

    int whole(int least, int most) {
        double value = number(least, most);
        if (value != Math.rint(value)) {
            throw expected("a whole number");
        }
        return (int) value;
    }

    boolean flag() {
        if (!json.isBoolean()) {
            throw expected("true or false");
        }
        return json.asBoolean();
    }

    double share() {
        return isPercentage() ? percentage(1) : number(0, 1);
    }

    boolean isPercentage() {
        return json.isString() && json.asString().matches("\\s*\\d*\\.?\\d+\\s*%\\s*");
    }

    /** "50%" is 0.5. */
    double percentage(double most) {
        double value = Double.parseDouble(json.asString().replace("%", "")) / 100;
        if (value > most) {
            throw expected("at most " + plain(most * 100) + "%");
        }
        return value;
    }

    Duration duration() {
        if (!json.isString() && !json.isNumber()) {
            throw expected("a duration like \"90s\"");
        }
        try {
            return new DurationConverter().convert(json.asString());
        } catch (TypeConversionException e) {
            throw refusal("is wrong: " + e.getMessage());
        }
    }

    /** Text that fits in an id; empty if the field is absent. */
    String word(int longest) {
        if (!present()) {
            return "";
        }
        if (!json.isString() || !json.asString().matches("[A-Za-z0-9._-]{1," + longest + "}")) {
            throw expected("1 to " + longest + " letters, digits or ._-");
        }
        return json.asString();
    }

    LoadException expected(String what) {
        String found = json.isContainer() ? (json.isArray() ? "a list" : "an object") : json.toString();
        return refusal(json.isMissingNode() ? "is missing; it must be " + what : "must be " + what + ", not " + found);
    }

    void requireNo(Optional<String> mistake) {
        if (mistake.isPresent()) {
            throw refusal("is wrong: " + mistake.get());
        }
    }

    LoadException refusal(String cause) {
        return new LoadException((path.isEmpty() ? "the file" : path) + " " + cause);
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
