package larkspur.replication;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import larkspur.platform.LoadMonitor;
import larkspur.storage.Database;
import larkspur.storage.NotedNumbers;
import larkspur.storage.Rows;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps replaced and deleted rows from lingering in a node's files. A purge moves the log to fresh segments, checkpoints what the old
 * ones hold, merges each store's files into one, and deletes the old segments. It runs by the clock and not when a row is erased, since
 * a node that has given a replica away still has its entries, and would hear of no erasure. See journal/erasure.md.
 */
final class Purger {
    private static final Logger LOG = LoggerFactory.getLogger(Purger.class);
    private static final Duration POLL = Duration.ofSeconds(1);
    /** A node that has just started has more pressing work. */
    private static final Duration FIRST_LOOK = Duration.ofSeconds(10);
    /** A purge begins when this much of the time has passed since the last one began, which leaves it as long again. */
    private static final double DUE_SHARE = 0.5;
    /** A node that has no CPU to spare, as in a sale, waits until this much has. */
    private static final double URGENT_SHARE = 0.65;
    /** The old segments stay for this much of the time, so that a peer or a backup that is a little behind needs no snapshot. */
    private static final double GRACE_SHARE = 0.01;

    /** A snapshot brings dead rows that may be as old as its sender's last purge. This node's own then counts as at least this old. */
    private static final double SNAPSHOT_SHARE = 0.45;

    /** So often the time is noted, to tell after a restart whether the clock has been set back. */
    private static final double NOTING_SHARE = 0.02;
    /** A copy of the rows that the backup has not read for so long is deleted, since its store may hang for good. */
    private static final double IDLE_EXPORT_SHARE = 0.5;

    private final Host host;
    private final Collection<Replica> replicas;
    private final Supplier<Duration> within;
    private final InstantSource clock;
    /** Only the time of day outlasts a restart. The lowest is when the last purge began, and the highest a recent time. A clock that jumps ahead brings a purge forward. */
    private final NotedNumbers note;

    private volatile long lastBeganMillis;
    private long snapshotMillis = Long.MAX_VALUE;
    private long purgeBeganMillis;
    private long startedMillis;
    private long notedMillis;
    /** The time of day less the loop's time, which changes only when the clock is set. */
    private long clockOffsetMillis;

    private boolean warned;

    Purger(Host host, Collection<Replica> replicas, Supplier<Duration> within, InstantSource clock) {
        this.host = host;
        this.replicas = replicas;
        this.within = within;
        this.clock = clock;
        this.note = new NotedNumbers(host.machine.disk(), "purged", "at-");
    }

    void start() {
        startedMillis = clock.millis();
        lastBeganMillis = startedMillis;
        clockOffsetMillis = clockOffsetMillis();
        host.beforeInstall = this::noteSnapshot;
        host.machine.loop().schedule(FIRST_LOOK, () -> host.rowsWorker.call(note::list, this::resume));
    }

    /** The last purge is at least as old as it was when the time was last noted, however the clock has been set while the node was down. */
    private void resume(List<Long> noted) {
        long began = noted.stream().min(Long::compare).orElse(lastBeganMillis);
        long latest = noted.stream().max(Long::compare).orElse(lastBeganMillis);
        long unnoted = (long) (NOTING_SHARE * within.get().toMillis());
        restAfter(latest > startedMillis ? startedMillis - (latest + unnoted - began) : began);
    }

    double shareSinceLast() {
        return shareSince(lastBeganMillis);
    }

    private void restAfter(long beganMillis) {
        long millis = Math.min(beganMillis, snapshotMillis);
        lastBeganMillis = millis;
        warned = false;
        noteTimes(() -> await(this::isDue, this::purge));
    }

    private void noteTimes(Runnable then) {
        long began = lastBeganMillis;
        long now = clock.millis();
        notedMillis = now;
        host.rowsWorker.call(() -> note.replaceAll(began) && note.add(now), _ -> then.run());
    }

    private void noteSnapshot() {
        long millis = clock.millis() - (long) (SNAPSHOT_SHARE * within.get().toMillis());
        snapshotMillis = Math.min(snapshotMillis, millis);
        lastBeganMillis = Math.min(lastBeganMillis, millis);
        host.rowsWorker.call(() -> note.add(millis), _ -> {});
    }

    private boolean isDue() {
        double share = shareSinceLast();
        return share >= URGENT_SHARE
                || (share >= DUE_SHARE && host.machine.loop().load().headroom(LoadMonitor.Priority.UPKEEP) > 1);
    }

    private void purge() {
        purgeBeganMillis = clock.millis();
        snapshotMillis = Long.MAX_VALUE;
        Set<Database> asked = new HashSet<>();
        host.log.retireSegments();
        await(
                () -> !host.pressure.stallsWrites() && host.log.leaveRetiredSegments() && areCheckpointed(),
                () -> await(
                        () -> areMerged(asked)
                                && shareSince(purgeBeganMillis) >= GRACE_SHARE
                                && !host.log.isStretched(),
                        () -> host.spares.deleteAll(() -> host.log.deleteRetiredSegments(() -> {
                            LOG.info(
                                    "Purged the log and the rows of all that was erased before {}",
                                    Instant.ofEpochMilli(purgeBeganMillis));
                            restAfter(purgeBeganMillis);
                        }))));
    }

    private boolean areCheckpointed() {
        for (Replica replica : replicas) {
            Rows rows = replica.rows();
            if (rows != null && host.log.groupsInRetiredSegments().contains(replica.name())) {
                replica.checkpointer().demand(rows.applied().index());
            }
        }
        return host.log.groupsInRetiredSegments().isEmpty();
    }

    /** Rows that are replaced meanwhile are merged too. */
    private boolean areMerged(Set<Database> asked) {
        boolean merged = true;
        for (Replica replica : replicas) {
            Rows rows = replica.rows();
            if (rows != null && asked.add(rows.database())) {
                rows.database().mergeAll();
            }
            merged &= rows != null && rows.database().hasMergedAll();
        }
        return merged;
    }

    private long clockOffsetMillis() {
        return clock.millis() - Duration.ofNanos(host.machine.loop().nanoTime()).toMillis();
    }

    /** When the clock is set back, the noted times go back with it, so that they stay as old as they are. */
    private void followClock() {
        long offset = clockOffsetMillis();
        long setBack = clockOffsetMillis - offset;
        clockOffsetMillis = offset;
        if (setBack > POLL.toMillis()) {
            long millis = lastBeganMillis - setBack;
            lastBeganMillis = millis;
            purgeBeganMillis -= setBack;
            snapshotMillis -= setBack;
        }
        if (setBack > POLL.toMillis() || shareSince(notedMillis) >= NOTING_SHARE) {
            noteTimes(() -> {});
        }
    }

    private void closeIdleExports() {
        long now = host.machine.loop().nanoTime();
        for (StoreExport export : List.copyOf(host.exports)) {
            if (export.idleNanos(now)
                    > IDLE_EXPORT_SHARE * (double) within.get().toNanos()) {
                host.exports.remove(export);
                host.rowsWorker.call(
                        () -> {
                            export.close();
                            return export;
                        },
                        _ -> {});
            }
        }
    }

    private void await(BooleanSupplier condition, Runnable next) {
        followClock();
        closeIdleExports();
        if (condition.getAsBoolean()) {
            next.run();
            return;
        }
        if (!warned && shareSinceLast() > 1) {
            warned = true;
            LOG.warn(
                    "This node's files may still hold what was erased after {}, which is past --erase-within. A purge is under way."
                            + " It needs sound rows, a leader for each group, and room on the disk",
                    Instant.ofEpochMilli(lastBeganMillis));
        }
        host.machine.loop().schedule(POLL, () -> await(condition, next));
    }

    private double shareSince(long millis) {
        return (double) Math.abs(clock.millis() - millis) / within.get().toMillis();
    }
}
