package larkspur.feed;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.v1.EventName;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.Partitions;
import larkspur.intake.v1.ReadFeed;
import larkspur.platform.Loop;
import larkspur.spi.Bytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays the events of the shards that this node leads. Use it on the loop.
 *
 * <p>An event is sent only once the one before it of the same order has been acknowledged, or behind it in one batch. So the first copies of an order's
 * events lie in order, whichever sends fail, and however many nodes take themselves for the leader. It is an ordinary client of
 * intake and stores nothing, so it may stop at any moment.
 */
public final class Feed {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

    /** All shards are read on one beat, so that their events share requests to the brokers. No read waits, since shoppers can take every place for that. */
    private static final Duration BEAT = Duration.ofMillis(500);

    private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

    /** Kafka's clients take half a minute or more to give up on a broker that hangs. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(10);

    /** Longer than a login or a look-up may take by default, since their own failures say more. */
    private static final Duration LONGEST_PROBE = Duration.ofSeconds(15);

    /** How often events that the topic has refused are offered again, and the brokers' cluster is looked at. */
    private static final Duration RECHECK = Duration.ofSeconds(5);

    /** Several times what a core's orders make, and yet a backlog that leaves at this rate doesn't crowd them out. */
    private static final int CATCH_UP_EVENTS_PER_SECOND = 40_000;

    private final Loop loop;
    private final Outboxes outboxes;
    private final Function<FeedSettings, Sink> open;
    private final Peers peers;
    private final Map<Integer, Lane> lanes = new HashMap<>();
    /** Why each shard's events wait. */
    private final SortedMap<Integer, String> troubles = new TreeMap<>();

    private FeedSettings settings = FeedSettings.NONE;

    /** Null unless the settings name brokers. */
    private @Nullable Sink sink;

    private Destination destination = Destination.unknown("");
    /** Why the destination is not known. */
    private String unreachable = "";

    private int shardsLed;

    /** It does nothing until the settings name brokers. */
    public Feed(Loop loop, Outboxes outboxes, Function<FeedSettings, Sink> open, Peers peers) {
        this.loop = loop;
        this.outboxes = outboxes;
        this.peers = peers;
        this.open = open;
    }

    /** Takes the cluster's settings, which may be unchanged. */
    public void follow(FeedSettings next) {
        if (next.equals(settings)) {
            return;
        }
        settings = next;
        if (sink != null) {
            sink.close();
        }
        sink = null;
        lanes.replaceAll((_, lane) -> lane.successor());
        troubles.clear();
        unreachable = "";
        destination = Destination.unknown(next);
        peers.announce(destination);
        if (next.mode() == FeedMode.ON) {
            LOG.info("Sending events to {}", next);
            Sink opened = open.apply(next);
            sink = opened;
            loop.execute(() -> {
                locate(opened);
                beat(opened);
            });
        }
    }

    /** Looks the topic up with settings that are about to be used, and calls back with why that failed, if it did. */
    public void probe(FeedSettings next, Consumer<Optional<String>> then) {
        Sink trial = open.apply(next);
        AtomicBoolean ended = new AtomicBoolean();
        Consumer<Optional<String>> end = trouble -> loop.execute(() -> {
            if (!ended.getAndSet(true)) {
                trial.close();
                then.accept(trouble);
            }
        });
        String silence = (next.isWebhook() ? "the receiver" : "the brokers or their login server")
                + " did not answer in " + LONGEST_PROBE.toSeconds() + " s";
        loop.schedule(LONGEST_PROBE, () -> end.accept(Optional.of(silence)));
        trial.locate(_ -> end.accept(Optional.empty()), cause -> end.accept(Optional.of(cause)));
    }

    /** Why this node can't send the events of the shards that it leads, or empty. */
    public String trouble() {
        if (sink == null && IntStream.range(0, outboxes.shards()).anyMatch(outboxes::leads)) {
            return "the cluster's settings name no brokers with --feed";
        }
        if (!destination.isKnown()) {
            return unreachable;
        }
        return troubles.isEmpty() ? "" : troubles.firstEntry().getValue();
    }

    /** Also on a node that leads no shard, since its peers need its word. */
    private void locate(Sink asked) {
        if (!asked.equals(sink)) {
            return;
        }
        Consumer<Runnable> unlessReplaced = task -> loop.execute(() -> {
            if (asked.equals(sink)) {
                task.run();
                loop.schedule(destination.isKnown() ? RECHECK : AFTER_FAILURE, () -> locate(asked));
            }
        });
        asked.locate(
                found -> unlessReplaced.accept(() -> noteFound(found)),
                cause -> unlessReplaced.accept(() -> noteUnreachable(cause)));
    }

    private void noteFound(Destination found) {
        if (!found.equals(destination)) {
            if (!found.isWebhook()) {
                LOG.info("The feed's topic has the id {}, in Kafka cluster {}", found.topicId(), found.cluster());
            }
            destination = found;
            peers.announce(destination);
        }
    }

    private void noteUnreachable(String cause) {
        if (!destination.isKnown() && unreachable.isEmpty()) {
            warn(cause);
        }
        unreachable = cause;
    }

    private void beat(Sink used) {
        if (!used.equals(sink)) {
            return;
        }
        shardsLed = 0;
        for (int shard = 0; shard < outboxes.shards(); shard++) {
            if (!outboxes.leads(shard)) {
                troubles.remove(shard);
            } else if (destination.isKnown()) {
                shardsLed++;
                lanes.computeIfAbsent(shard, Lane::new).wake();
            }
        }
        loop.schedule(BEAT, () -> beat(used));
    }

    private static void warn(String cause) {
        LOG.warn("Events stay on the nodes, since the feed can't send them: {}", cause);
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

    /** A page on its way. */
    private static final class Delivery {
        final FeedPage page;
        final Destination to;
        final boolean wasAside;
        final Queue<List<FeedEvent>> rounds;
        /** Orders of which no more may be sent. */
        final Set<ByteString> held;

        final Set<EventName> sent = new HashSet<>();

        /** @param failed the try before, whose events are not sent again if they were acknowledged */
        Delivery(FeedPage page, Destination to, boolean wasAside, boolean inOneRound, @Nullable Delivery failed) {
            this.page = page;
            this.to = to;
            this.wasAside = wasAside;
            this.held = new HashSet<>(page.getHeldList());
            // A restore may give an event's name to another.
            if (failed != null && failed.to.equals(to) && failed.page.getStarts() == page.getStarts()) {
                sent.addAll(failed.sent);
                held.addAll(failed.held);
            }
            List<FeedEvent> events = page.getEventsList().stream()
                    .filter(event -> !sent.contains(FeedOutbox.nameOf(event)))
                    .toList();
            this.rounds = inOneRound ? new ArrayDeque<>(List.of(events)) : rounds(events);
        }

        List<FeedEvent> nextRound() {
            return rounds.remove().stream()
                    .filter(event -> !held.contains(event.getOrder()))
                    .toList();
        }

        ReadFeed report() {
            ReadFeed.Builder report = ReadFeed.newBuilder().setStarts(page.getStarts());
            List<EventName> names =
                    page.getEventsList().stream().map(FeedOutbox::nameOf).toList();
            if (wasAside) {
                names.stream().filter(sent::contains).forEach(report::addResent);
            } else {
                names.stream().filter(name -> !sent.contains(name)).forEach(report::addUnsent);
                report.setSentThrough(page.getLast());
            }
            return report.build();
        }
    }

    /** One shard's way to one sink, with one page under way at most. */
    private final class Lane {
        private final int shard;
        /** What became of the last page. It goes with each read until another page has been sent. */
        private ReadFeed report = ReadFeed.getDefaultInstance();

        private @Nullable Sink own;
        private boolean busy;
        private boolean anyAside;
        private ByteString asideFrom = ByteString.EMPTY;
        private long asideDueNanos = loop.nanoTime();
        private String refusal = "";

        Lane(int shard) {
            this.shard = shard;
        }

        /** It waits for nothing that this lane has begun, and keeps the report so that a page that was sent is not repeated. */
        Lane successor() {
            Lane next = new Lane(shard);
            next.report = report;
            return next;
        }

        private void unlessReplaced(Runnable step) {
            if (equals(lanes.get(shard))) {
                step.run();
            }
        }

        private Loop.Timer after(Duration delay, Runnable step) {
            return loop.schedule(delay, () -> unlessReplaced(step));
        }

        void wake() {
            if (!busy) {
                busy = true;
                read(null);
            }
        }

        /** Each try reads its page anew, since an erasure may have changed the events meanwhile. */
        private void read(@Nullable Delivery failed) {
            if (sink == null || !destination.isKnown()) {
                rest();
                return;
            }
            Destination to = destination;
            ReadFeed.Builder request = report.toBuilder()
                    .setPartitions(Partitions.newBuilder()
                            .setTopicId(to.topicId())
                            .setName(to.cluster() + "/" + to.topic())
                            .setCount(sink.partitions()));
            boolean inOneRound = sink.keepsOrder();
            boolean aside = failed != null ? failed.wasAside : anyAside && loop.nanoTime() - asideDueNanos >= 0;
            if (aside) {
                request.setAsideFrom(asideFrom);
            }
            outboxes.read(
                    shard,
                    request.build(),
                    answer -> unlessReplaced(() -> answer.ifPresentOrElse(
                            page -> {
                                anyAside = page.getAnyAside();
                                proceed(new Delivery(page, to, aside, inOneRound, failed));
                            },
                            this::rest)));
        }

        private void proceed(Delivery delivery) {
            if (!delivery.rounds.isEmpty()) {
                send(delivery, delivery.nextRound());
                return;
            }
            FeedPage page = delivery.page;
            report = delivery.report();
            if (delivery.wasAside) {
                asideFrom = page.getMore()
                        ? Bytes.next(page.getEventsList().getLast().getOrder())
                        : ByteString.EMPTY;
                asideDueNanos = loop.nanoTime() + (delivery.sent.isEmpty() ? RECHECK : BEAT).toNanos();
            }
            if ((anyAside || !delivery.held.isEmpty()) && !refusal.isEmpty()) {
                complain((settings.isWebhook() ? "the receiver" : "the topic")
                        + " refuses some orders' events, which are set aside: " + refusal);
            } else {
                recover();
            }
            if (page.getMore() || delivery.wasAside) {
                Duration share = Duration.ofSeconds((long) page.getEventsCount() * shardsLed);
                after(share.dividedBy(CATCH_UP_EVENTS_PER_SECOND), () -> read(null));
            } else {
                rest();
            }
        }

        private void send(Delivery delivery, List<FeedEvent> events) {
            if (events.isEmpty()) {
                proceed(delivery);
            } else if (mayUse(delivery.to)) {
                Loop.Timer silence = complainOfSilence();
                own = own == null ? requireNonNull(sink).forOneShard() : own;
                own.send(
                        delivery.to.cluster(),
                        events,
                        outcome -> loop.execute(() -> {
                            silence.cancel();
                            unlessReplaced(() -> take(delivery, events, outcome));
                        }));
            }
        }

        private void take(Delivery delivery, List<FeedEvent> events, Sink.Outcome outcome) {
            events.forEach(event -> delivery.sent.add(FeedOutbox.nameOf(event)));
            outcome.unsent().forEach(event -> delivery.sent.remove(FeedOutbox.nameOf(event)));
            for (FeedEvent event : outcome.refused()) {
                delivery.sent.remove(FeedOutbox.nameOf(event));
                delivery.held.add(event.getOrder());
            }

            boolean hasFailed = !outcome.unsent().isEmpty() && outcome.pause().isPositive();
            if (hasFailed) {
                complain(outcome.cause());
            } else if (!outcome.refused().isEmpty()) {
                refusal = outcome.cause();
            }
            if (outcome.unsent().isEmpty()) {
                proceed(delivery);
            } else {
                after(outcome.pause(), () -> read(delivery));
            }
        }

        /** If not, the lane gives its page up, and starts again at a later beat. */
        private boolean mayUse(Destination to) {
            Optional<String> objection = peers.objection(shard).filter(_ -> destination.isKnown());
            objection.ifPresent(this::complain);
            boolean may = objection.isEmpty() && outboxes.leads(shard) && to.equals(destination);
            if (!may) {
                rest();
            }
            return may;
        }

        private void rest() {
            busy = false;
        }

        private Loop.Timer complainOfSilence() {
            return after(
                    LONGEST_SILENCE,
                    () -> complain(settings.listener() + " has not answered in " + LONGEST_SILENCE.toSeconds() + " s"));
        }

        private void complain(String cause) {
            if (troubles.isEmpty()) {
                warn(cause);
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
