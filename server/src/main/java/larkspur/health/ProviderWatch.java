package larkspur.health;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import larkspur.api.v1.OperationHealth;
import larkspur.engine.ProviderOperation;
import larkspur.platform.Loop;
import larkspur.transport.Headers;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;

/** Watches a node's requests to the providers, and sends a health check for each operation of which its calls have shown nothing lately. */
public final class ProviderWatch {
    private static final Duration PROBE_PERIOD = Duration.ofSeconds(5);

    /** A provider that is short of capacity needs it for orders. */
    private static final Duration PERIOD_WHEN_THROTTLED = Duration.ofSeconds(12);

    /** Two probes that hang must end soon enough to name an outage within 15 s of its start. */
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** In a larger cluster each node probes less often, so that a region gets as many probes as from this many nodes. */
    private static final int PROBING_NODES = 4;

    private static final Headers UNCACHED = Headers.of("cache-control", "no-cache");

    private final Loop loop;
    private final RandomGenerator random;
    private final Map<String, List<WatchedRegion>> regions = new TreeMap<>();
    private final Map<ProviderOperation, Long> dueNanos = new HashMap<>();
    private final Set<ProviderOperation> probing = new HashSet<>();

    public ProviderWatch(Loop loop, RandomGenerator random) {
        this.loop = loop;
        this.random = random;
    }

    /** Returns the clients to use in place of these. */
    public List<HttpClient> watch(String provider, List<HttpClient> clients) {
        List<WatchedRegion> watched = IntStream.range(0, clients.size())
                .mapToObj(number -> new WatchedRegion(loop, provider, number, clients.size() > 1, clients.get(number)))
                .toList();
        regions.put(provider, watched);
        return List.copyOf(watched);
    }

    /** Sends the probes that are due, and reports on every region. */
    List<OperationHealth> look(Collection<ProviderOperation> called, int nodes) {
        Set<ProviderOperation> needed = new LinkedHashSet<>(called);
        called.forEach(
                each -> needed.add(new ProviderOperation(each.provider(), each.region(), WatchedRegion.LOOK_UP)));
        dueNanos.keySet().retainAll(needed);
        needed.forEach(operation -> probeIfDue(operation, nodes));

        List<OperationHealth> report = new ArrayList<>();
        regions.forEach((provider, all) -> IntStream.range(0, all.size())
                .forEach(number -> report.addAll(all.get(number)
                        .report(needed.stream()
                                .filter(each -> each.provider().equals(provider) && each.region() == number)
                                .map(ProviderOperation::operation)
                                .collect(Collectors.toSet())))));
        return report;
    }

    private void probeIfDue(ProviderOperation operation, int nodes) {
        List<WatchedRegion> all = Objects.requireNonNull(regions.get(operation.provider()));
        WatchedRegion region = all.get(operation.region());
        long now = loop.nanoTime();
        long period = PROBE_PERIOD.toNanos() * Math.max(1, nodes / (PROBING_NODES * all.size()));
        long due = dueNanos.computeIfAbsent(
                operation, _ -> period == PROBE_PERIOD.toNanos() ? now : now + random.nextLong(period));
        if (now - due < 0) {
            return;
        }
        if (!region.recordOf(operation.operation()).wasAnsweredWithin(PROBE_PERIOD, now)) {
            probe(operation, region);
        } else if (period == PROBE_PERIOD.toNanos()) {
            return;
        }
        dueNanos.put(
                operation, now + (region.isThrottling() ? Math.max(period, PERIOD_WHEN_THROTTLED.toNanos()) : period));
    }

    private void probe(ProviderOperation operation, WatchedRegion region) {
        if (probing.add(operation)) {
            region.send(HttpRequest.get(WatchedRegion.PATHS + operation.operation(), UNCACHED), PROBE_TIMEOUT, _ -> {
                probing.remove(operation);
                if (region.recordOf(operation.operation()).isSuspect()) {
                    dueNanos.computeIfPresent(operation, (_, _) -> loop.nanoTime());
                }
            });
        }
    }
}
