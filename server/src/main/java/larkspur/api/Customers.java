package larkspur.api;

/** The form of a customer's id. It is wide enough for what identity providers issue, such as {@code auth0|5f7c} or a URL. */
final class Customers {
    /** OpenID Connect's limit on a subject. */
    private static final int MAX_CHARACTERS = 255;

    private Customers() {}

    /** Browsers and proxies remove a segment of one or two dots from a path, even if it is percent-encoded. */
    static boolean isId(String text) {
        int characters = 0;
        for (int i = 0; i < text.length(); characters++) {
            int character = text.codePointAt(i);
            if ((character < ' ' || character > '~') && !isPrintable(character)) {
                return false;
            }
            i += Character.charCount(character);
        }
        return characters > 0 && characters <= MAX_CHARACTERS && !text.equals(".") && !text.equals("..");
    }

    static String check(String id) {
        if (!isId(id)) {
            throw Problem.invalid(
                    "customer",
                    "must be 1 to " + MAX_CHARACTERS
                            + " printable characters in percent-encoded UTF-8, and not . or ..");
        }
        return id;
    }

    /** U+FFFD stands for any bytes that were not UTF-8, so with it two customers could share an id. */
    private static boolean isPrintable(int character) {
        return switch (Character.getType(character)) {
            case Character.CONTROL,
                    Character.FORMAT,
                    Character.SURROGATE,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR -> false;
            default -> character != 0xfffd;
        };
    }
}
