package larkspur.saga.transactions;

import java.time.InstantSource;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.platform.MemoryBudget;
import larkspur.platform.Network;
import larkspur.platform.Ticker;

/** All that the runtime takes from the world, but for stores and providers. A simulation supplies seeded ones. */
public record Surroundings(
        int node,
        Loop loop,
        Ticker ticker,
        Network network,
        InstantSource wallClock,
        RandomGenerator random,
        MemoryBudget budget,
        Drill drill,
        ProviderTime providerTime) {
    /** With a provider whose clock is this node's. */
    public Surroundings(
            int node,
            Loop loop,
            Ticker ticker,
            Network network,
            InstantSource wallClock,
            RandomGenerator random,
            MemoryBudget budget,
            Drill drill) {
        this(node, loop, ticker, network, wallClock, random, budget, drill, _ -> wallClock.millis());
    }

    /** With the budget of the default heap, whatever this process has. */
    public Surroundings(
            int node, Loop loop, Ticker ticker, Network network, InstantSource wallClock, RandomGenerator random) {
        this(
                node,
                loop,
                ticker,
                network,
                wallClock,
                random,
                new MemoryBudget(MemoryBudget.DEFAULT_HEAP_BYTES),
                Drill.NONE);
    }

    public Surroundings with(Drill other) {
        return new Surroundings(node, loop, ticker, network, wallClock, random, budget, other, providerTime);
    }

    public Surroundings withProviderTime(ProviderTime time) {
        return new Surroundings(node, loop, ticker, network, wallClock, random, budget, drill, time);
    }
}
