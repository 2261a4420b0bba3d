package larkspur.providers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import larkspur.engine.calls.LedgerSource;
import larkspur.engine.gate.Gate;
import larkspur.platform.Buckets;
import larkspur.platform.Loop;
import larkspur.platform.ShardMap;
import larkspur.platform.Ticker;
import larkspur.transport.HttpClient;

/**
 * A node's gates to one provider: one for each region, so that a region's outage or capacity holds up no other. A shard whose
 * customers are in several regions has a gate for just those.
 */
public final class RegionGates {
    private final List<HttpProvider> providers = new ArrayList<>();
    private final List<LedgerSource> byShard = new ArrayList<>();
    private final Map<List<Integer>, LedgerSource> byRegions = new LinkedHashMap<>();

    /** @param serving how many of the regions, from the first, have customers */
    public RegionGates(
            String name,
            List<HttpClient> regions,
            int serving,
            int shards,
            Duration callTimeout,
            IntSupplier clusterVersion,
            Function<Gate.Endpoint, Gate> newGate) {
        List<List<Integer>> regionsOfShards = IntStream.range(0, shards)
                .mapToObj(shard -> regionsOf(shard, shards, serving))
                .toList();
        int[] gatesTo = new int[regions.size()];
        regionsOfShards.stream().distinct().flatMap(List::stream).forEach(region -> gatesTo[region]++);
        for (List<Integer> own : regionsOfShards) {
            byShard.add(byRegions.computeIfAbsent(own, _ -> {
                List<HttpClient> clients = own.stream().map(regions::get).toList();
                HttpProvider provider = new HttpProvider(name, regions, serving, own, callTimeout, clusterVersion);
                providers.add(provider);
                int sharing =
                        own.stream().mapToInt(region -> gatesTo[region]).max().orElseThrow();
                return new LedgerSource(provider, newGate.apply(new Endpoint(provider, clients, sharing)));
            }));
        }
    }

    /** A shard that has been split off keeps the regions of its root, at all of which the family has its fences. */
    public LedgerSource of(int shard) {
        return byShard.get(ShardMap.unsplit(byShard.size()).rootOf(shard));
    }

    /** See {@link HttpProvider#sendBatches}. */
    public RegionGates withBatches(Loop loop, Ticker ticker) {
        providers.forEach(provider -> provider.sendBatches(loop, ticker));
        return this;
    }

    /** For the calls that are made from now on. */
    public void setCallTimeout(Duration timeout) {
        providers.forEach(provider -> provider.setTimeout(timeout));
    }

    /** Of all the gates together. */
    public Gate.Status status() {
        return byRegions.values().stream()
                .map(source -> source.gate().status())
                .reduce(Gate.Status::and)
                .orElseThrow();
    }

    private static List<Integer> regionsOf(int shard, int shards, int regions) {
        int first = Buckets.shardOf(firstBucket(shard, shards), regions);
        int last = Buckets.shardOf(firstBucket(shard + 1, shards) - 1, regions);
        return IntStream.rangeClosed(first, last).boxed().toList();
    }

    private static int firstBucket(int shard, int shards) {
        return (int) Math.ceilDiv((long) shard * Buckets.COUNT, shards);
    }

    /** @param sharing how many gates use the same connections */
    private record Endpoint(HttpProvider provider, List<HttpClient> clients, int sharing) implements Gate.Endpoint {
        @Override
        public void checkHealth(String operation, Consumer<Boolean> callback) {
            provider.ping(() -> operation, callback);
        }

        @Override
        public Duration callTimeout() {
            return provider.timeout();
        }

        @Override
        public int concurrency() {
            int least = Integer.MAX_VALUE;
            for (int index = 0; index < clients.size(); index++) {
                least = Math.min(least, clients.get(index).concurrency());
            }
            return Math.max(1, least / sharing);
        }
    }
}
