package larkspur.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;
import larkspur.transport.NettyLoop;
import larkspur.transport.Trust;

/** Chooses a node for each request: by the map, which it keeps fresh, and around nodes that are down. It lives on the loop. */
final class Routes {
    private static final Duration TURN = Duration.ofMillis(50);
    private static final Duration REFRESH = Duration.ofSeconds(5);

    private static final Duration REFRESH_AFTER_ERROR = Duration.ofMillis(300);
    private static final Duration MAP_TIMEOUT = Duration.ofSeconds(2);

    /** A node that has missed some news gives an older map once. A cluster that was restored gives nothing else. */
    private static final int OLDER_MAPS_IGNORED = 2;

    private final NettyLoop loop;
    private final Trust trust;
    private final List<String> seeds;
    private final HttpRequest mapRequest;
    private final Map<String, Server> servers = new HashMap<>();

    /** By shard, the leader that a forwarding node last named. It outlasts a refresh, since a map may come from a node that doesn't know. */
    private final Map<Integer, String> namedLeaders = new HashMap<>();

    private volatile Topology topology;
    private long refreshAtNanos;
    private boolean refreshing;
    private boolean hurried;
    private boolean lastRefreshFailed;
    private int olderMapsInARow;
    private boolean closed;

    Routes(NettyLoop loop, Trust trust, List<String> seeds, HttpRequest mapRequest, Topology topology) {
        this.loop = loop;
        this.trust = trust;
        this.seeds = seeds;
        this.mapRequest = mapRequest;
        this.topology = topology;
        this.refreshAtNanos = loop.nanoTime() + jittered(REFRESH).toNanos();
        loop.execute(this::turn);
    }

    /** From half to one and a half times, so that clients which saw the same failure don't act together. */
    static Duration jittered(Duration mean) {
        return Duration.ofNanos(
                (long) (mean.toNanos() * ThreadLocalRandom.current().nextDouble(0.5, 1.5)));
    }

    Routes on(NettyLoop other) {
        return new Routes(other, trust, seeds, mapRequest, topology);
    }

    Topology topology() {
        return topology;
    }

    Server server(String node) {
        return servers.computeIfAbsent(node, url -> new Server(loop, url, trust, isUnproven(url)));
    }

    boolean usable(String node) {
        Server server = servers.get(node);
        return server == null ? !isUnproven(node) || server(node).usable() : server.usable();
    }

    /** A client that was given only addresses which the map lacks, such as a load balancer's, may have no path to the nodes themselves. */
    private boolean isUnproven(String node) {
        return !seeds.contains(node) && seeds.stream().noneMatch(topology.nodes()::contains);
    }

    private List<String> usableProxies() {
        return usableOf(seeds.stream().filter(seed -> !topology.nodes().contains(seed)));
    }

    /** The first of the customer's nodes that is up and not avoided. They learn of a new leader before any stranger does. */
    String choose(String customer, String avoided) {
        List<String> own = topology.nodesOf(customer);
        String named = namedLeaders.get(topology.shardOf(customer));
        if (named != null && own.contains(named) && !named.equals(avoided) && usable(named)) {
            return named;
        }
        for (String node : own) {
            if (!node.equals(avoided) && usable(node)) {
                return node;
            }
        }
        return own.stream().filter(this::usable).findFirst().orElseGet(() -> anyOther(own));
    }

    private String anyOther(List<String> own) {
        List<String> proxies = usableProxies();
        return any(
                proxies.isEmpty() ? usableOf(topology.nodes().stream()) : proxies,
                isUnproven(own.getFirst())
                        ? Stream.concat(seeds.stream(), own.stream()).toList()
                        : own);
    }

    /** A node that has forwarded a request names the leader in its answer. */
    void learnFrom(HttpClient.Result result, int shard) {
        String leader =
                result instanceof HttpResponse response ? response.headers().get("larkspur-leader") : null;
        if (leader != null) {
            topology.nodeNumbered(leader).ifPresent(node -> namedLeaders.put(shard, node));
        }
    }

    /** However many requests fail, one asks for the map, and not at once. */
    void refreshSoon() {
        if (!hurried) {
            hurried = true;
            long soon = loop.nanoTime() + jittered(REFRESH_AFTER_ERROR).toNanos();
            refreshAtNanos = soon - refreshAtNanos < 0 ? soon : refreshAtNanos;
        }
    }

    boolean closed() {
        return closed;
    }

    void close() {
        closed = true;
        List.copyOf(servers.values()).forEach(Server::close);
    }

    private void turn() {
        if (closed) {
            return;
        }
        servers.values().removeIf(server -> !server.watch());
        if (!refreshing && loop.nanoTime() - refreshAtNanos >= 0) {
            refresh();
        }
        loop.schedule(TURN, this::turn);
    }

    /** Asks a node that is in use, which needs no new connection. If all are down or one has failed, it tries any that it has heard of. */
    private void refresh() {
        refreshing = true;
        hurried = false;
        refreshAtNanos = loop.nanoTime() + jittered(REFRESH).toNanos();
        List<String> known = topology.nodes();
        List<String> inUse = usableOf(known.stream().filter(servers::containsKey));
        String node = any(
                inUse.isEmpty() ? usableProxies() : lastRefreshFailed ? List.of() : inUse,
                Stream.concat(known.stream(), seeds.stream()).toList());
        server(node).send(topology.unlessCurrent(mapRequest), MAP_TIMEOUT, answer -> {
            refreshing = false;
            if (answer instanceof HttpResponse response && response.status() == HttpResponse.NOT_MODIFIED) {
                lastRefreshFailed = false;
                olderMapsInARow = 0;
                return;
            }
            Optional<Topology> map = Topology.of(answer);
            lastRefreshFailed = map.isEmpty();
            map.ifPresentOrElse(found -> consider(found, inUse.isEmpty()), this::refreshSoon);
        });
    }

    private void consider(Topology map, boolean allDown) {
        if (map.olderThan(topology) && !allDown && olderMapsInARow++ < OLDER_MAPS_IGNORED) {
            refreshSoon();
        } else {
            topology = map;
            olderMapsInARow = 0;
        }
    }

    private List<String> usableOf(Stream<String> nodes) {
        return nodes.filter(this::usable).toList();
    }

    private static String any(List<String> preferred, List<String> otherwise) {
        List<String> nodes = preferred.isEmpty() ? otherwise : preferred;
        return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    }
}
