package larkspur.node;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import larkspur.directory.Directory;
import larkspur.platform.Loop;

/** A node's routes to both providers. Use it on the loop. */
public final class ProviderRoutes {
    private final Loop loop;
    private final ProviderRoute payment;
    private final ProviderRoute warehouse;
    private final List<ProviderAddresses> addresses = new ArrayList<>();

    ProviderRoutes(Loop loop, ProviderConnector connector, ClusterSettings options) {
        this.loop = loop;
        this.payment = new ProviderRoute(loop, ProviderKind.PAYMENT, connector, ProviderKind.PAYMENT.in(options));
        this.warehouse = new ProviderRoute(loop, ProviderKind.WAREHOUSE, connector, ProviderKind.WAREHOUSE.in(options));
    }

    ProviderRoute payment() {
        return payment;
    }

    ProviderRoute warehouse() {
        return warehouse;
    }

    /** Keeps both routes at the cluster's addresses from now on. */
    void follow(LiveSettings live, Directory directory, AddressCheck check, InstantSource clock) {
        for (ProviderRoute route : List.of(payment, warehouse)) {
            addresses.add(new ProviderAddresses(loop, clock, directory, live, route, check));
            live.follow(addresses.getLast()::review);
        }
    }

    /** Whether this node calls both providers at the addresses in its settings. */
    boolean areOpen() {
        return payment.isOpen() && warehouse.isOpen();
    }

    /** See {@link ProviderAddresses#refuseOtherAdapters}. */
    void refuseOtherAdapters(Consumer<String> listener) {
        addresses.forEach(each -> each.refuseOtherAdapters(listener));
    }

    Optional<String> doubt() {
        return addresses.stream().flatMap(each -> each.doubt().stream()).findFirst();
    }
}
