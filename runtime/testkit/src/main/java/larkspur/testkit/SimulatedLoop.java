package larkspur.testkit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import larkspur.platform.LoadMonitor;
import larkspur.platform.Loop;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;

/** One process's tasks, in the order in which they fell due. */
final class SimulatedLoop implements Loop {
    private final Simulation simulation;
    private final long originNanos;
    private final Queue<Runnable> due = new ArrayDeque<>();
    private Consumer<IllegalStateException> onHalt = halt -> {
        throw halt;
    };
    private Runnable afterFailingOnItsDisk = () -> {};
    private @Nullable LoadMonitor load;
    private long busyUntilNanos;
    private long costNanos;
    private long workedUntilNanos = Long.MIN_VALUE;
    private long handOverNanos;
    private boolean saturated;
    private boolean paused;
    private boolean dead;

    SimulatedLoop(Simulation simulation, long originNanos) {
        this.simulation = simulation;
        this.originNanos = originNanos;
        this.busyUntilNanos = worldNanos();
    }

    @Override
    public long nanoTime() {
        if (costNanos > 0) {
            spend(Duration.ofNanos(costNanos));
            workedUntilNanos = busyUntilNanos;
        }
        return recentNanos();
    }

    @Override
    public long recentNanos() {
        return Math.max(worldNanos(), workedUntilNanos);
    }

    private long worldNanos() {
        return originNanos + simulation.nowNanos();
    }

    void setCostOfWork(Duration cost) {
        costNanos = cost.toNanos();
    }

    @Override
    public LoadMonitor load() {
        if (load == null) {
            wake();
            load = new LoadMonitor(this);
        }
        return load;
    }

    @Override
    public void execute(Runnable task) {
        if (handOverNanos > 0) {
            simulation.after(handOverNanos, () -> execute(task));
        } else if (!dead) {
            due.add(task);
            simulation.after(0, this::runOne);
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        Scheduled scheduled = new Scheduled(task);
        long aheadNanos = recentNanos() - worldNanos();
        simulation.after(aheadNanos + delay.toNanos(), () -> execute(scheduled));
        return scheduled;
    }

    private void runOne() {
        if (busyUntilNanos > worldNanos()) {
            simulation.after(busyUntilNanos - worldNanos(), this::runOne);
        } else if (!paused && !due.isEmpty()) {
            wake();
            try {
                due.remove().run();
            } catch (SimulatedDisk.PowerCut | StorageFailure failure) {
                if (!SimulatedDisk.wasAskedFor(failure)) {
                    throw failure;
                }
                // The process died, or halted, in the middle of its task.
                kill();
                afterFailingOnItsDisk.run();
            } catch (IllegalStateException halt) {
                onHalt.accept(halt);
            }
        }
    }

    /** Runs another thread's work. What that hands to the loop arrives only after the delay. */
    void hearLate(Duration delay, Runnable work) {
        handOverNanos = delay.toNanos();
        work.run();
        handOverNanos = 0;
    }

    void onHalt(Consumer<IllegalStateException> handler) {
        onHalt = handler;
    }

    void afterFailingOnItsDisk(Runnable task) {
        afterFailingOnItsDisk = task;
    }

    private void wake() {
        if (busyUntilNanos < worldNanos()) {
            if (load != null && !paused && !saturated) {
                load.slept(busyUntilNanos, worldNanos());
            }
            busyUntilNanos = worldNanos();
        }
    }

    void spend(Duration time) {
        wake();
        busyUntilNanos += time.toNanos();
    }

    void setSaturated(boolean saturated) {
        wake();
        this.saturated = saturated;
    }

    void pause() {
        wake();
        paused = true;
    }

    void resume() {
        wake();
        paused = false;
        due.forEach(_ -> simulation.after(0, this::runOne));
    }

    void kill() {
        dead = true;
        due.clear();
    }

    boolean isDead() {
        return dead;
    }

    private static final class Scheduled implements Timer, Runnable {
        private final Runnable task;
        private boolean cancelled;

        Scheduled(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (!cancelled) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
        }
    }
}
