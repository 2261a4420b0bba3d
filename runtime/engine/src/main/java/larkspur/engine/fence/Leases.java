package larkspur.engine.fence;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import larkspur.platform.Feature;
import larkspur.platform.Loop;

/** A node's {@link RegionLeases}, one for each region of each provider. */
public final class Leases {
    private final Loop loop;
    private final IntSupplier clusterVersion;
    private final Map<String, RegionLeases> byRegion = new HashMap<>();

    public Leases(Loop loop, IntSupplier clusterVersion) {
        this.loop = loop;
        this.clusterVersion = clusterVersion;
    }

    /** The first call for a region begins to watch it. Make that call as the node starts, so that a lease runs out during the start. */
    public RegionLeases at(Region region) {
        return byRegion.computeIfAbsent(region.name(), _ -> new RegionLeases(loop, region.witness()));
    }

    /** Whether every adapter keeps leases and every leader renews them. Only then can one witness speak for another that is down. */
    boolean areEverywhere() {
        return Feature.LEASE.isOnAt(clusterVersion.getAsInt());
    }
}
