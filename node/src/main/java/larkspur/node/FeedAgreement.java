package larkspur.node;

import java.util.Collections;
import java.util.Optional;
import larkspur.feed.Feed;
import larkspur.intake.feed.FeedMode;
import larkspur.platform.Network.Topic;
import larkspur.saga.transactions.Surroundings;

/**
 * Compares the feed's options among the nodes of each shard. Events that are discarded, or sent to another topic, can't be sent
 * again, so no single node's mistake may do either.
 */
final class FeedAgreement {
    /** No topic has this name. */
    private static final String OFF = "";

    private final MapPlacement placement;
    private final Feed.Setup own;
    private final ShardGossip topics;

    FeedAgreement(Surroundings world, MapPlacement placement, Feed.Setup own) {
        this.placement = placement;
        this.own = own;
        Optional<String> word = switch (own.mode()) {
            case AS_IT_IS -> Optional.empty();
            case ON -> Optional.of(own.topic());
            case OFF -> Optional.of(OFF);
        };
        topics = new ShardGossip(world, Topic.FEED, placement.shards(), placement::nodesOfShard, () -> word);
    }

    /** What this node does to the shard's feed. */
    FeedMode modeOf(int shard) {
        boolean outvoted = own.mode() == FeedMode.OFF
                && Collections.frequency(topics.heardOf(shard), OFF)
                        < placement.nodesOfShard(shard).size();
        return outvoted ? FeedMode.AS_IT_IS : own.mode();
    }

    /** A topic that another node of the shard was given, and this one was not. */
    Optional<String> rivalTopic(int shard) {
        return topics.heardOf(shard).stream()
                .filter(topic -> !topic.equals(OFF) && !topic.equals(own.topic()))
                .findFirst();
    }
}
