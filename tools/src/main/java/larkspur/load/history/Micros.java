package larkspur.load.history;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** The history's clock: wall-clock microseconds since 1970, as in the simulators' ledgers. */
public final class Micros {
    private static final String USUAL_SHAPE = "0000-00-00T00:00:00.000Z";

    private Micros() {}

    public static long now() {
        return of(Instant.now());
    }

    /**
     * Reads an RFC 3339 time. The JDK's parser is slow, and a sale has several times in every answer, so the one spelling that
     * the API uses is read here.
     *
     * @throws DateTimeException if it is not one
     */
    public static long parse(String time) {
        if (!hasUsualShape(time)) {
            return of(Instant.parse(time));
        }
        LocalDateTime utc = LocalDateTime.of(
                number(time, 0, 4),
                number(time, 5, 7),
                number(time, 8, 10),
                number(time, 11, 13),
                number(time, 14, 16),
                number(time, 17, 19));
        return utc.toEpochSecond(ZoneOffset.UTC) * 1_000_000 + number(time, 20, 23) * 1_000L;
    }

    private static boolean hasUsualShape(String time) {
        boolean fits = time.length() == USUAL_SHAPE.length();
        for (int i = 0; fits && i < time.length(); i++) {
            char found = time.charAt(i);
            fits = (found >= '0' && found <= '9' ? '0' : found) == USUAL_SHAPE.charAt(i);
        }
        return fits;
    }

    private static int number(String time, int from, int to) {
        return Integer.parseInt(time, from, to, 10);
    }

    public static long of(Instant time) {
        return time.getEpochSecond() * 1_000_000 + time.getNano() / 1_000;
    }
}
