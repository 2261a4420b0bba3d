package larkspur.storage;

import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a node's loop still while a call to its disk hangs. Peers, the directory and health checks then see a paused process, whose shards
 * elect other leaders and are repaired. If the call returns, the node goes on. See journal/bugs/bug-hung-disk-passes-for-a-live-node.md.
 */
public final class HungDiskGuard {
    private static final Logger LOG = LoggerFactory.getLogger(HungDiskGuard.class);

    /** Between the end of one look and the next. */
    public static final Duration PAUSE = Duration.ofMillis(250);

    /** Ten seconds, which is far more than a busy disk needs for one call. Looks are counted and not time, so a pause of the process costs one. */
    static final int MOST_LOOKS = 40;

    private final DiskCalls calls;
    private final Executor loop;

    public HungDiskGuard(FileDisk disk, Executor loop) {
        this.calls = disk.calls;
        this.loop = loop;
    }

    /** Call it on one thread that never touches the disk. */
    public void look() {
        for (DiskCalls.Open call : calls.open) {
            if (++call.looks == MOST_LOOKS) {
                LOG.error(
                        "The disk hangs: a call to {} has not returned in {} s. This node stands still until it does",
                        call,
                        PAUSE.multipliedBy(MOST_LOOKS).toSeconds());
                loop.execute(() -> {
                    var _ = call.returned.join();
                    LOG.warn("The call to {} has returned", call);
                });
            }
        }
    }
}
