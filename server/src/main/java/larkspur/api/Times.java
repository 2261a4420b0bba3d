package larkspur.api;

import com.ethlo.time.ITU;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.OptionalLong;
import larkspur.events.JsonBuffer;
import tools.jackson.core.JsonGenerator;

/** Writes times in RFC 3339, to the millisecond. The calendar is consulted only when the day differs from the last. */
public final class Times {
    static final String RULE = "must be a time like 2027-01-12T09:30:00Z, or a date like 2027-01-12";

    private static final int DAY_MILLIS = 86_400_000;
    private static final int MILLISECOND_DIGITS = 3;
    private static final long FIRST_MILLIS =
            Instant.parse("0000-01-01T00:00:00Z").toEpochMilli();
    private static final long LAST_MILLIS =
            Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();

    // Where the parts lie in the quoted text.
    private static final String LAYOUT = "'yyyy-MM-ddTHH:mm:ss.SSSZ'";
    private static final int HOUR = LAYOUT.indexOf('H');
    private static final int MINUTE = LAYOUT.indexOf('m');
    private static final int SECOND = LAYOUT.indexOf('s');
    private static final int FRACTION = LAYOUT.indexOf('S');

    private final byte[] text = JsonBuffer.fragment(LAYOUT);
    private long day = Long.MIN_VALUE;

    /** Zero is written as null. */
    void write(JsonGenerator json, long epochMillis) {
        if (epochMillis == 0) {
            json.writeNull();
        } else {
            json.writeRawUTF8String(quoted(epochMillis), 1, text.length - 2);
        }
    }

    void write(JsonBuffer json, long epochMillis) {
        if (epochMillis == 0) {
            json.nullValue();
        } else {
            json.raw(quoted(epochMillis));
        }
    }

    public byte[] ascii(long epochMillis) {
        return Arrays.copyOfRange(quoted(epochMillis), 1, text.length - 1);
    }

    /** A time outside the years that RFC 3339 has is written as the nearest one within them. */
    private byte[] quoted(long anyMillis) {
        long epochMillis = Math.clamp(anyMillis, FIRST_MILLIS, LAST_MILLIS);
        if (day != Math.floorDiv(epochMillis, DAY_MILLIS)) {
            startDay(epochMillis);
        }
        int millis = (int) (epochMillis - day * DAY_MILLIS);
        int seconds = millis / 1000;
        twoDigits(HOUR, seconds / 3600);
        twoDigits(MINUTE, seconds / 60 % 60);
        twoDigits(SECOND, seconds % 60);
        twoDigits(FRACTION, millis % 1000 / 10);
        text[FRACTION + 2] = (byte) ('0' + millis % 10);
        return text;
    }

    private void startDay(long epochMillis) {
        byte[] formatted = new byte[ITU.MAX_FORMAT_LENGTH];
        ITU.formatUtc(Instant.ofEpochMilli(epochMillis).atOffset(ZoneOffset.UTC), MILLISECOND_DIGITS, formatted, 0);
        System.arraycopy(formatted, 0, text, 1, HOUR - 1);
        day = Math.floorDiv(epochMillis, DAY_MILLIS);
    }

    private void twoDigits(int at, int value) {
        text[at] = (byte) ('0' + value / 10);
        text[at + 1] = (byte) ('0' + value % 10);
    }

    /** Rounded up to a millisecond. A date is the start of that day in UTC. */
    static OptionalLong parse(String text) {
        try {
            return OptionalLong.of(ITU.parseDateTime(text.contains(":") ? text : text + "T00:00:00Z")
                    .toInstant()
                    .plusNanos(999_999)
                    .toEpochMilli());
        } catch (DateTimeException _) {
            return OptionalLong.empty();
        }
    }
}
