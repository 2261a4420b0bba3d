package larkspur.platform;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A node's jobs that run again and again. The health report judges each by the age of its last success, so one that fails, hangs or has
 * stopped shows alike. For the loop's thread.
 */
public final class PeriodicJobs {
    /**
     * A job that has had no success for longer than its patience.
     *
     * @param error what it has last met, or ""
     */
    public record Late(String name, Duration age, String error) {}

    /** Tells of one job's outcomes. Having nothing to do is a success. */
    public final class Job {
        private final String name;
        private final Duration patience;
        private long succeededNanos = loop.nanoTime();
        private String error = "";

        private Job(String name, Duration patience) {
            this.name = name;
            this.patience = patience;
        }

        public void succeeded() {
            succeededNanos = loop.nanoTime();
            error = "";
        }

        public void failed(String cause) {
            error = cause;
        }

        private Duration age() {
            return Duration.ofNanos(loop.nanoTime() - succeededNanos);
        }
    }

    private final Loop loop;
    private final List<Job> jobs = new ArrayList<>();

    public PeriodicJobs(Loop loop) {
        this.loop = loop;
    }

    /** Adds a job under a name for operators, such as "the reading of returned refunds". */
    public Job add(String name, Duration patience) {
        jobs.add(new Job(name, patience));
        return jobs.getLast();
    }

    public List<Late> late() {
        return jobs.stream()
                .filter(job -> job.age().compareTo(job.patience) > 0)
                .map(job -> new Late(job.name, job.age(), job.error))
                .toList();
    }
}
