package larkspur.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.io.PrintWriter;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** What {@code status} says of the feed: nothing, in a cluster that has never had one. */
record FeedStatus(JsonNode cluster) {
    void print(PrintWriter out) {
        JsonNode feed = cluster.path("feed");
        long on = feed.path("shards_on").asLong();
        long off = feed.path("shards_off").asLong();
        long discarded = feed.path("discarded").asLong();
        if (on > 0) {
            out.printf(
                    "Feed:    %,d events to send, the oldest for %,d s%s%n",
                    feed.path("events").asLong(),
                    feed.path("lag_ms").asLong() / 1000,
                    cluster.at("/backlog/unanswered_shards").isEmpty() ? "" : ", in the shards that answered");
            printTroubles(out);
        }
        if (on > 0 && off > 0) {
            out.printf("The feed is off in %,d of %,d shards, whose new orders have no events.%n", off, on + off);
        }
        if (discarded > 0) {
            out.printf("Turning the feed off has discarded %,d events.%n", discarded);
        }
    }

    private void printTroubles(PrintWriter out) {
        cluster.path("nodes")
                .valueStream()
                .filter(node -> node.hasNonNull("feed_trouble"))
                .collect(groupingBy(
                        node -> node.path("feed_trouble").asString(),
                        TreeMap::new,
                        mapping(node -> node.path("id"), toList())))
                .forEach((trouble, nodes) ->
                        out.printf("Node %s can't send events: %s%n", Table.few(nodes.stream()), trouble));
    }
}
