package larkspur.engine.calls;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import larkspur.engine.fence.Origin;
import larkspur.engine.transactions.ServiceStore;
import larkspur.platform.Loop;
import larkspur.spi.Call;
import larkspur.spi.Subject;

/**
 * Closes the key of a call that is still open or in doubt soon after its deadline, for a provider that would not refuse it as late.
 * The call's own attempts may wait for a time-out, a back-off or the gate, and they learn the outcome as they would have anyway.
 */
final class LateCalls {
    /** Time for a call that left at its deadline to be answered. It is half of the least margin that a deadline leaves. */
    private static final long GRACE_MILLIS = 1500;

    /** A call that has longer than this is closed by its next attempt. */
    private static final long HORIZON_MILLIS = 300_000;

    /** For one service on a node, since a watched call keeps its subject in memory. */
    private static final long MOST_BYTES = 16 << 20;

    private record Watch(Loop.Timer timer, int bytes) {}

    private final ServiceStore store;
    private final Map<ByteString, Watch> watches = new HashMap<>();
    private long bytes;

    /** Of all calls that were ever watched. Most holds end days later, and their calls need no look-up here. */
    private long latestDeadline;

    LateCalls(ServiceStore store) {
        this.store = store;
    }

    /** The task's call is leaving. Its key is closed even if this term ends first, which is safe whoever does it. */
    void watch(Task task, Provider provider, Origin origin) {
        Subject subject = task.subject;
        Call call = task.call;
        if (call.deadline() == 0) {
            return;
        }
        forget(task);
        long millis = call.deadline() - store.world().providerTime().millis(subject.key());
        if (millis < HORIZON_MILLIS && bytes < MOST_BYTES / store.share().stores()) {
            forget(subject);
            latestDeadline = Math.max(latestDeadline, call.deadline());
            Loop.Timer timer = store.world().loop().schedule(Duration.ofMillis(millis + GRACE_MILLIS), () -> {
                forget(subject);
                if (!store.isCurrent() || store.fence().isWorking()) {
                    provider.close(subject, call, origin, _ -> {});
                }
            });
            watches.put(subject.key(), new Watch(timer, task.bytes()));
            bytes += task.bytes();
        }
    }

    /** The task's call can no longer execute. */
    void forget(Task task) {
        if (!watches.isEmpty() && task.call.deadline() != 0 && task.call.deadline() <= latestDeadline) {
            forget(task.subject);
        }
    }

    private void forget(Subject subject) {
        Watch watch = watches.isEmpty() ? null : watches.remove(subject.key());
        if (watch != null) {
            watch.timer.cancel();
            bytes -= watch.bytes;
        }
    }
}
