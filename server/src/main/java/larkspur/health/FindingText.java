package larkspur.health;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import larkspur.api.v1.FindingOrBuilder;

/**
 * Puts a merged finding's numbers into its summary. {@code {count}} and {@code {of}} give the number alone, {@code {count order}} gives
 * "1 order" or "2 orders", {@code {age}} gives a time such as "40 s", and {@code {operations}} lists those.
 */
final class FindingText {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(count|of|age|operations)( [a-z ]+)?}");

    private FindingText() {}

    static String summaryOf(FindingOrBuilder finding) {
        return PLACEHOLDER.matcher(finding.getSummary()).replaceAll(found -> {
            String noun = found.group(2) == null ? "" : found.group(2);
            return switch (found.group(1)) {
                case "count" -> counted(finding.getCount(), noun);
                case "of" -> counted(finding.getOf(), noun);
                case "operations" -> Matcher.quoteReplacement(String.join(", ", finding.getOperationsList()));
                default -> time(Duration.ofMillis(finding.getAgeMillis()));
            };
        });
    }

    static String time(Duration time) {
        if (time.toSeconds() < 2) {
            return counted(time.toMillis(), "") + " ms";
        }
        if (time.toMinutes() < 2) {
            return time.toSeconds() + " s";
        }
        if (time.toHours() < 2) {
            return time.toMinutes() + " minutes";
        }
        return time.toDays() < 2 ? time.toHours() + " hours" : counted(time.toDays(), " day");
    }

    private static String counted(long number, String noun) {
        return String.format(Locale.ROOT, "%,d%s%s", number, noun, noun.isEmpty() || number == 1 ? "" : "s");
    }
}
