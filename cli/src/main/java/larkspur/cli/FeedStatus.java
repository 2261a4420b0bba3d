package larkspur.cli;

import java.io.PrintWriter;
import tools.jackson.databind.JsonNode;

/** What {@code status} says of the feed: nothing, in a cluster that has never had one. */
record FeedStatus(JsonNode cluster) {
    void print(PrintWriter out) {
        JsonNode feed = cluster.path("feed");
        long on = feed.path("shards_on").asLong();
        long discarded = feed.path("discarded").asLong();
        if (on > 0) {
            out.printf(
                    "Feed:    %,d events to send, the oldest for %,d s%s%n",
                    feed.path("events").asLong(),
                    feed.path("lag_ms").asLong() / 1000,
                    cluster.at("/backlog/unanswered_shards").isEmpty() ? "" : ", in the shards that answered");
        }
        if (discarded > 0) {
            out.printf("Turning the feed off has discarded %,d events.%n", discarded);
        }
    }
}
