package larkspur.verify.checks;

import static larkspur.verify.checks.Promise.P13;

import java.time.Duration;
import larkspur.verify.evidence.OrderEvidence;
import larkspur.verify.evidence.Sighting;

/**
 * P13 across parts. A replay of everything is in one part's history, and an order that it missed may be in another's. If any
 * replay missed any order, then the last replay missed the order that has been stuck longest, so only those two are kept.
 */
final class Unreached {
    private long lastReplayMicros;
    private long stuckSinceMicros = Long.MAX_VALUE;
    private String stuckOrder = "";

    void replayed(long micros) {
        lastReplayMicros = Math.max(lastReplayMicros, micros);
    }

    void stuck(OrderEvidence order, Sighting since) {
        if (since.answeredMicros() < stuckSinceMicros) {
            stuckSinceMicros = since.answeredMicros();
            stuckOrder = Words.of(order) + ": " + Words.of(since);
        }
    }

    void add(Unreached other) {
        replayed(other.lastReplayMicros);
        if (other.stuckSinceMicros < stuckSinceMicros) {
            stuckSinceMicros = other.stuckSinceMicros;
            stuckOrder = other.stuckOrder;
        }
    }

    void conclude(Duration clockError, Findings findings) {
        if (Terms.before(stuckSinceMicros, lastReplayMicros, clockError)) {
            findings.flag(P13, stuckOrder + missedBy(lastReplayMicros) + ", and perhaps missed others too");
        }
    }

    static String missedBy(long replayMicros) {
        return ", and the replay of everything that was acknowledged at " + Words.time(replayMicros)
                + " never reached it";
    }
}
