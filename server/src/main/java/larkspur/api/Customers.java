package larkspur.api;

/** The form of a customer's id. */
final class Customers {
    private static final int MAX_CHARACTERS = 64;

    /** By ASCII code. One look-up a character has no branch to mispredict between letters and digits. */
    private static final boolean[] ALLOWED = new boolean['z' + 1];

    static {
        for (char c = 0; c < ALLOWED.length; c++) {
            ALLOWED[c] = Character.isLetterOrDigit(c) || c == '.' || c == '_' || c == '-';
        }
    }

    private Customers() {}

    static boolean isId(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c >= ALLOWED.length || !ALLOWED[c]) {
                return false;
            }
        }
        return !text.isEmpty() && text.length() <= MAX_CHARACTERS;
    }

    static String check(String id) {
        if (!isId(id)) {
            throw Problem.invalid("customer", "must be 1 to 64 ASCII letters, digits, dots, underscores or hyphens");
        }
        return id;
    }
}
