package larkspur.intake.feed;

/** What a node does to the feed of each shard that it leads. The shard remembers, so a forgotten option loses no event. */
public enum FeedMode {
    AS_IT_IS,
    ON,
    /** Also discards the events that have not been sent. */
    OFF
}
