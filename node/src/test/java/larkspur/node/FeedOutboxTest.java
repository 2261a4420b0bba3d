package larkspur.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import larkspur.events.OrderRef;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.ReadBack;
import larkspur.intake.v1.ReadFeed;
import larkspur.intake.v1.Request;
import larkspur.intake.v1.TopicPosition;
import larkspur.rules.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read-back that goes by the time, or finds records deleted, sees only the end of an order's events. */
class FeedOutboxTest {
    private final RulesBench bench = new RulesBench(1, 10);
    private final List<FeedEvent> events = fiveEventsOf(bench.place("key"));

    @Test
    void eventsThatAnEarlierReleaseLeftKeepTheirNumbers() {
        keep(FeedBounds.newBuilder());

        assertThat(pageAfterFinding(events.subList(2, 5)).getEventsList()).isEqualTo(events);
    }

    @Test
    void whatALaterEventImpliesIsNotToldAgain() {
        keep(FeedBounds.newBuilder().setRememberedUntil(1));

        assertThat(pageAfterFinding(events.subList(2, 4)).getEventsList()).containsExactly(events.getLast());
    }

    @ParameterizedTest
    @CsvSource({"false, false, true", "true, false, false", "false, true, false"})
    void anEarlierReleasesNumbersJumpUnlessTheTopicIsShownToBeTheSame(
            boolean hasOlder, boolean hasFirst, boolean jumps) {
        Tables.FEED_BOUNDS.set(
                bench.intake,
                FeedBounds.newBuilder().setOn(true).setGone(1).setLast(1).build());
        pageAfter(ReadBack.newBuilder().setHasOlder(hasOlder).addAllEvents(events.subList(0, hasFirst ? 1 : 0)));
        FeedOutbox.add(bench.intake, events.get(1));

        assertThat(pageAfterFinding(List.of()).getEvents(0).getSequence() > 2).isEqualTo(jumps);
    }

    private void keep(FeedBounds.Builder bounds) {
        events.forEach(event -> Tables.FEED_EVENTS.insert(bench.intake, Bytes.of(event.getSequence()), event));
        Tables.FEED_BOUNDS.set(
                bench.intake, bounds.setOn(true).setLast(events.size()).build());
    }

    private FeedPage pageAfterFinding(List<FeedEvent> found) {
        return pageAfter(ReadBack.newBuilder().addAllEvents(found));
    }

    private FeedPage pageAfter(ReadBack.Builder found) {
        ReadFeed.Builder read =
                ReadFeed.newBuilder().setPosition(TopicPosition.newBuilder().setDestination("orders kafka"));
        FeedPage first = bench.ask(Request.newBuilder().setReadFeed(read)).getFeedPage();
        read.setIncarnation(first.getIncarnation()).setReadBack(found.setAtEnd(true));
        return bench.ask(Request.newBuilder().setReadFeed(read)).getFeedPage();
    }

    private static List<FeedEvent> fiveEventsOf(Order order) {
        OrderRef ref = OrderRef.parse(order.getCustomer(), order.getId()).orElseThrow();
        return IntStream.range(0, 5)
                .mapToObj(kind -> FeedEvent.newBuilder()
                        .setOrder(ref.key())
                        .setKindValue(kind)
                        .setSequence(kind + 1)
                        .build())
                .toList();
    }
}
