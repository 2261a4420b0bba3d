package larkspur.api;

import java.util.regex.Pattern;

/** The form of a customer's id. */
final class Customers {
    static final Pattern ID = Pattern.compile("[A-Za-z0-9._-]{1,64}");

    private Customers() {}

    static String check(String id) {
        if (!ID.matcher(id).matches()) {
            throw Problem.invalid("customer", "must be 1 to 64 ASCII letters, digits, dots, underscores or hyphens");
        }
        return id;
    }
}
