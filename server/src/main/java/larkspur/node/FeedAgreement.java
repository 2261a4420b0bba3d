package larkspur.node;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import larkspur.engine.routing.ShardGossip;
import larkspur.engine.transactions.NodeContext;
import larkspur.feed.Destination;
import larkspur.feed.Peers;
import larkspur.intake.feed.FeedMode;
import larkspur.platform.Network.Topic;

/**
 * Compares among the nodes of each shard where the feed's settings lead them. Events that are discarded, or sent to another topic, can't be
 * sent again. So no single node may do either, as its settings may be old, or the brokers' names may lead it elsewhere.
 */
final class FeedAgreement implements Peers {
    /** No destination reads so. */
    private static final String OFF = "";

    private final MapPlacement placement;
    private final ShardGossip words;
    private FeedMode mode = FeedMode.AS_IT_IS;
    private Destination own = Destination.unknown("");

    FeedAgreement(NodeContext world, MapPlacement placement) {
        this.placement = placement;
        words = new ShardGossip(
                world,
                Topic.FEED,
                () -> placement.nodesSharingShardsWith(world.node()),
                placement::nodesOfShard,
                this::word);
    }

    void setMode(FeedMode next) {
        mode = next;
    }

    /** What this node does to the shard's feed. */
    FeedMode modeOf(int shard) {
        return mode == FeedMode.OFF && !agreeOnOff(shard) ? FeedMode.AS_IT_IS : mode;
    }

    @Override
    public void announce(Destination located) {
        own = located;
    }

    /** Silence is no consent: a node's peers may not have reached their own brokers yet. */
    @Override
    public Optional<String> objection(int shard) {
        List<Destination> heard = words.heardOf(shard).stream()
                .filter(word -> !word.equals(OFF))
                .map(Destination::parse)
                .toList();
        String whose = ", which another node of shard " + shard + " has";
        for (Destination other : heard) {
            if ((own.isWebhook() || other.isWebhook()) && other.isKnown() && !other.equals(own)) {
                return Optional.of("its --feed is not the one" + whose);
            }
            if (!other.topic().equals(own.topic())) {
                return Optional.of("its --feed-topic is not '" + other.topic() + "'" + whose);
            }
            if (other.isKnown() && !other.cluster().equals(own.cluster())) {
                return Optional.of(
                        "its --feed names Kafka cluster " + own.cluster() + " and not " + other.cluster() + whose);
            }
            if (other.isKnown() && !other.equals(own)) {
                return Optional.of("its topic has the id " + own.topicId() + " and not " + other.topicId() + whose);
            }
        }
        int needed = Math.min(2, placement.nodesOfShard(shard).size());
        return Collections.frequency(heard, own) >= needed
                ? Optional.empty()
                : Optional.of("no other node of shard " + shard + " has reached its "
                        + (own.isWebhook() ? "receiver" : "Kafka cluster"));
    }

    /** A full disk can keep a node down, so a majority is enough, unless a node that runs wants the feed. */
    private boolean agreeOnOff(int shard) {
        List<String> heard = words.heardOf(shard);
        int nodes = placement.nodesOfShard(shard).size();
        return heard.stream().allMatch(OFF::equals) && heard.size() > nodes / 2;
    }

    private Optional<String> word() {
        return switch (mode) {
            case AS_IT_IS -> Optional.empty();
            case ON -> Optional.of(own.text());
            case OFF -> Optional.of(OFF);
        };
    }
}
