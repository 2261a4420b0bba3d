package larkspur.load.history;

import java.time.Instant;

/** The history's clock: wall-clock microseconds since 1970, as in the simulators' ledgers. */
public final class Micros {
    private Micros() {}

    public static long now() {
        return of(Instant.now());
    }

    public static long of(Instant time) {
        return time.getEpochSecond() * 1_000_000 + time.getNano() / 1_000;
    }
}
