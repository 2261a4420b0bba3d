package larkspur.engine;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import larkspur.engine.calls.InheritedVerdicts;
import larkspur.engine.calls.OldestWork;
import larkspur.engine.calls.Provider;
import larkspur.engine.calls.ProviderBinding;
import larkspur.engine.fence.DirectoryLease;
import larkspur.engine.fence.ForkedFence;
import larkspur.engine.fence.GroupFence;
import larkspur.engine.fence.Leases;
import larkspur.engine.fence.Region;
import larkspur.engine.flow.Admission;
import larkspur.engine.flow.Share;
import larkspur.engine.messaging.Inbox;
import larkspur.engine.messaging.ServiceRoster;
import larkspur.engine.routing.LeaderRouter;
import larkspur.engine.routing.Placement;
import larkspur.engine.routing.RequestServer;
import larkspur.engine.routing.Requests;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.ServiceStore;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.GroupStatement;
import larkspur.engine.v1.SagaMessage;
import larkspur.platform.RequestCounts;
import larkspur.platform.RequestQueue;
import larkspur.replication.GroupId;
import larkspur.replication.Store;
import larkspur.replication.Stores;
import larkspur.spi.Caller;
import larkspur.spi.Half;
import larkspur.spi.RequestHandler;
import larkspur.spi.Service;
import org.jspecify.annotations.Nullable;

/** One node's part in running the services: it works on the stores that it leads, and reaches the others. Use it on the loop. */
public final class Saga {
    private final NodeContext world;
    private final Placement placement;
    private final IntFunction<List<Participant>> participantsOfShard;
    private final LeaderRouter router;
    private final ServiceRoster roster;
    private final Leases leases;
    private final Map<StoreId, ServiceRuntime> runtimes = new HashMap<>();
    private final Map<GroupId, GroupRuntime> groups = new HashMap<>();
    private final Map<String, Share> shares = new HashMap<>();
    private final Map<StoreId, InheritedVerdicts> inheritances = new HashMap<>();
    private final Map<String, Requests<?, ?>> requestsByService = new HashMap<>();

    public Saga(NodeContext world, Stores stores, Placement placement, List<Participant> participants) {
        this(world, stores, placement, _ -> participants);
    }

    /** @param participantsOfShard the same services for every shard, each with that shard's way to its provider */
    public Saga(
            NodeContext world, Stores stores, Placement placement, IntFunction<List<Participant>> participantsOfShard) {
        List<Participant> participants = participantsOfShard.apply(0);
        if (participants.stream()
                        .map(each -> each.service().number())
                        .distinct()
                        .count()
                < participants.size()) {
            throw new IllegalArgumentException("two services have the same number");
        }
        this.world = world;
        this.placement = placement;
        this.participantsOfShard = participantsOfShard;
        this.router = new LeaderRouter(world, stores, placement, this::receive);
        this.roster = new ServiceRoster(
                world,
                placement,
                participants.stream().map(Participant::service).toList());
        this.leases = new Leases(world.loop(), world.clusterVersion());
        providersOf(participants).forEach(provider -> provider.allRegions().forEach(leases::at));
    }

    /** The directory's lease, at the regions of the first shard. */
    public DirectoryLease directoryLease() {
        List<Region> regions = GroupRuntime.regionsOf(providersOf(participantsOfShard.apply(0)), Provider::regions);
        return new DirectoryLease(world.loop(), world.random(), leases, world.lineage(), regions);
    }

    private static List<Provider> providersOf(List<Participant> participants) {
        return participants.stream()
                .flatMap(participant -> participant.binding().stream())
                .map(ProviderBinding::provider)
                .toList();
    }

    /**
     * Opens the way for requests to one of the services, from this node and to it.
     *
     * @param floorPerSecond how much new work this node takes however overloaded it is
     */
    public <Q extends MessageLite, R extends MessageLite> Requests<Q, R> requestsTo(
            RequestHandler<Q, R> service, int floorPerSecond) {
        RequestQueue queue = new RequestQueue(world.loop(), world.budget());
        Admission admission = new Admission(world.loop(), queue, floorPerSecond);
        Requests<Q, R> requests = new Requests<>(
                world,
                router,
                service,
                new RequestServer<>(world, service, this::storeOf, admission),
                queue,
                admission);
        requestsByService.put(service.name(), requests);
        return requests;
    }

    /** Sets the services whose stores a group holds to work on it. Give this to {@link Stores#place}. */
    public Store.Leader lead(GroupId group, Store store) {
        return lead(group, store, () -> {});
    }

    /** The same, with a task that runs once the services have started. That is at once, unless a split takes several entries to divide the rows. */
    public Store.Leader lead(GroupId group, Store store, Runnable onStarted) {
        List<ServiceRuntime.Setup> setups = new ArrayList<>();
        Map<GroupId, StoreId> others = new LinkedHashMap<>();
        List<Participant> participants = participantsOfShard.apply(group.shard());
        for (Participant participant : participants) {
            StoreId id = new StoreId(participant.service().name(), group.shard());
            if (placement.groupOf(id).equals(group)) {
                Share share = shares.computeIfAbsent(id.service(), _ -> new Share());
                setups.add(new ServiceRuntime.Setup(
                        id,
                        participant,
                        subscribersOf(participant.service(), participants),
                        roster,
                        share,
                        inheritance(id)));
            } else {
                others.putIfAbsent(placement.groupOf(id), id);
            }
        }
        Optional<Half> half =
                ForkedFence.undividedHalf(store, group, router.shardMap().founded());
        Function<Consumer<Splitter>, Store.Leader> start = finishSplit -> {
            GroupRuntime runtime = new GroupRuntime(
                    world,
                    placement,
                    router,
                    group,
                    store,
                    setups,
                    List.copyOf(others.values()),
                    providersOf(participants),
                    leases,
                    finishSplit);
            groups.put(group, runtime);
            runtime.services().forEach(service -> runtimes.put(service.store.id(), service));
            onStarted.run();
            return runtime;
        };
        if (half.isEmpty()) {
            return start.apply(_ -> {});
        }
        List<Service> services =
                setups.stream().map(setup -> setup.participant().service()).toList();
        Division division = new Division(
                world,
                store,
                half.get(),
                services,
                dividers -> start.apply(splitter -> splitter.divide(half.get(), dividers)));
        division.start();
        return division;
    }

    /** The node that is believed to lead a store. */
    public int leaderOf(StoreId store) {
        return router.leadership(store).node();
    }

    /** The fence of a group that this node leads. */
    public Optional<GroupFence> fenceOf(GroupId group) {
        return led(group).map(GroupRuntime::fence);
    }

    /** The highest position at which a call under one of the names of a group that this node leads has got a verdict. */
    public Optional<String> answeredPositionOf(GroupId group, String caller) {
        return led(group).stream()
                .flatMap(runtime -> runtime.services().stream())
                .filter(ServiceRuntime::hasProvider)
                .map(service -> service.dispatcher().answeredPosition(caller))
                .filter(position -> !position.isEmpty())
                .max(Comparator.naturalOrder());
    }

    /** See {@link larkspur.engine.messaging.SiblingGroups#isComparing}. */
    public boolean isComparing(GroupId group) {
        return led(group).filter(runtime -> runtime.siblings.isComparing()).isPresent();
    }

    /** The oldest work of each kind in each service of a group that this node leads. Some ages count from an earlier call of this. */
    public List<OldestWork> oldestWorkOf(GroupId group) {
        return led(group).stream()
                .flatMap(runtime -> runtime.services().stream())
                .flatMap(service -> service.oldestWork().stream())
                .toList();
    }

    /** What a group that this node leads may ask of its providers. */
    public List<ProviderOperation> operationsOf(GroupId group) {
        List<ProviderOperation> operations = new ArrayList<>();
        for (Participant participant : participantsOfShard.apply(group.shard())) {
            if (runtimeOf(new StoreId(participant.service().name(), group.shard())) != null) {
                participant.binding().ifPresent(binding -> addOperations(binding, operations));
            }
        }
        return operations;
    }

    private static void addOperations(ProviderBinding binding, List<ProviderOperation> operations) {
        Caller caller = binding.caller();
        for (Region region : binding.provider().regions()) {
            Stream.concat(Stream.of(caller.forwardOperation()), caller.followUpOperations().stream())
                    .forEach(each ->
                            operations.add(new ProviderOperation(region.provider(), region.number(), each.word())));
        }
    }

    /** Has a group that this node leads look whether the map asks it to split, and returns what that waits for, or "". */
    public String promptSplit(GroupId group) {
        return led(group)
                .map(runtime -> {
                    runtime.splitter.wake();
                    return runtime.splitter.waitsFor();
                })
                .orElse("");
    }

    /** Empty unless this node leads the group, and that takes requests. */
    public Optional<RequestCounts> requestCounts(GroupId group) {
        return requestsByService.keySet().stream()
                .map(service -> new StoreId(service, group.shard()))
                .filter(id -> placement.groupOf(id).equals(group))
                .flatMap(id -> Stream.ofNullable(storeOf(id)))
                .map(ServiceStore::requestCounts)
                .findFirst();
    }

    private Optional<GroupRuntime> led(GroupId group) {
        return Optional.ofNullable(groups.get(group)).filter(GroupRuntime::isCurrent);
    }

    private void hear(StoreId id, GroupStatement statement) {
        Optional<GroupRuntime> group = led(placement.groupOf(id));
        if (group.isPresent()) {
            group.get().siblings.hear(statement);
        } else if (!statement.getPassedOn()) {
            router.send(
                    leaderOf(id),
                    id,
                    SagaMessage.newBuilder().setStatement(statement.toBuilder().setPassedOn(true)));
        }
    }

    private static List<Service> subscribersOf(Service sender, List<Participant> participants) {
        return participants.stream()
                .map(Participant::service)
                .filter(other -> !other.name().equals(sender.name()))
                .filter(other -> other.reactsTo().stream().anyMatch(sender.publishes()::contains))
                .toList();
    }

    private InheritedVerdicts inheritance(StoreId id) {
        return inheritances.computeIfAbsent(id, _ -> new InheritedVerdicts(world.loop()));
    }

    private @Nullable ServiceRuntime runtimeOf(StoreId id) {
        ServiceRuntime runtime = runtimes.get(id);
        return runtime != null && runtime.store.isCurrent() ? runtime : null;
    }

    private @Nullable ServiceStore storeOf(StoreId id) {
        ServiceRuntime runtime = runtimeOf(id);
        return runtime == null ? null : runtime.store;
    }

    private void receive(int from, StoreId id, SagaMessage message) {
        ServiceRuntime runtime = runtimeOf(id);
        Requests<?, ?> requests = requestsByService.get(id.service());
        if (message.getDelivery().hasPassTo()) {
            SagaMessage.Builder passed = message.toBuilder();
            passed.getDeliveryBuilder().setPassedFrom(from);
            router.send(message.getDelivery().getPassTo(), id, passed);
        } else if (message.getReceipt().hasPassTo()) {
            SagaMessage.Builder passed = message.toBuilder();
            passed.getReceiptBuilder().clearPassTo();
            router.send(message.getReceipt().getPassTo(), id, passed);
        } else if (message.hasDelivery()) {
            if (runtime == null) {
                Inbox.turnDown(router, from, id, message.getDelivery());
            } else {
                runtime.inbox.receive(from, message.getDelivery());
            }
        } else if (message.hasReceipt() && runtime != null) {
            runtime.outbox.acknowledge(message.getReceipt());
        } else if (message.hasStatement()) {
            hear(id, message.getStatement());
        } else if (message.hasRecoveryRequest()) {
            led(placement.groupOf(id)).ifPresent(group -> group.recovery.serve(from, message.getRecoveryRequest()));
        } else if (message.hasRecoveryReply() && runtime != null) {
            runtime.take(message.getRecoveryReply());
        } else if (message.hasBequest()) {
            inheritance(id).take(message.getBequest());
        } else if (message.hasQuestion() && requests != null) {
            requests.serve(from, id, message.getQuestion());
        } else if (message.hasEndWait() && requests != null) {
            requests.endWait(message.getEndWait());
        } else if (message.hasResponse() && requests != null) {
            requests.take(id.shard(), message.getResponse());
        }
    }
}
