package larkspur.replication;

import io.microraft.RaftConfig;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Runs one group's MicroRaft tasks when told to, so that a call into MicroRaft is over before anything else happens. Its
 * settings are whole seconds, so its time runs fast: one of its seconds is two pulses, or 125 ms.
 */
final class RaftExecutor implements RaftNodeExecutor {
    private static final int RAFT_MILLIS_PER_PULSE = 500;
    private static final int PULSES_PER_RAFT_SECOND = 1000 / RAFT_MILLIS_PER_PULSE;
    private static final int SILENCE_RAFT_SECONDS = 9;

    /** Longer than the votes take between nodes whose syncs take 60 ms, or a sound election would be begun again. */
    private static final int SHORTEST_ELECTION_PULSES = 6;

    private static final int LONGEST_ELECTION_PULSES = 12;
    /** A node whose loop keeps running late gives its elections this many times as long. */
    private static final int STRAINED_SLOWNESS = 3;

    private final RaftClock pulse;
    private final RandomGenerator random;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final NavigableMap<Long, List<Runnable>> timers = new TreeMap<>();
    /** It starts late, because MicroRaft dates a heartbeat that never came at zero. */
    private long clockAheadPulses = 1000;

    RaftExecutor(RaftClock pulse, RandomGenerator random) {
        this.pulse = pulse;
        this.random = random;
    }

    /** A leader is given up after 1.1 s of silence, and a pre-vote is repeated after 125 ms. */
    static RaftConfig.RaftConfigBuilder timeouts() {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(1)
                .setLeaderHeartbeatTimeoutSecs(SILENCE_RAFT_SECONDS)
                .setLeaderElectionTimeoutMillis(RAFT_MILLIS_PER_PULSE + 1)
                .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE);
    }

    Clock clock() {
        InstantSource pulses =
                () -> Instant.ofEpochMilli((pulse.silenceClock() + clockAheadPulses) * RAFT_MILLIS_PER_PULSE);
        return pulses.withZone(ZoneOffset.UTC);
    }

    /** Runs a task that reads the clock, as if it had run so many pulses ago. */
    void backdate(long pulses, Runnable task) {
        clockAheadPulses -= pulses;
        task.run();
        clockAheadPulses += pulses;
    }

    /** Makes the leader's last heartbeat too old. Timers keep their places, and there are no leases that trust the clock. */
    void skipLeaderTimeout() {
        clockAheadPulses += SILENCE_RAFT_SECONDS * PULSES_PER_RAFT_SECOND;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public void submit(Runnable task) {
        // That task would count a leader's own copy before the log has synced it. Consensus does the counting.
        if (!(task instanceof FlushTask)) {
            tasks.add(task);
        }
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        long due = pulse.now() + Math.ceilDiv(unit.toMillis(delay), RAFT_MILLIS_PER_PULSE);
        if (task instanceof HeartbeatTask) {
            due -= due % PULSES_PER_RAFT_SECOND;
        } else if (task instanceof LeaderElectionTimeoutTask) {
            // MicroRaft's own jitter is less than a pulse, so a split vote would repeat itself.
            long wait = random.nextInt(SHORTEST_ELECTION_PULSES, LONGEST_ELECTION_PULSES + 1);
            due = pulse.now() + (pulse.isStrained() ? STRAINED_SLOWNESS * wait : wait);
        }
        if (task instanceof LeaderElectionTimeoutTask || task instanceof PreVoteTimeoutTask) {
            // A timer of an earlier try would end this one too, and set another. Their number would then only grow.
            timers.values().forEach(earlier -> earlier.removeIf(task.getClass()::isInstance));
        }
        timers.computeIfAbsent(due, _ -> new ArrayList<>()).add(task);
    }

    void queueDueTimers() {
        while (!timers.isEmpty() && timers.firstKey() <= pulse.now()) {
            tasks.addAll(timers.pollFirstEntry().getValue());
        }
    }

    void drain() {
        for (Runnable task; (task = tasks.poll()) != null; ) {
            task.run();
        }
    }
}
