package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.events.OrderRef;
import larkspur.intake.feed.FeedDivider;
import larkspur.intake.feed.FeedMode;
import larkspur.intake.feed.FeedOutbox;
import larkspur.intake.feed.Sequences;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.FeedBounds;
import larkspur.intake.v1.FeedEvent;
import larkspur.intake.v1.FeedNote;
import larkspur.intake.v1.FeedPage;
import larkspur.intake.v1.Order;
import larkspur.intake.v1.ReadFeed;
import larkspur.intake.v1.RefundOrder;
import larkspur.intake.v1.Request;
import larkspur.platform.ShardRange;
import larkspur.spi.Bytes;
import larkspur.spi.Half;
import org.junit.jupiter.api.Test;

/** The events that an earlier release, or a split, has left in the outbox. */
class FeedOutboxTest {
    private final RulesBench bench = new RulesBench(1, 10);
    private final List<FeedEvent> events = fiveEventsOf(bench.place("key"));

    @Test
    void eventsThatAnEarlierReleaseLeftKeepTheirNumbers() {
        keep(FeedBounds.newBuilder());

        assertThat(pageAfterUpgrade().getEventsList()).isEqualTo(events);
    }

    @Test
    void eventsThatTheEarlierReleaseWouldHaveRenumberedJumpAboveItsNumbersAndBelowRecoverys() {
        keep(FeedBounds.newBuilder().setNumbered(2).setToldOrders(1));

        List<FeedEvent> sent = pageAfterUpgrade().getEventsList();

        assertThat(sent.subList(0, 2)).isEqualTo(events.subList(0, 2));
        assertThat(sent.subList(2, 5))
                .extracting(FeedEvent::getSequence)
                .isSorted()
                .doesNotHaveDuplicates()
                .allMatch(sequence -> sequence > 1_000_000_000 && sequence < Sequences.jump(5, 1));
        assertThat(pageAfterUpgrade().getEventsList()).isEqualTo(sent);
    }

    @Test
    void aSettledOrdersLaterEventsFollowThoseThatJumped() {
        bench.payment.answer("declined");
        FeedOutbox.turn(bench.intake, FeedMode.ON);
        Order order = bench.place("fed");
        bench.payment.answer("authorized");
        bench.stock.answer("reserved");
        bench.shipping.answer("booked");
        bench.payment.answer("captured");
        Tables.FEED_BOUNDS.set(
                bench.intake,
                Tables.FEED_BOUNDS.get(bench.intake).toBuilder()
                        .setUnread(ByteString.EMPTY)
                        .build());
        bench.timeline = 1;
        pageAfterUpgrade();

        bench.decide(Request.newBuilder()
                .setRefund(RefundOrder.newBuilder()
                        .setOrder(RulesBench.nameOf(order))
                        .setKey("a")
                        .setAmount(500)));

        assertThat(pageAfterUpgrade().getEventsList())
                .extracting(FeedEvent::getSequence)
                .hasSize(6)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void anUpgradeDeletesTheNotesOfWhatTheTopicHad() {
        ByteString told = Bytes.ofByte('t').concat(events.getFirst().getOrder());
        Tables.FEED_NOTES.put(
                bench.intake, told, FeedNote.newBuilder().addAllEvents(events).build());
        keep(FeedBounds.newBuilder().setToldOrders(1));

        pageAfterUpgrade();

        assertThat(Tables.FEED_NOTES.get(bench.intake, told)).isNull();
    }

    @Test
    void aHalfCountsOnlyItsOwnEventsAsWaiting() {
        keepEventsOfBuckets(0x0000, 0x8000, 0x4000, 0x8000, 0x0000, 0x4000);

        divide(new Half(ShardRange.ofNew(1, 0), false));
        assertThat(FeedOutbox.backlog(bench.intake).getEvents()).isEqualTo(4);
        divide(new Half(ShardRange.ofNew(1, 0).lowerHalf(), false));
        assertThat(FeedOutbox.backlog(bench.intake).getEvents()).isEqualTo(2);

        FeedOutbox.read(
                bench.intake,
                ReadFeed.newBuilder().setStarts(bench.starts).setSentThrough(3).build());
        assertThat(FeedOutbox.backlog(bench.intake).getEvents()).isEqualTo(1);

        FeedOutbox.turn(bench.intake, FeedMode.OFF);
        assertThat(FeedOutbox.backlog(bench.intake).getEvents()).isZero();
        assertThat(FeedOutbox.backlog(bench.intake).getDiscarded()).isEqualTo(1);
    }

    @Test
    void blanksThatAnEarlierReleaseHasPassedHideNoLaterEvent() {
        keepEventsOfBuckets(0x8000, 0x8000);
        divide(new Half(ShardRange.ofNew(1, 0), false));
        Tables.FEED_BOUNDS.set(
                bench.intake,
                Tables.FEED_BOUNDS.get(bench.intake).toBuilder().setGone(2).build());

        FeedOutbox.add(bench.intake, events.getFirst());

        assertThat(FeedOutbox.backlog(bench.intake).getEvents()).isEqualTo(1);
    }

    private void keepEventsOfBuckets(int... buckets) {
        Tables.FEED_BOUNDS.set(bench.intake, FeedBounds.newBuilder().setOn(true).build());
        for (int bucket : buckets) {
            ByteString order = Bytes.of(bucket)
                    .substring(Long.BYTES - Short.BYTES)
                    .concat(events.getFirst().getOrder().substring(Short.BYTES));
            FeedOutbox.add(
                    bench.intake, events.getFirst().toBuilder().setOrder(order).build());
        }
    }

    private void keep(FeedBounds.Builder bounds) {
        events.forEach(event -> Tables.FEED_EVENTS.insert(bench.intake, Bytes.of(event.getSequence()), event));
        Tables.FEED_BOUNDS.set(
                bench.intake, bounds.setOn(true).setLast(events.size()).build());
    }

    private FeedPage pageAfterUpgrade() {
        Sequences.upgrade(bench.intake);
        return bench.ask(Request.newBuilder().setReadFeed(ReadFeed.getDefaultInstance()))
                .getFeedPage();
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

    private void divide(Half half) {
        FeedDivider divider = new FeedDivider(bench.intake, half);
        Stream.generate(divider::readAhead).takeWhile(OptionalInt::isPresent).forEach(_ -> {});
        divider.divide(bench.intake);
    }
}
