package larkspur.spi;

import com.google.protobuf.ByteString;
import java.util.zip.CRC32;

/**
 * A subject's schedule of attempts: waits of about 1, 2, 4 … 32 s and then 60 s each, all shortened by the subject's own
 * jitter. It is a function of the time spent failing, so whoever knows that time derives the same attempt without a write.
 */
public record Backoff(long firstWaitMillis) {
    private static final int DOUBLINGS = 6;
    private static final long RAMP_UNITS = (1 << DOUBLINGS) - 1;
    private static final long LONGEST_UNITS = 60;

    public static final long LONGEST_WAIT_MILLIS = LONGEST_UNITS * 1000;

    public static Backoff of(ByteString subject) {
        CRC32 crc = new CRC32();
        crc.update(subject.asReadOnlyByteBuffer());
        return new Backoff(600 + crc.getValue() % 401);
    }

    /** The attempt that is current after failing for so long, from 1. */
    public int attemptAt(long failingMillis) {
        long units = failingMillis / firstWaitMillis;
        return units < RAMP_UNITS
                ? Long.SIZE - Long.numberOfLeadingZeros(units + 1)
                : (int) (DOUBLINGS + 1 + (units - RAMP_UNITS) / LONGEST_UNITS);
    }

    /** The time spent failing at which the next attempt begins. */
    public long nextAttemptAt(long failingMillis) {
        int waits = attemptAt(failingMillis);
        return firstWaitMillis
                * (waits <= DOUBLINGS ? (1L << waits) - 1 : RAMP_UNITS + (waits - DOUBLINGS) * LONGEST_UNITS);
    }
}
