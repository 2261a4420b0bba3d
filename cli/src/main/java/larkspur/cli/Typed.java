package larkspur.cli;

import java.net.URI;
import java.net.URISyntaxException;
import picocli.CommandLine.TypeConversionException;

/** Options' values as people type them, or copy them from what {@code status} prints. */
final class Typed {
    private Typed() {}

    static URI url(String typed) {
        String text = typed.strip();
        try {
            return new URI(text.contains("://") ? text : "http://" + text);
        } catch (URISyntaxException _) {
            throw new TypeConversionException("'" + typed + "' is not a URL such as http://10.0.0.1:8080");
        }
    }

    /** A comma counts only between groups of three digits, since elsewhere it may be a decimal one. */
    static long number(String typed) {
        String text = typed.strip();
        try {
            return Long.parseLong(text.matches("\\d{1,3}(,\\d{3})+") ? text.replace(",", "") : text);
        } catch (NumberFormatException _) {
            throw new TypeConversionException("'" + typed + "' is not a whole number such as 5000 or 5,000");
        }
    }
}
