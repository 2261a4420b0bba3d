package larkspur.platform;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Gathers a node's costly work into ticks, so that many orders share one fsync and one packet to each peer. A tick comes
 * at once when the node is idle. Under load ticks are spaced so that they take a bounded share of the loop's time.
 */
public final class Ticker {
    /** The parts of a tick, in order. Nothing else runs between them. */
    public enum Phase {
        /** Starts work that should join this tick's commit. */
        WORK,
        /** Seals entries, syncs the log and only then releases the messages that depend on it. */
        COMMIT,
        /** Writes to sockets. */
        FLUSH
    }

    private static final Duration LONGEST_GAP = Duration.ofMillis(4);
    private static final int GAP_TO_COST_RATIO = 4;

    private final Loop loop;
    private final Map<Phase, List<Job>> requested = new EnumMap<>(Phase.class);
    private final List<Job> running = new ArrayList<>();
    private boolean scheduled;
    private long lastEndNanos;
    private long meanCostNanos;

    public Ticker(Loop loop) {
        this.loop = loop;
        this.lastEndNanos = loop.nanoTime();
        for (Phase phase : Phase.values()) {
            requested.put(phase, new ArrayList<>());
        }
    }

    /** Makes a job, which does nothing until it is requested. */
    public Job job(Phase phase, Runnable work) {
        return new Job(requested.computeIfAbsent(phase, _ -> new ArrayList<>()), work);
    }

    private void schedule() {
        scheduled = true;
        long gap = Math.min(meanCostNanos * GAP_TO_COST_RATIO, LONGEST_GAP.toNanos());
        long wait = lastEndNanos + gap - loop.nanoTime();
        if (wait > 0) {
            loop.schedule(Duration.ofNanos(wait), this::tick);
        } else {
            loop.execute(this::tick);
        }
    }

    private void tick() {
        long start = loop.nanoTime();
        for (List<Job> jobs : requested.values()) {
            running.addAll(jobs);
            jobs.clear();
            for (Job job : running) {
                job.waiting = false;
                job.work.run();
            }
            running.clear();
        }
        lastEndNanos = loop.nanoTime();
        meanCostNanos += (lastEndNanos - start - meanCostNanos) / 8;
        scheduled = false;
        for (List<Job> jobs : requested.values()) {
            if (!scheduled && !jobs.isEmpty()) {
                schedule();
            }
        }
    }

    /** Work that runs once in a tick, however often it was requested. */
    public final class Job {
        private final List<Job> queue;
        private final Runnable work;
        private boolean waiting;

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
    }
}
