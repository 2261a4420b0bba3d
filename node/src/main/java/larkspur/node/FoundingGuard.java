package larkspur.node;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import larkspur.archive.Archive;
import larkspur.archive.Vault;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps founders with empty folders from founding a second cluster beside the archive of the first. If the archive shows that a
 * cluster exists, such a founder starts only once another is running. It does not listen meanwhile, so founders that are all
 * empty can't vouch for each other.
 */
final class FoundingGuard {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingGuard.class);

    /** Beyond the warm-up, for a founder that was started at the same time and has a long log to read. */
    static final Duration PATIENCE = Duration.ofSeconds(30);

    /** Short, because peers that have restarted too are waiting for this node. */
    private static final Duration PAUSE = Duration.ofMillis(500);

    /** Asks the other founders, once. */
    interface Founders {
        boolean anyIsRunning() throws InterruptedException;
    }

    private FoundingGuard() {}

    /** Returns once the cluster is known to be new or to be running, and throws if it is neither after this long. */
    static void await(Vault archive, Founders others, Duration patience) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        for (boolean first = true; !others.anyIsRunning(); first = false) {
            Optional<String> obstacle = obstacleToFounding(archive);
            if (obstacle.isEmpty()) {
                return;
            }
            String refusal = "Refusing to found a new cluster. This node's data folder is empty, no other founder"
                    + " answers, and " + obstacle.get();
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new IOException(refusal);
            }
            if (first) {
                LOG.warn("{}. Waiting {} s for another founder", refusal, patience.toSeconds());
            }
            Thread.sleep(PAUSE);
        }
    }

    private static Optional<String> obstacleToFounding(Vault archive) {
        List<String> ids;
        try {
            ids = Archive.idsIn(archive);
        } catch (IOException e) {
            return Optional.of(
                    "the archive, which may be an existing cluster's, can't be listed (%s). Mend it, or --archive"
                            .formatted(e));
        }
        return ids.stream()
                .findFirst()
                .map(id ->
                        ("%s holds the archive %s of an existing cluster. Start a founder that still has its data, put"
                                        + " the data folders back from a backup, or give this node --join if other nodes are"
                                        + " running. To give the old orders up and found a new cluster, give --archive an empty"
                                        + " folder or prefix")
                                .formatted(archive, id));
    }
}
