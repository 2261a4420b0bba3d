package larkspur.node;

import java.net.URI;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import larkspur.platform.Network;
import larkspur.transport.ClientLimits;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;

/** Makes a node's clients of the providers, one for each region. Use it on the loop. */
final class ProviderClients {
    private final ClusterSettings cluster;
    private final Trust trust;
    private final NettyLoop loop;
    private final RegionWatch watch;
    private final ListConfirmation list;

    ProviderClients(
            NodeSettings settings,
            ProviderRegions regions,
            ListConfirmation list,
            Trust trust,
            NettyLoop loop,
            Network network) {
        this.list = list;
        this.cluster = settings.cluster();
        this.trust = trust;
        this.loop = loop;
        this.watch = new RegionWatch(
                loop,
                network,
                InstantSource.system(),
                settings.id(),
                cluster.nodes().size(),
                regions.regions(),
                settings.id() < cluster.nodes().size() ? new RegionsFile(settings.dataDir()).writer() : _ -> {});
    }

    List<HttpClient> of(ProviderKind provider) {
        List<URI> urls = provider.in(cluster);
        ClientLimits limits = ClientLimits.ofProviderRegion(urls.size());
        return IntStream.range(0, urls.size())
                .mapToObj(index ->
                        list.guard(watch.watch(provider, index, new Http2Client(loop, urls.get(index), trust, limits))))
                .toList();
    }
}
