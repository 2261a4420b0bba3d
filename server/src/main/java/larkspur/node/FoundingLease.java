package larkspur.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import larkspur.directory.ClusterMap;
import larkspur.directory.FounderAgreement;
import larkspur.engine.fence.DirectoryLease;
import larkspur.engine.fence.MapLease;
import larkspur.engine.fence.Region;
import larkspur.node.ProviderConnector.Connection;
import larkspur.providers.HttpWitness;

/**
 * The directory's lease, for a map that may not list the providers yet. Only a working directory can list them, and after a cold start it
 * works only once it has read its lease. So until the founders have agreed, the node reads it at the addresses in its own options. Reading
 * changes nothing there.
 */
record FoundingLease(DirectoryLease lease, ClusterMap clusterMap, ProviderConnector connector, ClusterSettings options)
        implements MapLease {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    @Override
    public Reading read(int eraBegan) {
        if (FounderAgreement.isReached(clusterMap)) {
            return lease.read(eraBegan);
        }
        List<Connection> opened = new ArrayList<>();
        return lease.readAt(
                eraBegan,
                lease.regions().stream().map(region -> connect(region, opened)).toList(),
                () -> opened.forEach(connection -> connection.close().run()));
    }

    private Region connect(Region region, List<Connection> opened) {
        ProviderKind provider = ProviderKind.valueOf(region.provider().toUpperCase(Locale.ROOT));
        opened.add(connector.open(provider, provider.in(options).urls().get(region.number()), 1));
        return new Region(
                region.provider(),
                region.number(),
                new HttpWitness(opened.getLast().client(), TIMEOUT));
    }

    @Override
    public Runnable hold(Supplier<Extent> extent) {
        return lease.hold(extent);
    }
}
