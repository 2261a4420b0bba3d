package larkspur.platform;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations as people type them: 60s, 5m, 1h30m, 1.5 hours, 500ms, PT1M, or a bare number of seconds. */
public final class Durations {
    private static final Pattern SECONDS = Pattern.compile("\\d*\\.?\\d+");
    private static final Pattern PART = Pattern.compile("\\G(\\d*\\.?\\d+)\\s*([a-z]+)\\s*");

    private Durations() {}

    /** As in 1h30m. */
    public static String text(Duration duration) {
        return duration.toString().substring("PT".length()).toLowerCase(Locale.ROOT);
    }

    /** Whoever writes 7 or 6M for a long time may mean days or months, and not the seconds or minutes that {@link #parse} gives. */
    public static boolean lacksClearUnit(String typed) {
        return typed.strip().matches("\\d{1,3}(\\.\\d+)?|[\\d.]+\\s*M");
    }

    /** Throws {@link IllegalArgumentException} if it is no duration. */
    public static Duration parse(String typed) {
        String text = typed.strip().toLowerCase(Locale.ROOT);
        try {
            Duration duration = text.startsWith("p")
                    ? Duration.parse(text)
                    : sum(SECONDS.matcher(text).matches() ? text + "s" : text, typed);
            if (duration.toNanos() < 0) {
                throw refusal(typed);
            }
            return duration;
        } catch (DateTimeParseException _) {
            throw refusal(typed);
        } catch (ArithmeticException _) {
            throw new IllegalArgumentException("'" + typed + "' is too long a duration");
        }
    }

    private static Duration sum(String text, String typed) {
        BigDecimal nanos = BigDecimal.ZERO;
        int end = 0;
        for (Matcher part = PART.matcher(text); part.find(); end = part.end()) {
            Duration unit = switch (part.group(2)) {
                case "ms", "millisecond", "milliseconds" -> Duration.ofMillis(1);
                case "s", "sec", "secs", "second", "seconds" -> Duration.ofSeconds(1);
                case "m", "min", "mins", "minute", "minutes" -> Duration.ofMinutes(1);
                case "h", "hr", "hrs", "hour", "hours" -> Duration.ofHours(1);
                case "d", "day", "days" -> Duration.ofDays(1);
                default -> throw refusal(typed);
            };
            nanos = nanos.add(new BigDecimal(part.group(1)).multiply(BigDecimal.valueOf(unit.toNanos())));
        }
        if (end == 0 || end < text.length()) {
            throw refusal(typed);
        }
        return Duration.ofNanos(nanos.toBigInteger().longValueExact());
    }

    private static IllegalArgumentException refusal(String typed) {
        return new IllegalArgumentException("'" + typed + "' is not a duration; write it like 500ms, 60s, 5m or 1h30m");
    }
}
