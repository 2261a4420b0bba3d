package larkspur.feed;

import java.util.Optional;
import java.util.function.Consumer;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.ReadFeed;

/** The shards' events, as this node reaches them. */
public interface Outboxes {
    int shards();

    /** A belief, which may be out of date. */
    boolean leads(int shard);

    /** Calls back once, on the loop: with events that have committed, or with nothing if the shard did not answer. */
    void read(int shard, ReadFeed request, Consumer<Optional<FeedPage>> then);
}
