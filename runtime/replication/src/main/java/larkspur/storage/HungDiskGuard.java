package larkspur.storage;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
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

    /** A minute, for a call that no request waits for. Until then the node's vote is worth more than its repair. */
    static final int MOST_LOOKS_IN_THE_BACKGROUND = 6 * MOST_LOOKS;

    private final DiskCalls calls;
    private final Path log;
    private final Executor loop;
    private final BooleanSupplier leaderWaitsForRows;

    /** @param leaderWaitsForRows is asked on the loop */
    public HungDiskGuard(FileDisk disk, Executor loop, BooleanSupplier leaderWaitsForRows) {
        this.calls = disk.calls;
        this.log = disk.root.resolve("log");
        this.loop = loop;
        this.leaderWaitsForRows = leaderWaitsForRows;
    }

    /** Call it on one thread that never touches the disk. */
    public void look() {
        for (DiskCalls.Open call : calls.open) {
            int looks = ++call.looks;
            if (looks % MOST_LOOKS == 0 && looks <= MOST_LOOKS_IN_THE_BACKGROUND) {
                loop.execute(() -> {
                    if (!call.returned.isDone() && (looks == MOST_LOOKS_IN_THE_BACKGROUND || holdsUpRequests(call))) {
                        standStill(call, looks);
                    }
                });
            }
        }
    }

    private boolean holdsUpRequests(DiskCalls.Open call) {
        return call.verb.equals("read") || call.path.startsWith(log) || leaderWaitsForRows.getAsBoolean();
    }

    private static void standStill(DiskCalls.Open call, int looks) {
        LOG.error(
                "The disk hangs: a call to {} has not returned in {} s. This node stands still until it does",
                call,
                PAUSE.multipliedBy(looks).toSeconds());
        var _ = call.returned.join();
        LOG.warn("The call to {} has returned", call);
    }
}
