package larkspur.api;

import larkspur.intake.v1.FeedBacklog;
import tools.jackson.core.JsonGenerator;

/** The feed's backlog, over the shards that have answered. */
final class FeedSum {
    private int shardsOn;
    private int shardsOff;
    private long events;
    private long lagMillis;
    private long discarded;

    void add(FeedBacklog shard) {
        shardsOn += shard.getOn() ? 1 : 0;
        shardsOff += shard.getOn() ? 0 : 1;
        events += shard.getEvents();
        lagMillis = Math.max(lagMillis, shard.getLagMillis());
        discarded += shard.getDiscarded();
    }

    static void write(JsonGenerator json, FeedSum sum) {
        json.writeNumberProperty("shards_on", sum.shardsOn)
                .writeNumberProperty("shards_off", sum.shardsOff)
                .writeNumberProperty("events", sum.events)
                .writeNumberProperty("lag_ms", sum.lagMillis)
                .writeNumberProperty("discarded", sum.discarded);
    }
}
