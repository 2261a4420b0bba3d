package larkspur.simulators;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Reads the parameters of a URL. */
final class Query {
    private Query() {}

    /**
     * Leaves out those that are empty.
     *
     * @param usage what to tell a caller who gives another name
     */
    static Map<String, String> parse(String query, Set<String> names, String usage) {
        Map<String, String> given = new HashMap<>();
        for (String parameter : query.isEmpty() ? new String[0] : query.split("&", -1)) {
            String[] pair = parameter.split("=", 2);
            if (pair.length < 2 || !names.contains(pair[0])) {
                throw new BadInput(usage);
            }
            if (!pair[1].isEmpty()) {
                given.put(pair[0], decode(pair[1]));
            }
        }
        return given;
    }

    static String decode(String text) {
        try {
            return URLDecoder.decode(text, UTF_8);
        } catch (IllegalArgumentException malformed) {
            throw new BadInput("a % in the URL must be followed by two hex digits; write a percent sign as %25");
        }
    }
}
