package larkspur.replication;

import java.time.Duration;

/**
 * The sizes of one node's storage. Tests shrink them, so that short runs reach checkpoints, recycling and snapshots.
 *
 * @param keptSegments how many log segments stay for peers that are behind. At least three
 * @param recentRowsBytes the heap that all stores' recent rows may take before they are checkpointed
 * @param checkpointAge how long an applied entry may wait for a checkpoint
 * @param chunkBytes the size of a snapshot's chunks. From 512 KiB on, the collector gives each copy a region of its own
 * @param snapshotBytesPerSecond how fast the node sends snapshots, to all peers together, while it is idle. See {@link CopyPace}
 * @param logIsApart whether the log is known to take none of the rows' room
 */
public record Limits(
        int segmentBytes,
        int keptSegments,
        long recentRowsBytes,
        Duration checkpointAge,
        int chunkBytes,
        long snapshotBytesPerSecond,
        boolean logIsApart) {
    public static final Limits PRODUCTION =
            new Limits(32 << 20, 32, 128 << 20, Duration.ofSeconds(60), 480 << 10, 256 << 20);

    public Limits {
        if (keptSegments < 3) {
            throw new IllegalArgumentException("The log needs at least 3 segments, not " + keptSegments);
        }
    }

    public Limits(
            int segmentBytes,
            int keptSegments,
            long recentRowsBytes,
            Duration checkpointAge,
            int chunkBytes,
            long snapshotBytesPerSecond) {
        this(segmentBytes, keptSegments, recentRowsBytes, checkpointAge, chunkBytes, snapshotBytesPerSecond, false);
    }
}
