package larkspur.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import larkspur.api.v1.OperationHealth;
import larkspur.api.v1.OperationHealth.Probe;
import larkspur.events.Operation;
import larkspur.platform.Loop;
import larkspur.transport.Batch;
import larkspur.transport.ForwardingClient;
import larkspur.transport.HttpClient;
import larkspur.transport.HttpRequest;
import larkspur.transport.HttpResponse;

/**
 * Records how each request to one region of a provider ends. Every request passes through here and is counted by its path, so an
 * operation is watched from its first call, whoever makes it.
 */
final class WatchedRegion extends ForwardingClient {
    static final String PATHS = "/v1/";

    /** No service makes it as a call of its own, but any call in doubt needs it. */
    static final String LOOK_UP = "lookup";

    /** The paths of the calls for an order. A GET of one is a health check. Any other GET is a call in its own right. */
    private static final Set<String> OF_ORDERS = Stream.concat(
                    Stream.of(Operation.values()).map(Operation::word), Stream.of(LOOK_UP))
            .map(PATHS::concat)
            .collect(Collectors.toUnmodifiableSet());

    /** The protocol's own ways to say no: a key that is in use, a list that has gone, and a fence that is not held. */
    private static final Set<Integer> REFUSALS_BY_PROTOCOL = Set.of(409, 410, 412);

    /** An adapter need not have health checks, or what a later release has added. If the cluster needs that, its own finding says so. */
    private static final Set<Integer> NOT_OFFERED = Set.of(404, 405, 501);

    private final Loop loop;
    private final String provider;
    private final int number;
    private final boolean regional;
    private final HttpClient client;
    private final Map<String, OperationRecord> byPath = new HashMap<>();

    WatchedRegion(Loop loop, String provider, int number, boolean regional, HttpClient client) {
        this.loop = loop;
        this.provider = provider;
        this.number = number;
        this.regional = regional;
        this.client = client;
    }

    @Override
    public void send(HttpRequest request, Duration timeout, Consumer<Result> callback) {
        String path = request.path();
        OperationRecord record = recordAt(path);
        boolean probes = request.method().equals("GET") && OF_ORDERS.contains(path);
        long sentNanos = loop.recentNanos();
        if (!probes) {
            record.sent(sentNanos);
        }
        client.send(request, timeout, result -> {
            if (probes) {
                noteProbe(record, result, sentNanos);
            } else {
                noteCall(record, result, path, sentNanos);
            }
            callback.accept(result);
        });
    }

    @Override
    protected HttpClient next() {
        return client;
    }

    @Override
    public void send(Batch batch, Duration timeout, Batch.Listener listener) {
        long sentNanos = loop.recentNanos();
        String[] paths = batch.paths();
        for (String path : paths) {
            recordAt(path).sent(sentNanos);
        }
        client.send(batch, timeout, (call, result) -> {
            noteCall(recordAt(paths[call]), result, paths[call], sentNanos);
            listener.ended(call, result);
        });
    }

    OperationRecord recordOf(String operation) {
        return recordAt(PATHS + operation);
    }

    boolean isThrottling() {
        return byPath.values().stream().anyMatch(record -> record.isThrottled(loop.recentNanos()));
    }

    /** Leaves out what is neither needed nor in use. */
    List<OperationHealth> report(Set<String> needed) {
        Map<String, OperationHealth.Builder> all = new TreeMap<>();
        needed.forEach(this::recordOf);
        byPath.forEach((path, record) -> all.put(path.replaceFirst(PATHS, ""), record.report(loop.nanoTime())));
        return all.entrySet().stream()
                .map(each -> each.getValue()
                        .setProvider(provider)
                        .setRegion(number)
                        .setRegional(regional)
                        .setOperation(each.getKey())
                        .setNeeded(needed.contains(each.getKey()))
                        .build())
                .filter(each ->
                        each.getNeeded() || each.getCalls() + each.getHanging() > 0 || each.getProbe() == Probe.FAILED)
                .toList();
    }

    private OperationRecord recordAt(String path) {
        OperationRecord record = byPath.get(path);
        return record != null ? record : byPath.computeIfAbsent(path, _ -> new OperationRecord());
    }

    private void noteCall(OperationRecord record, Result result, String path, long sentNanos) {
        record.ended(sentNanos);
        long now = loop.recentNanos();
        int status = statusOf(result);
        if (status == 202 || (status == 200 && isWholeObject(((HttpResponse) result).body()))) {
            record.answered(sentNanos, now);
        } else if (status == 429) {
            record.throttled(now);
        } else if (!REFUSALS_BY_PROTOCOL.contains(status)
                && (OF_ORDERS.contains(path) || !NOT_OFFERED.contains(status))
                && !isOwnFault(result, sentNanos)) {
            record.failed(causeOf(result), sentNanos, now);
        }
    }

    private void noteProbe(OperationRecord record, Result result, long sentNanos) {
        int status = statusOf(result);
        if (!isOwnFault(result, sentNanos)) {
            Probe probe = status == 200 || status == 429
                    ? Probe.PASSED
                    : NOT_OFFERED.contains(status) ? Probe.NOT_OFFERED : Probe.FAILED;
            record.probed(probe, causeOf(result), loop.recentNanos());
        }
    }

    /** A request that ran out of time while this node was frozen says nothing of the provider. */
    private boolean isOwnFault(Result result, long sentNanos) {
        return !(result instanceof HttpResponse)
                && loop.load().hasFrozenWithin(Duration.ofNanos(loop.recentNanos() - sentNanos));
    }

    private static int statusOf(Result result) {
        return result instanceof HttpResponse response ? response.status() : 0;
    }

    /** Looks only at both ends, which finds a proxy's page or a cut body. Any other unusable answer shows as work that is late. */
    private static boolean isWholeObject(byte[] body) {
        int first = 0;
        int last = body.length - 1;
        while (first < last && body[first] <= ' ') {
            first++;
        }
        while (last > first && body[last] <= ' ') {
            last--;
        }
        return first < last && body[first] == '{' && body[last] == '}';
    }

    /** Leaves the body out, since a provider may quote the payment token. */
    private static String causeOf(Result result) {
        return switch (result) {
            case HttpResponse response ->
                switch (response.status()) {
                    case 200 -> "was answered with something other than JSON";
                    case 401 -> "was answered 401, so the adapter refuses the node's --payment-key or --warehouse-key";
                    default -> "was answered " + response.status();
                };
            case NotSent(String cause) -> "was not sent: " + cause;
            case InDoubt(String cause) -> "was not answered: " + cause;
        };
    }
}
