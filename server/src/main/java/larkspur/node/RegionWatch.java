package larkspur.node;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;
import larkspur.node.v1.AnsweredCall;
import larkspur.node.v1.Region;
import larkspur.node.v1.Regions;
import larkspur.platform.Loop;
import larkspur.platform.Network;
import larkspur.platform.Network.Topic;
import larkspur.providers.CallSampler;
import larkspur.providers.KnownCall;
import larkspur.transport.HttpClient;

/**
 * Keeps a recent answered call for each region, which a {@linkplain RegionMoves new address} must find. A node calls only the regions
 * of the shards that it leads, so it passes what it knows to the next founders, and they pass it on.
 */
final class RegionWatch {
    /** For a founder that was away when the news came. */
    private static final Duration REPEAT = Duration.ofSeconds(5);

    /** So that one founder that is down doesn't break the ring. */
    private static final int LISTENERS = 2;

    private final Loop loop;
    private final Network network;
    private final InstantSource clock;
    private final int node;
    private final int founders;
    private final Consumer<Regions> store;
    private Regions known;

    /** Make it on the loop. */
    RegionWatch(
            Loop loop,
            Network network,
            InstantSource clock,
            int node,
            int founders,
            Regions known,
            Consumer<Regions> store) {
        this.loop = loop;
        this.network = network;
        this.clock = clock;
        this.node = node;
        this.founders = founders;
        this.known = known;
        this.store = store;
        network.listen(Topic.PROVIDER_REGIONS, (_, message) -> hear(Regions.parseFrom(message)));
        loop.schedule(REPEAT, this::repeat);
    }

    HttpClient watch(ProviderKind provider, int index, HttpClient client) {
        return new CallSampler(
                client,
                loop,
                // A call waits for its fence, so a mistyped address gets none and can still be corrected.
                () -> change(regions -> provider.in(regions, index).setCalled(true)),
                call -> change(regions -> provider.in(regions, index).setAnswered(stamp(call))));
    }

    private AnsweredCall stamp(KnownCall call) {
        return AnsweredCall.newBuilder()
                .setOrder(call.order())
                .setCustomer(call.customer())
                .setKey(call.key())
                .setAt(clock.millis())
                .build();
    }

    /** Nodes with another number of regions don't connect. */
    private void hear(Regions news) {
        change(regions -> {
            for (ProviderKind provider : ProviderKind.values()) {
                List<Region> theirs = provider.in(news);
                for (int index = 0; index < theirs.size(); index++) {
                    merge(provider.in(regions, index), theirs.get(index));
                }
            }
        });
    }

    /** Taking only a much later call keeps a large fleet from passing on, and storing, every node's sample. */
    private static void merge(Region.Builder own, Region theirs) {
        own.setCalled(own.getCalled() || theirs.getCalled());
        long newerBy = theirs.getAnswered().getAt() - own.getAnswered().getAt();
        if (theirs.hasAnswered() && (!own.hasAnswered() || newerBy >= CallSampler.PERIOD.toMillis())) {
            own.setAnswered(theirs.getAnswered());
        }
    }

    private void change(Consumer<Regions.Builder> change) {
        Regions.Builder regions = known.toBuilder();
        change.accept(regions);
        if (!regions.build().equals(known)) {
            known = regions.build();
            store.accept(known);
            tell();
        }
    }

    private void repeat() {
        tell();
        loop.schedule(REPEAT, this::repeat);
    }

    private void tell() {
        for (int step = 1; step <= LISTENERS; step++) {
            int founder = (node + step) % founders;
            if (founder != node) {
                network.send(founder, Topic.PROVIDER_REGIONS, known);
            }
        }
    }
}
