package larkspur.backup;

import java.time.Duration;
import larkspur.backup.v1.BaseRef;
import larkspur.backup.v1.ChainState;

/** For how long a group's leaders have shipped it, by their monotonic clocks. It can fall behind the true time, but no clock that jumps puts it ahead. */
final class BackupAge {
    /** The next leader goes on from the last segment, so an idle group writes one this often. */
    private static final Duration LONGEST_UNSTORED = Duration.ofMinutes(10);

    private final Destination to;
    private long zeroNanos;

    BackupAge(Destination to) {
        this.to = to;
        this.zeroNanos = to.loop().nanoTime();
    }

    void goOnFrom(ChainState found) {
        zeroNanos -=
                Duration.ofMillis(Math.max(0, found.getAgeMillis() - millis())).toNanos();
    }

    void stamp(ChainState.Builder state) {
        if (to.hasVersion5()) {
            state.setAgeMillis(millis());
        }
    }

    boolean isWorthStoring(ChainState stored) {
        return to.hasVersion5() && millis() - stored.getAgeMillis() >= LONGEST_UNSTORED.toMillis();
    }

    /** For a base that its chain is about to name. */
    BaseRef stamp(BaseRef base) {
        return to.hasVersion5() ? base.toBuilder().setAgeMillis(millis()).build() : base;
    }

    long millis() {
        return Duration.ofNanos(to.loop().nanoTime() - zeroNanos).toMillis();
    }
}
