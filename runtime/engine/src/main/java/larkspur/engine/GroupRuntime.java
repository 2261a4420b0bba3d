package larkspur.engine;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import larkspur.engine.calls.Dispatcher;
import larkspur.engine.calls.Provider;
import larkspur.engine.calls.ProviderBinding;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.Leases;
import larkspur.engine.fence.Region;
import larkspur.engine.fence.RegionList;
import larkspur.engine.messaging.Inbox;
import larkspur.engine.messaging.LocalDelivery;
import larkspur.engine.messaging.SiblingGroups;
import larkspur.engine.recovery.GroupRecovery;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.routing.Placement;
import larkspur.engine.transactions.GroupStore;
import larkspur.engine.transactions.Header;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.StoreId;
import larkspur.replication.GroupId;
import larkspur.replication.Store;

/**
 * One term of leadership of a Raft group, and the services that work on the group during it. They share its log, so one may
 * take another's events in the very entry that makes them: both commit, or neither does.
 */
final class GroupRuntime implements Store.Leader {
    final SiblingGroups siblings;
    final GroupRecovery recovery;
    final Splitter splitter;
    private final GroupStore group;
    private final List<ServiceRuntime> services;

    /**
     * @param others the first store of each of the shard's other groups
     * @param providersOfShard those that any of the shard's groups calls
     * @param finishSplit runs before the services start
     */
    GroupRuntime(
            NodeContext world,
            Placement placement,
            LeaderRouter router,
            GroupId id,
            Store store,
            List<ServiceRuntime.Setup> setups,
            List<StoreId> others,
            List<Provider> providersOfShard,
            Leases leases,
            Consumer<Splitter> finishSplit) {
        LocalDelivery local = new LocalDelivery();
        boolean hasData = setups.stream()
                .anyMatch(setup ->
                        Header.isIn(store, setup.participant().service().number()));
        List<Provider> providers = setups.stream()
                .flatMap(setup -> setup.participant().binding().stream())
                .map(ProviderBinding::provider)
                .distinct()
                .toList();
        List<Region> witnessing = regionsOf(providersOfShard, Provider::regions).stream()
                .filter(region -> regionsOf(providers, Provider::regions).stream()
                        .noneMatch(called -> called.name().equals(region.name())))
                .toList();
        GroupFence fence = new GroupFence(
                store,
                id,
                router.shardMap().founded(),
                world.loop(),
                world.random(),
                world.lineage(),
                new RegionList(
                        regionsOf(providers, Provider::regions),
                        regionsOf(providers, Provider::allRegions),
                        witnessing,
                        providersOfShard.isEmpty()
                                ? ""
                                : providersOfShard
                                        .getLast()
                                        .allRegions()
                                        .getFirst()
                                        .provider()),
                leases,
                hasData);
        this.group =
                new GroupStore(store, fence, () -> setups.getFirst().share().stores(), local::drain);
        this.services = setups.stream()
                .map(setup -> new ServiceRuntime(world, router, group, local, providers, setup))
                .toList();
        this.splitter = new Splitter(world, placement, id, store, fence, services);
        finishSplit.accept(splitter);
        placement.hearOfShards(1 + fence.children().keySet().stream().reduce(id.shard(), Math::max));
        Map<String, Inbox> inboxes = services.stream()
                .collect(Collectors.toMap(service -> service.store.id().service(), service -> service.inbox));
        services.forEach(service -> service.outbox.connect(inboxes));
        List<Dispatcher> steps = services.stream()
                .filter(ServiceRuntime::hasProvider)
                .map(ServiceRuntime::dispatcher)
                .toList();
        for (int index = 0; index < steps.size(); index++) {
            steps.get(index).precede(steps.subList(index + 1, steps.size()));
        }
        this.siblings = new SiblingGroups(
                services.stream().map(service -> service.store).toList(), others, router);
        Map<Integer, ServiceRuntime> numbered =
                services.stream().collect(Collectors.toMap(service -> service.store.number(), service -> service));
        group.slots()
                .recover((service, slot, record) ->
                        requireNonNull(numbered.get(service)).dispatcher().recover(slot, record));
        services.forEach(ServiceRuntime::start);
        this.recovery =
                new GroupRecovery(services.stream().map(ServiceRuntime::asPart).toList(), siblings, router);
        services.forEach(service -> service.startRecovery(others, router, store.isColdStart()));
        recovery.start();
        splitter.wake();
    }

    boolean isCurrent() {
        return services.getFirst().store.isCurrent();
    }

    GroupFence fence() {
        return group.fence();
    }

    List<ServiceRuntime> services() {
        return services;
    }

    @Override
    public void sealing() {
        group.seal(() -> {
            boolean any = true;
            for (int round = 1; any; round++) {
                any = false;
                for (ServiceRuntime service : services) {
                    any |= service.outbox.pack(round <= LocalDelivery.MOST_ROUNDS);
                }
            }
            boolean writing = group.isWriting();
            for (ServiceRuntime service : services) {
                service.seal(writing);
            }
        });
        splitter.forkIfReady();
    }

    @Override
    public void deposed() {
        group.depose();
        services.forEach(ServiceRuntime::deposed);
    }

    /** Services that call the same provider are one caller there. */
    static List<Region> regionsOf(List<Provider> providers, Function<Provider, List<Region>> which) {
        Map<String, Region> byName = new TreeMap<>();
        providers.stream()
                .flatMap(provider -> which.apply(provider).stream())
                .forEach(region -> byName.putIfAbsent(region.name(), region));
        return List.copyOf(byName.values());
    }
}
