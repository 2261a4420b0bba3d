package larkspur.node;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import larkspur.node.ProviderConnector.Connection;
import larkspur.platform.Loop;
import larkspur.transport.ForwardingClient;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's clients of one provider, one for each region. They send nothing until they are opened with the cluster's list, and they follow
 * that list to new addresses. Use it on the loop.
 */
final class ProviderRoute {
    private static final Logger LOG = LoggerFactory.getLogger(ProviderRoute.class);

    private final Loop loop;
    private final ProviderKind provider;
    private final ProviderConnector connector;
    private final List<RegionClient> regions = new ArrayList<>();
    /** Requests that came while the route was shut. At a first start that lasts a moment, and they should not count as failures. */
    private final Set<Runnable> waiting = new LinkedHashSet<>();

    private RegionUrls list;
    private boolean open;

    /** @param list fixes the number of regions for as long as the node runs */
    ProviderRoute(Loop loop, ProviderKind provider, ProviderConnector connector, RegionUrls list) {
        this.loop = loop;
        this.provider = provider;
        this.connector = connector;
        this.list = list;
        list.urls().forEach(url -> regions.add(new RegionClient(url)));
    }

    ProviderKind provider() {
        return provider;
    }

    List<HttpClient> clients() {
        return List.copyOf(regions);
    }

    /** The one that it last called, or else the one that the node was started with. */
    RegionUrls list() {
        return list;
    }

    boolean isOpen() {
        return open;
    }

    /** Sends requests to these addresses from now on. The list must {@linkplain RegionUrls#fits fit} the present one. */
    void open(RegionUrls next) {
        if (!next.equals(list)) {
            LOG.info("Taking up the cluster's {} {}", provider.option, next.text());
            list = next;
            List<URI> urls = next.urls();
            for (int number = 0; number < urls.size(); number++) {
                regions.get(number).moveTo(urls.get(number));
            }
        }
        open = true;
        List<Runnable> released = List.copyOf(waiting);
        waiting.clear();
        released.forEach(Runnable::run);
    }

    void shut() {
        open = false;
    }

    private final class RegionClient extends ForwardingClient {
        private URI url;
        private Connection connection;

        RegionClient(URI url) {
            this.url = url;
            this.connection = connector.open(provider, url, list.entries().size());
        }

        void moveTo(URI next) {
            if (!next.equals(url)) {
                connection.close().run();
                url = next;
                connection = connector.open(provider, next, regions.size());
            }
        }

        @Override
        public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
            if (open) {
                connection.client().send(request, timeout, callback);
                return;
            }
            Duration half = timeout.dividedBy(2);
            Runnable later = () -> connection.client().send(request, half, callback);
            waiting.add(later);
            loop.schedule(half, () -> {
                if (waiting.remove(later)) {
                    callback.accept(new NotSent("this node's " + provider.option + " is not the cluster's yet"));
                }
            });
        }

        @Override
        protected HttpClient next() {
            return connection.client();
        }

        @Override
        public boolean takesBatches() {
            return open && super.takesBatches();
        }
    }
}
