package larkspur.feed;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.ReadFeed;
import larkspur.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays the events of the shards that this node leads. Use it on the loop.
 *
 * <p>An event is sent only once the one before it of the same order has been acknowledged. So the first copies of an order's
 * events lie in order, whichever sends fail, and however many nodes take themselves for the leader. It is an ordinary client of
 * intake and stores nothing, so it may stop at any moment.
 */
public final class Feed {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

    /** All shards are read on one beat, so that their events share requests to the brokers. No read waits, since shoppers can take every place for that. */
    private static final Duration BEAT = Duration.ofMillis(500);

    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

    /** Several times what a core's orders make, and yet a backlog that leaves at this rate doesn't crowd them out. */
    private static final int CATCH_UP_EVENTS_PER_SECOND = 40_000;

    /** What a node is told. It has a sink and a topic if, and only if, it turns the feed on. */
    public record Setup(FeedMode mode, Optional<Sink> sink, String topic) {
        public static final Setup NONE = new Setup(FeedMode.AS_IT_IS, Optional.empty(), "");
        public static final Setup OFF = new Setup(FeedMode.OFF, Optional.empty(), "");

        public static Setup to(Sink sink, String topic) {
            return new Setup(FeedMode.ON, Optional.of(sink), topic);
        }
    }

    private final Loop loop;
    private final Outboxes outboxes;
    private final boolean hasSink;
    private final IntFunction<Optional<String>> rivalTopic;
    private final Map<Integer, Lane> lanes = new HashMap<>();
    /** Why each shard's last send failed. */
    private final SortedMap<Integer, String> troubles = new TreeMap<>();

    private int shardsLed;

    /**
     * Sets to work. Without a sink it does nothing.
     *
     * @param rivalTopic one that another node of a shard sends to, if it is not this node's
     */
    public Feed(Loop loop, Outboxes outboxes, Optional<Sink> sink, IntFunction<Optional<String>> rivalTopic) {
        this.rivalTopic = rivalTopic;
        this.loop = loop;
        this.outboxes = outboxes;
        this.hasSink = sink.isPresent();
        sink.ifPresent(given -> loop.execute(() -> beat(given)));
    }

    /** Why this node can't send the events of the shards that it leads, or empty. */
    public String trouble() {
        if (!hasSink && IntStream.range(0, outboxes.shards()).anyMatch(outboxes::leads)) {
            return "it was given no brokers with --feed";
        }
        return troubles.isEmpty() ? "" : troubles.firstEntry().getValue();
    }

    private void beat(Sink sink) {
        shardsLed = 0;
        for (int shard = 0; shard < outboxes.shards(); shard++) {
            if (outboxes.leads(shard)) {
                shardsLed++;
                lanes.computeIfAbsent(shard, led -> new Lane(led, sink)).wake();
            }
        }
        loop.schedule(BEAT, () -> beat(sink));
    }

    /** The first round has each order's first event, the second its second, and so on. */
    private static Queue<List<FeedEvent>> rounds(List<FeedEvent> events) {
        List<List<FeedEvent>> rounds = new ArrayList<>();
        Map<ByteString, Integer> counts = HashMap.newHashMap(events.size());
        for (FeedEvent event : events) {
            int count = counts.merge(event.getOrder(), 1, Integer::sum);
            if (count > rounds.size()) {
                rounds.add(new ArrayList<>());
            }
            rounds.get(count - 1).add(event);
        }
        return new ArrayDeque<>(rounds);
    }

    /** One shard's way to the sink, with one page under way at most. */
    private final class Lane {
        private final int shard;
        private final Sink sink;
        private long sentThrough;
        private boolean busy;

        Lane(int shard, Sink sink) {
            this.shard = shard;
            this.sink = sink;
        }

        void wake() {
            if (!busy) {
                busy = true;
                read();
            }
        }

        private void read() {
            outboxes.read(
                    shard,
                    ReadFeed.newBuilder().setSentThrough(sentThrough).build(),
                    answer -> answer.ifPresentOrElse(page -> proceed(page, rounds(page.getEventsList())), this::rest));
        }

        private void proceed(FeedPage page, Queue<List<FeedEvent>> rounds) {
            if (!rounds.isEmpty()) {
                send(rounds.remove(), () -> proceed(page, rounds));
                return;
            }
            sentThrough = page.getLast();
            if (page.getMore()) {
                Duration share = Duration.ofSeconds((long) page.getEventsCount() * shardsLed);
                loop.schedule(share.dividedBy(CATCH_UP_EVENTS_PER_SECOND), this::read);
            } else {
                rest();
            }
        }

        private void send(List<FeedEvent> events, Runnable then) {
            if (!outboxes.leads(shard)) {
                rest();
                return;
            }
            Optional<String> rival = rivalTopic.apply(shard);
            if (rival.isPresent()) {
                complain(
                        "its --feed-topic is not '" + rival.get() + "', which another node of shard " + shard + " has");
                loop.schedule(AFTER_FAILURE, () -> send(events, then));
                return;
            }
            sink.send(
                    events,
                    outcome -> loop.execute(() -> {
                        if (outcome.unsent().isEmpty()) {
                            recover();
                            then.run();
                        } else {
                            complain(outcome.cause());
                            loop.schedule(AFTER_FAILURE, () -> send(outcome.unsent(), then));
                        }
                    }));
        }

        private void rest() {
            troubles.remove(shard);
            busy = false;
        }

        private void complain(String cause) {
            if (troubles.isEmpty()) {
                LOG.warn("Events stay on the nodes, since the feed can't send them: {}", cause);
            }
            troubles.put(shard, cause);
        }

        private void recover() {
            if (troubles.remove(shard) != null && troubles.isEmpty()) {
                LOG.info("The feed is sending again");
            }
        }
    }
}
