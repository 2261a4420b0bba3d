package larkspur.cli;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * A Java properties file of options, without the parts of that format that silently change what was typed. A message gives the
 * line's number and never a value, which may be a key.
 */
final class ConfigFile {
    /** What {@link Properties#store} writes for printable text. Any other backslash is likelier to be part of a path or a key. */
    private static final Pattern ESCAPE = Pattern.compile("\\\\([\\\\:=#! ]|u\\p{XDigit}{4})");

    /** Nothing is cut in two by a break after a separator. */
    private static final Pattern CONTINUED = Pattern.compile("[,+=\\s]\\\\$");

    private static final Pattern QUOTED_ITEM = Pattern.compile("(?<=^|,)\\s*([\"'])(.*?)\\1\\s*(?=,|$)");

    private final Predicate<String> isOption;
    private final Map<String, String> values = new HashMap<>();

    private ConfigFile(Predicate<String> isOption) {
        this.isOption = isOption;
    }

    /**
     * The values by their options' flags.
     *
     * @throws IllegalArgumentException that names the line and the cause
     */
    static Map<String, String> read(Path file, Predicate<String> isOption) throws IOException {
        // A tool that appends to a line of a CRLF file puts its text after the CR.
        List<String> lines = Files.readString(file)
                .replaceFirst("^\uFEFF", "")
                .replace("\r,", ",")
                .lines()
                .toList();
        var config = new ConfigFile(isOption);
        for (int next = 0; next < lines.size(); ) {
            int number = next + 1;
            String entry = lines.get(next++).stripLeading();
            if (entry.startsWith("#") || entry.startsWith("!")) {
                continue;
            }
            while (CONTINUED.matcher(entry).find() && next < lines.size() && !config.setsOption(lines.get(next))) {
                entry = entry.substring(0, entry.length() - 1)
                        + lines.get(next++).stripLeading();
            }
            try {
                config.add(entry);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("line " + number + ": " + e.getMessage(), e);
            }
        }
        return config.values;
    }

    private boolean setsOption(String line) {
        return line.contains("=") && isOption.test(optionNamed(line.split("=", 2)[0].strip()));
    }

    private void add(String entry) throws IOException {
        if (ESCAPE.matcher(entry).replaceAll("").contains("\\")) {
            throw new IllegalArgumentException("a single backslash would be dropped, or join two lines. Write / in a"
                    + " path, or \\\\ for a backslash. A list may go on in the next line after ,\\");
        }
        var parsed = new Properties();
        parsed.load(new StringReader(entry));
        parsed.forEach((name, value) -> add(name.toString(), value.toString().strip()));
    }

    private void add(String name, String value) {
        String option = optionNamed(name);
        if (!isOption.test(option)) {
            // A key that was wrapped onto a line of its own reads as a name.
            throw new IllegalArgumentException(
                    option.matches("[a-z-]+") && !value.matches("=*")
                            ? "no command has an option '" + name + "'"
                            : "it is not like NAME=VALUE, with the name of an option. Keep a value on its name's line");
        }
        String text = QUOTED_ITEM.matcher(value).replaceAll("$2");
        if (text.isEmpty()) {
            throw new IllegalArgumentException("'" + name + "' has no value");
        }
        if (text.matches("(?s).*\\s(#|;|//).*")) {
            throw new IllegalArgumentException("the comment after '" + name + "' needs a line of its own, with a #");
        }
        if (!text.equals(values.computeIfAbsent(option, _ -> text))) {
            throw new IllegalArgumentException("'" + name + "' is given twice, with different values");
        }
    }

    /** A name may be spelled as the flag or as the variable. */
    private static String optionNamed(String name) {
        return "--" + name.toLowerCase(Locale.ROOT).replaceAll("[_.]", "-").replaceFirst("^(--|larkspur-)", "");
    }
}
