package larkspur.load;

import java.util.ArrayDeque;
import java.util.Queue;
import larkspur.load.Tally.Kind;
import org.HdrHistogram.Histogram;

/**
 * Finds the 60 seconds in a row with the highest p99 of one kind. They may begin at any second, so a bad stretch can't hide
 * across two minutes of the clock. Only minutes within the offer count, and the last takes in the stragglers after it, so that
 * none is judged on a handful of requests.
 */
final class WorstMinute {
    private static final int SECONDS = 60;

    private final Kind kind;
    private final long offerSeconds;
    private final Queue<Histogram> inWindow = new ArrayDeque<>();
    private final Histogram window;
    private int from;
    private int worstFrom;
    private long worstMicros;

    WorstMinute(Kind kind, int from, long offerSeconds) {
        this.from = from;
        this.kind = kind;
        this.offerSeconds = offerSeconds;
        this.window = new Tally().latency(kind);
    }

    /** Takes every second in turn, from the first. */
    void add(Tally second) {
        if (from + inWindow.size() < offerSeconds) {
            if (inWindow.size() == SECONDS) {
                judge();
                window.subtract(inWindow.remove());
                from++;
            }
            inWindow.add(second.latency(kind));
        }
        window.add(second.latency(kind));
    }

    Summary.Latency summary(Tally whole) {
        judge();
        long count = whole.latency(kind).getTotalCount();
        return new Summary.Latency(
                count,
                whole.millis(kind, 50),
                whole.millis(kind, 99),
                whole.millis(kind, 99.9),
                whole.millis(kind, 100),
                count == 0 ? null : Tally.millis(worstMicros),
                count == 0 ? null : worstFrom);
    }

    private void judge() {
        long p99 = window.getValueAtPercentile(99);
        if (p99 > worstMicros) {
            worstMicros = p99;
            worstFrom = from;
        }
    }
}
