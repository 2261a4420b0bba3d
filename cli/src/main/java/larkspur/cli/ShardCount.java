package larkspur.cli;

import java.io.PrintWriter;
import java.time.Duration;
import tools.jackson.databind.JsonNode;

/** How many shards a cluster has, as the API reported it. */
record ShardCount(JsonNode json) {
    private static final Duration BETWEEN_READS = Duration.ofSeconds(1);

    /** A node may take a heartbeat to hear of the request. */
    private static final int READS_OF_AN_OLD_MAP = 6;

    static ShardCount read(Api api) throws InterruptedException {
        return new ShardCount(api.get("/v1/shards"));
    }

    /** Returns when there are so many, and prints each change in the progress. */
    static ShardCount splitTo(Api api, int wanted, PrintWriter out) throws InterruptedException {
        ShardCount shards = new ShardCount(api.post("/v1/shards/split", "{\"to\":" + wanted + "}"));
        if (shards.count() < wanted) {
            out.println("The shards are splitting, even if you leave.");
        }
        int stoppedReads = 0;
        for (String shown = ""; shards.count() < wanted; shards = read(api)) {
            if (!shown.equals(shards.describe())) {
                shown = shards.describe();
                out.println(shown);
            }
            stoppedReads = shards.json.path("wanted").asInt() < wanted ? stoppedReads + 1 : 0;
            if (stoppedReads > READS_OF_AN_OLD_MAP) {
                throw new Failure("another request has stopped the split at %d shards"
                        .formatted(shards.json.path("wanted").asInt()));
            }
            Thread.sleep(BETWEEN_READS);
        }
        return shards;
    }

    int count() {
        return json.path("count").asInt();
    }

    String describe() {
        int wanted = json.path("wanted").asInt();
        if (wanted == count()) {
            return "Shards: %,d.".formatted(count());
        }
        return "Shards: %,d of %,d.".formatted(count(), wanted)
                + (json.hasNonNull("waits_for")
                        ? " The split of shard %d waits for %s."
                                .formatted(json.path("next_to_split").asInt(), Table.text(json.path("waits_for")))
                        : "");
    }
}
