package larkspur.adapter;

import static java.util.Objects.requireNonNullElse;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Checks the parts of a request before any is stored. A refusal names the part, and never quotes it. */
final class Input {
    private static final Pattern NAME = Pattern.compile("[ -~]{0,255}");
    private static final Pattern TEXT = Pattern.compile("[^\\x00\\p{Cs}]{1,255}");

    private static final Pattern MEMO = Pattern.compile("[A-Za-z0-9_-]{1,4096}");

    private Input() {}

    static JsonNode object(byte[] body) {
        JsonNode json;
        try {
            json = JsonMapper.shared().readTree(body);
        } catch (JacksonException _) {
            throw new BadRequest("the body is not JSON");
        }
        require(json.isObject(), "the body must be a JSON object");
        return json;
    }

    /** A key, caller, fence, position or id. */
    static String name(String part, @Nullable String value) {
        String name = nameOrEmpty(part, value);
        require(!name.isEmpty(), part + " must not be empty");
        return name;
    }

    static String nameOrEmpty(String part, @Nullable String value) {
        if (value == null || !NAME.matcher(value).matches()) {
            throw new BadRequest(part + " must be a string of up to 255 printable ASCII characters");
        }
        return value;
    }

    static String nameIn(JsonNode body, String field) {
        return name(field, stringOrNull(body.path(field)));
    }

    static @Nullable String optionalNameIn(JsonNode body, String field) {
        return body.hasNonNull(field) ? nameIn(body, field) : null;
    }

    static @Nullable String optionalMemoIn(JsonNode body) {
        if (!body.hasNonNull("memo")) {
            return null;
        }
        String memo = body.path("memo").stringValue("");
        require(MEMO.matcher(memo).matches(), "memo must be 1 to 4096 letters, digits, hyphens or underscores");
        return memo;
    }

    static String customerIn(JsonNode body) {
        String customer = requireNonNullElse(stringOrNull(body.path("customer")), "");
        require(TEXT.matcher(customer).matches(), "customer must be a string of 1 to 255 characters");
        return customer;
    }

    static @Nullable Long optionalAmountIn(JsonNode body) {
        if (!body.hasNonNull("amount")) {
            return null;
        }
        JsonNode amount = body.path("amount");
        require(
                amount.isIntegralNumber() && amount.canConvertToLong() && amount.asLong() >= 0,
                "amount must be a whole number, 0 or more");
        return amount.asLong();
    }

    static @Nullable String stringOrNull(JsonNode value) {
        return value.isString() ? value.asString() : null;
    }

    static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new BadRequest(otherwise);
        }
    }
}
