package larkspur.step;

import larkspur.spi.Table;
import larkspur.spi.Timer;
import larkspur.step.v1.ReversalWait;

/**
 * The replays that wait for a void, by when each is next looked at. While voids are down for everyone theirs may never be tried, and
 * this is then what makes the order's attempt rise and its budget end.
 */
final class ReversalWaits {
    static final Timer<ReversalWait> TIMER = new Timer<>(new Table<>('w', ReversalWait.getDefaultInstance()));

    private ReversalWaits() {}

    static void add(OpenStep step, long waitMillis) {
        TIMER.set(
                step.tx,
                step.tx.elapsedMillis() + waitMillis,
                step.subject.key(),
                ReversalWait.newBuilder()
                        .setReplay(step.replay)
                        .setTimeline(step.tx.timeline())
                        .build());
    }
}
