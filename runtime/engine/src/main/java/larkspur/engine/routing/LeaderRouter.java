package larkspur.engine.routing;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import larkspur.engine.transactions.NodeContext;
import larkspur.engine.transactions.StoreId;
import larkspur.engine.v1.Leader;
import larkspur.engine.v1.Question;
import larkspur.engine.v1.SagaMessage;
import larkspur.platform.Network.Topic;
import larkspur.platform.ShardMap;
import larkspur.replication.GroupId;
import larkspur.replication.Stores;
import larkspur.replication.Stores.Leadership;
import larkspur.replication.v1.Endorsement;

/** Carries the runtime's messages to stores, and keeps a guess at who leads each. A wrong guess only costs time. */
public final class LeaderRouter {
    /** Takes a message that is addressed to a store. */
    public interface Receiver {
        void receive(int fromNode, StoreId store, SagaMessage message);
    }

    private final NodeContext world;
    private final Stores stores;
    private final Placement placement;
    private final Receiver receiver;
    private final LossCounts losses = new LossCounts();
    private final Map<GroupId, Leadership> hearsay = new HashMap<>();
    private final Set<GroupId> unanswered = new HashSet<>();
    private final Map<Integer, Long> silentSinceNanos = new HashMap<>();

    public LeaderRouter(NodeContext world, Stores stores, Placement placement, Receiver receiver) {
        this.world = world;
        this.stores = stores;
        this.placement = placement;
        this.receiver = receiver;
        world.network().listen(Topic.SAGA, (from, bytes) -> receive(from, SagaMessage.parseFrom(bytes)));
    }

    public Leadership leadership(StoreId store) {
        GroupId group = placement.groupOf(store);
        Leadership known = stores.leadership(group);
        Leadership heard = hearsay.get(group);
        if (known != null && (heard == null || known.term() >= heard.term())) {
            return known;
        }
        List<Integer> nodes = placement.nodesOf(group);
        if (heard != null && nodes.contains(heard.node())) {
            return heard;
        }
        hearsay.remove(group);
        return known != null ? known : new Leadership(nodes.getFirst(), 0);
    }

    /** The store has been silent, or has turned something down: asks its replicas who leads. */
    public void doubt(StoreId store) {
        for (int node : placement.nodesOf(placement.groupOf(store))) {
            if (node != world.node()) {
                unanswered.add(placement.groupOf(store));
                silentSinceNanos.putIfAbsent(node, world.loop().nanoTime());
                send(node, store, SagaMessage.newBuilder().setWhoLeads(true).setTally(losses.tallyFor(node)));
            }
        }
    }

    /** Whether no replica has answered since the store was last doubted. */
    boolean isUnanswered(StoreId store) {
        return unanswered.contains(placement.groupOf(store));
    }

    /** For how long the node has answered no question of who leads. With many shards, there is nearly always one on its way. */
    long silenceNanos(int node) {
        long now = world.loop().nanoTime();
        return now - silentSinceNanos.getOrDefault(node, now);
    }

    public ShardMap shardMap() {
        return placement.shardMap();
    }

    /** See {@link Placement#hearOfShards}. */
    public void hearOfShards(int count) {
        placement.hearOfShards(count);
    }

    public List<Integer> replicasOf(StoreId store) {
        return placement.nodesOf(placement.groupOf(store));
    }

    /** Changes soon after a store on that node is doubted, if a question or a response between the two nodes was lost. */
    long lostWith(int node) {
        return losses.lostWith(node);
    }

    public void sendToReplicas(StoreId store, SagaMessage.Builder content) {
        placement.nodesOf(placement.groupOf(store)).forEach(node -> send(node, store, content));
    }

    /** Call it after the request has come, since an endorsement speaks only of the past. */
    void ask(int node, StoreId store, Question.Builder question) {
        Endorsement endorsement = stores.endorse(placement.groupOf(store), node);
        if (endorsement != null) {
            question.setEndorsement(endorsement);
        }
        send(node, store, SagaMessage.newBuilder().setQuestion(question));
    }

    /** See {@link Stores#isConfirmedBy}. */
    boolean isConfirmed(int from, StoreId store, Question question) {
        return question.hasEndorsement()
                && stores.isConfirmedBy(placement.groupOf(store), from, question.getEndorsement());
    }

    /** Never delivers within this call. */
    public void send(int node, StoreId store, SagaMessage.Builder content) {
        SagaMessage message =
                content.setService(store.service()).setShard(store.shard()).build();
        if (node == world.node()) {
            world.loop().execute(() -> receiver.receive(node, store, message));
        } else {
            if (message.hasQuestion() || message.hasResponse()) {
                losses.countSent(node);
            }
            world.network().send(node, Topic.SAGA, message);
        }
    }

    /** A group's terms go back with its folders, so the word of the presumed leader itself counts whatever its term. */
    private void hear(int from, GroupId group, Leader leader) {
        if (placement.nodesOf(group).contains(leader.getNode())) {
            Leadership news = new Leadership(leader.getNode(), leader.getTerm());
            hearsay.merge(group, news, (old, _) -> news.term() >= old.term() || from == old.node() ? news : old);
        }
    }

    private void receive(int from, SagaMessage message) {
        StoreId store = new StoreId(message.getService(), message.getShard());
        if (message.hasWhoLeads()) {
            Leadership known = stores.leadership(placement.groupOf(store));
            if (known == null) {
                send(from, store, SagaMessage.newBuilder().setNoLeaderKnown(true));
            } else {
                Leader.Builder leader =
                        Leader.newBuilder().setNode(known.node()).setTerm(known.term());
                send(
                        from,
                        store,
                        SagaMessage.newBuilder().setLeader(leader).setTally(losses.answer(from, message.getTally())));
            }
        } else if (message.hasLeader() || message.hasNoLeaderKnown()) {
            unanswered.remove(placement.groupOf(store));
            silentSinceNanos.remove(from);
            if (message.hasLeader()) {
                losses.hear(from, message.getTally());
                hear(from, placement.groupOf(store), message.getLeader());
            }
        } else {
            if (message.hasQuestion() || message.hasResponse()) {
                losses.countReceived(from);
            }
            receiver.receive(from, store, message);
        }
    }
}
