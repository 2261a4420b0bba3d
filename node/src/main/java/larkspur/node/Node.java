package larkspur.node;

import java.util.List;
import java.util.Map;
import larkspur.api.Cluster;
import larkspur.intake.Intake;
import larkspur.payment.Payment;
import larkspur.providers.HttpProvider;
import larkspur.replication.StoreId;
import larkspur.replication.Stores;
import larkspur.rules.Caller;
import larkspur.saga.Participant;
import larkspur.saga.Provider;
import larkspur.saga.Saga;
import larkspur.saga.Surroundings;
import larkspur.saga.gate.AdaptiveGate;
import larkspur.saga.gate.Gate;
import larkspur.shipping.Shipping;
import larkspur.step.StepService;
import larkspur.stock.Stock;
import larkspur.transport.HttpClient;

/** Puts the four services on a node. It touches nothing but what it is given, so a simulation runs it as a process does. */
public final class Node {
    private Node() {}

    /**
     * Opens the node's stores and sets to work. Call it on the loop.
     *
     * @return the cluster, for the API to serve
     */
    public static Cluster start(
            NodeSettings settings,
            Surroundings world,
            Stores stores,
            List<HttpClient> paymentRegions,
            List<HttpClient> warehouseRegions,
            Strain strain) {
        Provider paymentProvider = new HttpProvider(paymentRegions, settings.callTimeout());
        Provider warehouse = new HttpProvider(warehouseRegions, settings.callTimeout());
        Gate paymentGate = new AdaptiveGate(world.loop()::nanoTime, world.random());
        Gate warehouseGate = new AdaptiveGate(world.loop()::nanoTime, world.random());

        RingPlacement placement = placement(settings);
        DiskWatch disks = new DiskWatch(world, placement, strain.shortOfDisk());
        Intake intake = new Intake(
                settings.backlogLimit(),
                settings.shards(),
                settings.keyWindow(),
                settings.retryBudget(),
                disks::isShort);
        Caller payment = new StepService(new Payment());
        if (settings.poisonCustomer().isPresent()) {
            payment = new PoisonDrill(payment, settings.poisonCustomer().get());
        }
        List<Participant> participants = List.of(
                Participant.of(intake),
                Participant.calling(payment, paymentProvider, paymentGate, settings.retryBudget()),
                Participant.calling(new StepService(new Stock()), warehouse, warehouseGate, settings.retryBudget()),
                Participant.calling(new StepService(new Shipping()), warehouse, warehouseGate, settings.retryBudget()));

        Saga saga = new Saga(world, stores, placement, participants);
        Reports reports = new Reports(world, stores, Map.of("payment", paymentGate, "warehouse", warehouseGate));
        Cluster cluster =
                new ClusterView(settings, placement, saga, saga.requestsTo(intake, strain.overloaded()), reports);
        for (int shard = 0; shard < placement.shards(); shard++) {
            for (StoreId group : placement.groupsOf(shard)) {
                List<Integer> nodes = placement.nodesOf(group);
                if (nodes.contains(world.node())) {
                    stores.open(group, nodes, store -> saga.lead(group, store));
                }
            }
        }
        return cluster;
    }

    static RingPlacement placement(NodeSettings settings) {
        return new RingPlacement(settings.nodes().size(), settings.shards(), settings.serviceNodes());
    }
}
