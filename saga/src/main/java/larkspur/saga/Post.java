package larkspur.saga;

import java.util.HashMap;
import java.util.Map;
import larkspur.platform.Network.Topic;
import larkspur.replication.StoreId;
import larkspur.replication.Stores;
import larkspur.replication.Stores.Leadership;
import larkspur.saga.v1.Leader;
import larkspur.saga.v1.SagaMessage;

/** Carries the runtime's messages to stores, and keeps a guess at who leads each. A wrong guess only costs time. */
final class Post {
    /** Takes a message that is addressed to a store. */
    interface Receiver {
        void receive(int fromNode, StoreId store, SagaMessage message);
    }

    private final Surroundings world;
    private final Stores stores;
    private final Placement placement;
    private final Receiver receiver;
    private final Map<StoreId, Leadership> hearsay = new HashMap<>();

    Post(Surroundings world, Stores stores, Placement placement, Receiver receiver) {
        this.world = world;
        this.stores = stores;
        this.placement = placement;
        this.receiver = receiver;
        world.network().listen(Topic.SAGA, (from, bytes) -> receive(from, SagaMessage.parseFrom(bytes)));
    }

    Leadership leadership(StoreId store) {
        Leadership known = stores.leadership(store);
        Leadership heard = hearsay.get(store);
        if (known != null && (heard == null || known.term() >= heard.term())) {
            return known;
        }
        return heard != null ? heard : new Leadership(placement.nodesOf(store).getFirst(), 0);
    }

    /** The store has been silent, or has turned something down: asks its replicas who leads. */
    void doubt(StoreId store) {
        for (int node : placement.nodesOf(store)) {
            if (node != world.node()) {
                send(node, store, SagaMessage.newBuilder().setWhoLeads(true));
            }
        }
    }

    /** Never delivers within this call. */
    void send(int node, StoreId store, SagaMessage.Builder content) {
        SagaMessage message =
                content.setService(store.service()).setShard(store.shard()).build();
        if (node == world.node()) {
            world.loop().execute(() -> receiver.receive(node, store, message));
        } else {
            world.network().send(node, Topic.SAGA, message);
        }
    }

    private void receive(int from, SagaMessage message) {
        StoreId store = new StoreId(message.getService(), message.getShard());
        if (message.hasWhoLeads()) {
            Leadership known = stores.leadership(store);
            if (known != null) {
                Leader.Builder leader =
                        Leader.newBuilder().setNode(known.node()).setTerm(known.term());
                send(from, store, SagaMessage.newBuilder().setLeader(leader));
            }
        } else if (message.hasLeader()) {
            hearsay.merge(
                    store,
                    new Leadership(
                            message.getLeader().getNode(), message.getLeader().getTerm()),
                    (old, news) -> news.term() >= old.term() ? news : old);
        } else {
            receiver.receive(from, store, message);
        }
    }
}
