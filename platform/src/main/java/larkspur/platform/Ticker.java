package larkspur.platform;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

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

    private static final List<Phase> WHOLE = List.of(Phase.values());
    private static final List<Phase> HURRIED = List.of(Phase.COMMIT, Phase.FLUSH);

    private final Loop loop;
    private final Supplier<Duration> period;
    private final Map<Phase, List<Job>> requested = new EnumMap<>(Phase.class);
    private final List<Job> running = new ArrayList<>();
    private boolean scheduled;
    private boolean hurrying;
    private boolean hurryingAll;
    private long nextNanos;

    /** The period, from the start of one tick to the start of the next, is asked for in each tick. */
    public Ticker(Loop loop, Supplier<Duration> period) {
        this.loop = loop;
        this.period = period;
        this.nextNanos = loop.nanoTime();
        for (Phase phase : WHOLE) {
            requested.put(phase, new ArrayList<>());
        }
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
        run(HURRIED, all);
    }

    private void schedule() {
        scheduled = true;
        long wait = nextNanos - loop.nanoTime();
        if (wait > 0) {
            loop.schedule(Duration.ofNanos(wait), this::tick);
        } else {
            loop.execute(this::tick);
        }
    }

    private void tick() {
        if (hasWork()) {
            nextNanos = loop.nanoTime() + period.get().toNanos();
            run(WHOLE, true);
        }
        scheduled = false;
        if (hasWork()) {
            schedule();
        }
    }

    private void run(List<Phase> phases, boolean all) {
        for (Phase phase : phases) {
            queueOf(phase).removeIf(job -> (all || job.hurried) && running.add(job));
            for (Job job : running) {
                job.waiting = false;
                job.hurried = false;
                job.work.run();
            }
            running.clear();
        }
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

        /** If it is a requested job of COMMIT or FLUSH, runs it as soon as the input at hand has been read. Others wait on. */
        public void hurry() {
            if (waiting) {
                hurried = true;
                runHurriedSoon();
            }
        }
    }
}
