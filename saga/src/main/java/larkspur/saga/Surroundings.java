package larkspur.saga;

import java.time.InstantSource;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Ticker;

/** All that the runtime takes from the world, but for stores and providers. A simulation supplies seeded ones. */
public record Surroundings(
        int node, Loop loop, Ticker ticker, Network network, InstantSource wallClock, RandomGenerator random) {}
