package larkspur.cli;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import larkspur.transport.Urls;
import picocli.CommandLine.TypeConversionException;

/** Options' values as people type them, or copy them from what {@code status} prints. */
final class Typed {
    /** What a shell would have expanded or removed, and a Windows drive. */
    private static final Pattern NOT_LITERAL =
            Pattern.compile("^[~\"'\u2018\u201C]|[\"\u201D]$|\\$[{(\\p{Alpha}_]|%\\w+%|^\\p{Alpha}:($|\\\\)|\\p{Cc}");

    private Typed() {}

    /** A folder that is missing gets made, and a node would start on it as on a new disk. So an odd name must exist already. */
    static Path path(String typed) {
        if (typed.isBlank()) {
            throw new TypeConversionException("the path is empty");
        }
        Path path = Path.of(typed);
        for (Path part = path; part != null && part.getFileName() != null; part = part.getParent()) {
            if (NOT_LITERAL.matcher(part.getFileName().toString()).find() && !Files.exists(part)) {
                throw new TypeConversionException(("'%s' does not exist, and ~, variables, quotes and drive letters"
                                + " mean nothing here. Write the path in full, or make it first if that is its name")
                        .formatted(part));
            }
        }
        return path;
    }

    static URI url(String typed) {
        String text = typed.strip();
        try {
            URI url = new URI(text.contains("://") ? text : "http://" + text);
            // A bucket's name is no host's.
            if (String.valueOf(url.getScheme()).matches("(?i)https?")
                    && url.getRawAuthority() != null
                    && !url.getRawAuthority().contains("@")
                    && !Urls.hint(url).isEmpty()) {
                throw new TypeConversionException("'" + typed + "' can't be used" + Urls.hint(url));
            }
            return url;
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
