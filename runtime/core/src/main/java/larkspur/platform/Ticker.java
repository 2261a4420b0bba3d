package larkspur.platform;

import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

    /** A tick may come this part of a period early, to join a peer's. Of any two nodes, one is then near enough to the other. */
    private static final double MOST_EARLY = 0.5;
    /** After joining, the next tick waits this part of a period longer, so that the peer's batch comes first even if a little late. */
    private static final double GRACE = 1 / 6.0;

    private static final int PERIODS_REMEMBERED = 3;

    private final Loop loop;
    private final Supplier<Duration> period;
    /** By phase. */
    private final Requested[] requested =
            Stream.generate(Requested::new).limit(Phase.values().length).toArray(Requested[]::new);

    private final Runnable tick = this::tick;
    private final Runnable runHurried = this::runHurried;
    private int requestedJobs;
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
            loop.execute(runHurried);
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
            queueOf(Phase.SEAL).run(false);
            queueOf(Phase.COMMIT).run(all);
            queueOf(Phase.FLUSH).run(all);
        }
    }

    private void schedule() {
        scheduled = true;
        long wait = nextNanos - loop.nanoTime();
        if (wait > 0) {
            timer = loop.schedule(Duration.ofNanos(wait), tick);
        } else {
            loop.execute(tick);
        }
    }

    private void tick() {
        timer = null;
        if (requestedJobs > 0) {
            wantedNanos = period.get().toNanos();
            periodNanos = Math.max(wantedNanos, wantedByPeers());
            nextNanos = loop.nanoTime() + periodNanos + (joining ? (long) (GRACE * periodNanos) : 0);
            for (Requested jobs : requested) {
                jobs.run(true);
            }
        }
        joining = false;
        scheduled = false;
        if (requestedJobs > 0) {
            schedule();
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private Requested queueOf(Phase phase) {
        return requested[phase.ordinal()];
    }

    /** One phase's jobs, oldest first. They are a chain, since this runs a dozen times in a tick and finds the CPU's caches cold. */
    private final class Requested {
        private @Nullable Job first;
        private @Nullable Job last;

        void add(Job job) {
            requestedJobs++;
            job.next = null;
            if (last == null) {
                first = job;
            } else {
                last.next = job;
            }
            last = job;
        }

        /** A job that is requested meanwhile waits for the next run. */
        void run(boolean all) {
            Job oldest = first;
            first = null;
            last = null;
            Job firstDue = null;
            Job lastDue = null;
            for (Job job = oldest, next; job != null; job = next) {
                next = job.next;
                requestedJobs--;
                if (all || job.hurried) {
                    job.next = null;
                    firstDue = firstDue == null ? job : firstDue;
                    if (lastDue != null) {
                        lastDue.next = job;
                    }
                    lastDue = job;
                } else {
                    add(job);
                }
            }
            for (Job job = firstDue, next; job != null; job = next) {
                next = job.next;
                job.waiting = false;
                job.hurried = false;
                job.work.run();
            }
        }
    }

    /** Work that runs once in a tick, however often it was requested. */
    public final class Job {
        private final Requested queue;
        private final Runnable work;
        private @Nullable Job next;
        private boolean waiting;
        private boolean hurried;

        private Job(Requested queue, Runnable work) {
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
