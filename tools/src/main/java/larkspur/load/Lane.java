package larkspur.load;

import java.util.List;
import java.util.stream.IntStream;
import larkspur.client.ApiRequests;
import larkspur.client.ClientException;
import larkspur.client.Router;
import larkspur.client.Topology;
import larkspur.transport.NettyLoop;

/**
 * A thread and the customers that it serves. They are a range of buckets, as for a tier of routing proxies, so a node hears
 * from few lanes however many there are, and each packet carries many requests.
 */
record Lane(Part customers, NettyLoop loop, Router router) {
    /** Keeps a thread about half busy. */
    private static final int REQUESTS_A_SECOND = 20_000;

    static Lane open(Part customers, Target target) {
        NettyLoop loop = new NettyLoop("load-" + customers.number());
        try {
            return new Lane(
                    customers,
                    loop,
                    Router.connect(loop, target.nodes(), target.trust(), new ApiRequests(target.storefrontKey())));
        } catch (ClientException e) {
            loop.close();
            throw e;
        }
    }

    void close() {
        router.close();
        loop.close();
    }

    /** As few as will do; or a few more if each then has whole shards, since a shard that is split has two connections. */
    static List<Part> split(Part part, double requestsASecond, Topology map, int cores) {
        int needed = Math.clamp((long) Math.ceil(requestsASecond / REQUESTS_A_SECOND), 1, cores);
        int shards = map.shardsBetween(part.firstBucket(), part.endBucket()).size();
        int lanes = IntStream.rangeClosed(needed, Math.min(cores, 2 * needed))
                .filter(count -> shards % count == 0)
                .findFirst()
                .orElse(needed);
        return IntStream.rangeClosed(1, lanes)
                .mapToObj(lane -> new Part((part.number() - 1) * lanes + lane, part.of() * lanes))
                .toList();
    }

    static List<String> leaders(Topology map, Part customers) {
        return map.shardsBetween(customers.firstBucket(), customers.endBucket()).stream()
                .map(List::getFirst)
                .distinct()
                .toList();
    }
}
