package larkspur.platform;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a node's costly work into ticks, so that many orders share one fsync and one packet to each peer. A tick comes at
 * once if the last one is a period ago.
 *
 * <p>Only the start of a batch needs to wait. Its acknowledgements, and the answers that those release, are batches already,
 * and there are no more of them if they leave at once. So they hurry, and a commit waits for one tick and not three.
 * An acknowledgement hurries only {@linkplain Job#hurry its own job}, or every socket with a few bytes waiting would send a packet too.
 */
public final class Ticker {
    /** The parts of a tick, in order. Nothing else runs between them. */
    public enum Phase {
        /** Reads the sockets that are polled. */
        READ,
        /** Starts work that should join this tick's commit. */
        WORK,
        /** Closes the entries that have gathered. */
        SEAL,
        /** Syncs the log and only then releases the messages that depend on it. */
        COMMIT,
        /** Writes to sockets. */
        FLUSH,
        /** Does what no packet should wait for, while the packets travel. */
        APPLY
    }

    private static final List<Phase> PHASES = List.of(Phase.values());
    /** A tick may come this part of a period early, to join a peer's. Of any two nodes, one is then near enough to the other. */
    private static final double MOST_EARLY = 0.5;
    /** After joining, the next tick waits this part of a period longer, so that the peer's batch comes first even if a little late. */
    private static final double GRACE = 1 / 6.0;

    private static final int PERIODS_REMEMBERED = 3;

    private final Loop loop;
    private final Supplier<Duration> period;
    private final Map<Phase, List<Job>> requested = new EnumMap<>(Phase.class);
    private final List<Job> running = new ArrayList<>();
    private boolean scheduled;
    private boolean hurrying;
    private boolean hurryingAll;
    private boolean joining;
    private long periodNanos;
    private long wantedNanos;
    private long peersWantNanos;
    private long peersWantUntilNanos;
    private long nextNanos;
    /** Null unless a tick is waiting for its time. */
    private Loop.@Nullable Timer timer;

    /** The period, from the start of one tick to the start of the next, is asked for in each tick. */
    public Ticker(Loop loop, Supplier<Duration> period) {
        this.loop = loop;
        this.period = period;
        this.nextNanos = loop.nanoTime();
        for (Phase phase : PHASES) {
            requested.put(phase, new ArrayList<>());
        }
    }

    /** The period of the latest tick. */
    public long periodNanos() {
        return periodNanos;
    }

    /** The period that it would have had without peers. */
    public long wantedNanos() {
        return wantedNanos;
    }

    /** Makes a job, which does nothing until it is requested. */
    public Job job(Phase phase, Runnable work) {
        return new Job(queueOf(phase), work);
    }

    /** Runs all of COMMIT and FLUSH as soon as the input at hand has been read, without waiting for a tick. */
    public void hurry() {
        hurryingAll = true;
        runHurriedSoon();
    }

    /**
     * A peer's batch has come, and will be synced and acknowledged at once. If a tick is near it runs now, and shares that sync and
     * that packet. So nodes that follow each other fall into step, with no common clock. They can stay so only with one period, which is
     * the longest that any of them wants.
     */
    public void joinPeer(long peerWantsNanos) {
        if (peerWantsNanos >= wantedByPeers()) {
            peersWantNanos = peerWantsNanos;
            peersWantUntilNanos = loop.recentNanos() + PERIODS_REMEMBERED * peerWantsNanos;
        }
        if (timer != null && nextNanos - loop.nanoTime() < MOST_EARLY * periodNanos) {
            joining = true;
            runHurriedSoon();
        }
    }

    private long wantedByPeers() {
        return loop.recentNanos() - peersWantUntilNanos < 0 ? peersWantNanos : 0;
    }

    private void runHurriedSoon() {
        if (!hurrying) {
            hurrying = true;
            loop.execute(this::runHurried);
        }
    }

    private void runHurried() {
        boolean all = hurryingAll;
        hurrying = false;
        hurryingAll = false;
        if (joining && timer != null) {
            timer.cancel();
            tick();
        } else {
            run(Phase.SEAL, false);
            run(Phase.COMMIT, all);
            run(Phase.FLUSH, all);
        }
    }

    private void schedule() {
        scheduled = true;
        long wait = nextNanos - loop.nanoTime();
        if (wait > 0) {
            timer = loop.schedule(Duration.ofNanos(wait), this::tick);
        } else {
            loop.execute(this::tick);
        }
    }

    private void tick() {
        timer = null;
        if (hasWork()) {
            wantedNanos = period.get().toNanos();
            periodNanos = Math.max(wantedNanos, wantedByPeers());
            nextNanos = loop.nanoTime() + periodNanos + (joining ? (long) (GRACE * periodNanos) : 0);
            PHASES.forEach(phase -> run(phase, true));
        }
        joining = false;
        scheduled = false;
        if (hasWork()) {
            schedule();
        }
    }

    private void run(Phase phase, boolean all) {
        queueOf(phase).removeIf(job -> (all || job.hurried) && running.add(job));
        for (Job job : running) {
            job.waiting = false;
            job.hurried = false;
            job.work.run();
        }
        running.clear();
    }

    private boolean hasWork() {
        for (List<Job> jobs : requested.values()) {
            if (!jobs.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private List<Job> queueOf(Phase phase) {
        return requested.computeIfAbsent(phase, _ -> new ArrayList<>());
    }

    /** Work that runs once in a tick, however often it was requested. */
    public final class Job {
        private final List<Job> queue;
        private final Runnable work;
        private boolean waiting;
        private boolean hurried;

        private Job(List<Job> queue, Runnable work) {
            this.queue = queue;
            this.work = work;
        }

        /** Runs the job in this tick if its phase is still to come, and otherwise in the next. */
        public void request() {
            if (waiting) {
                return;
            }
            waiting = true;
            queue.add(this);
            if (!scheduled) {
                schedule();
            }
        }

        /** If it is a requested job of SEAL, COMMIT or FLUSH, runs it as soon as the input at hand has been read. Others wait on. */
        public void hurry() {
            if (waiting) {
                hurried = true;
                runHurriedSoon();
            }
        }
    }
}
