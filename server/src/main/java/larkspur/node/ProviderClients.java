package larkspur.node;

import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import larkspur.platform.Network;
import larkspur.transport.ClientLimits;
import larkspur.transport.Http2Client;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.NettyLoop;

/** Makes a node's clients of the providers, one for each region. Use it on the loop. */
final class ProviderClients {
    private final ClusterSettings cluster;
    private final ProviderAccess access;
    private final NettyLoop loop;
    private final RegionWatch watch;
    private final ListConfirmation list;
    private final List<RegionClient> clients = new ArrayList<>();

    ProviderClients(
            NodeSettings settings,
            ProviderRegions regions,
            ListConfirmation list,
            ProviderAccess access,
            NettyLoop loop,
            Network network) {
        this.list = list;
        this.cluster = settings.cluster();
        this.access = access;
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
        List<RegionClient> made = IntStream.range(0, provider.in(cluster).size())
                .mapToObj(index -> new RegionClient(provider, index))
                .toList();
        clients.addAll(made);
        return made.stream().map(list::guard).toList();
    }

    /** Later calls go to these settings' addresses, which must lead to the same records. */
    void moveTo(ClusterSettings settings) {
        clients.forEach(client -> client.moveTo(settings));
    }

    private final class RegionClient implements HttpClient {
        private final ProviderKind provider;
        private final int index;
        private URI url;
        private Http2Client connections;
        private HttpClient client;

        RegionClient(ProviderKind provider, int index) {
            this.provider = provider;
            this.index = index;
            this.url = provider.in(cluster).get(index);
            connect();
        }

        void moveTo(ClusterSettings settings) {
            URI next = provider.in(settings).get(index);
            if (!next.equals(url)) {
                connections.closeWhenIdle();
                url = next;
                connect();
            }
        }

        private void connect() {
            ClientLimits limits =
                    ClientLimits.ofProviderRegion(provider.in(cluster).size()).withLongLookUps();
            connections = new Http2Client(loop, url, access.trust(), limits);
            client = watch.watch(provider, index, access.withKey(provider, connections));
        }

        @Override
        public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
            client.send(request, timeout, callback);
        }

        @Override
        public int concurrency() {
            return client.concurrency();
        }
    }
}
