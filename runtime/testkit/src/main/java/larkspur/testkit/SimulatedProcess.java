package larkspur.testkit;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Ticker;

/** One life of a node, from its start until it is killed. */
public final class SimulatedProcess {

    private final int node;
    private final SimulatedLoop loop;
    private final Ticker ticker;
    private final SimulatedNetwork wires;
    private final Network network;

    SimulatedProcess(int node, SimulatedLoop loop, SimulatedNetwork wires, Supplier<Duration> tickPeriod) {
        this.node = node;
        this.loop = loop;
        this.ticker = new Ticker(loop, tickPeriod);
        this.wires = wires;
        this.network = wires.attach(node, loop, ticker);
    }

    public int node() {
        return node;
    }

    public Loop loop() {
        return loop;
    }

    /** Hands over what a task throws to end its process. Without a handler that fails the simulation. */
    public void onHalt(Consumer<IllegalStateException> handler) {
        loop.onHalt(handler);
    }

    /** Runs the task if a fault of the disk ends the process. */
    public void afterFailingOnItsDisk(Runnable task) {
        loop.afterFailingOnItsDisk(task);
    }

    public Ticker ticker() {
        return ticker;
    }

    public Network network() {
        return network;
    }

    /** Runs no task until {@link #resume}. Its clock goes on, and timers and messages pile up, as in a long collection. */
    public void pause() {
        loop.pause();
    }

    public void resume() {
        loop.resume();
    }

    /** The task that is running takes this long, so no other runs until then. Work takes no time otherwise. */
    public void spend(Duration time) {
        loop.spend(time);
    }

    /** From now on, each reading of the clock takes this long. More work reads it more often, so the process can run short of CPU. */
    public void setCostOfWork(Duration cost) {
        loop.setCostOfWork(cost);
    }

    /** Runs another thread's work on a machine that stalls: the loop is late by this much, and works as long again before it hears the outcome. */
    void runInStall(Duration stall, Runnable work) {
        loop.spend(stall);
        loop.hearLate(stall.multipliedBy(2), work);
    }

    /** Its loop seems never to sleep, as under overload, though its tasks run on time. */
    public void setSaturated(boolean saturated) {
        loop.setSaturated(saturated);
    }

    /** Runs nothing more, and sends nothing that it had not flushed. Its peers soon find its port closed. */
    public void kill() {
        if (isAlive()) {
            vanish();
            wires.close(network);
        }
    }

    /** The same, but its machine falls silent too. */
    public void vanish() {
        loop.kill();
    }

    public boolean isAlive() {
        return !loop.isDead();
    }
}
