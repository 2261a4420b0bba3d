package larkspur.intake.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import larkspur.events.Decision;
import larkspur.events.OrderRef;
import larkspur.events.v1.Basket;
import larkspur.events.v1.Line;
import larkspur.events.v1.Reason;
import larkspur.events.v1.Refund;
import larkspur.events.v1.Step;
import larkspur.intake.tables.Tables;
import larkspur.intake.v1.OrderAction;
import larkspur.intake.v1.OrderRow;
import larkspur.intake.v1.Shipment;
import larkspur.intake.v1.Status;
import larkspur.intake.v1.Wait;
import larkspur.intake.v1.WaitList;
import larkspur.orders.RulesBench;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.Rows;
import larkspur.spi.Subject;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fields are found by reflection, so a new one fails here until both stored forms have it. */
class OrderLayoutTest {
    private static final ByteString KEY = OrderRef.of("ada", 1).key();
    private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

    @Test
    void everyFieldSurvivesAChangeFromAnyOtherState() throws ReflectiveOperationException {
        for (OrderState earlier : samples()) {
            for (OrderState state : samples()) {
                RecordWriter record = new RecordWriter();
                OrderLayout.ORDERS.writeChange(earlier, state, record);
                OrderLayout.ORDERS.writeChange(state, new OrderState(), record);

                RecordReader in = new RecordReader(record.view());
                assertSame(OrderLayout.ORDERS.readChange(earlier, in), state);
                assertSame(OrderLayout.ORDERS.readChange(state, in), new OrderState());
            }
        }
    }

    @Test
    void everyFieldSurvivesTheRecord() throws ReflectiveOperationException {
        for (OrderState state : samples()) {
            RecordWriter record = new RecordWriter();
            OrderLayout.ORDERS.write(state, record);

            assertSame(OrderLayout.ORDERS.read(new RecordReader(record.view())), state);
        }
    }

    @Test
    void everyFieldSurvivesTheRow() throws ReflectiveOperationException {
        for (OrderState open : samples()) {
            open.status = Status.STUCK;
            assertThat(throughRow(open).traceparent()).isEqualTo(TRACE);

            OrderState confirmed = open.clone();
            confirmed.status = Status.CONFIRMED;
            confirmed.close();
            confirmed.holdExpiresAt = open.holdExpiresAt;
            throughRow(confirmed);
        }
    }

    @Test
    void aPlainRowHasTheBytesOfItsMessageAndIsReadWithoutIt() throws ReflectiveOperationException {
        for (OrderState state : samples()) {
            state.status = Status.CONFIRMED;
            RecordWriter row = new RecordWriter(0);
            PlainRows.write(
                    state, Basket.newBuilder().setCurrency("EUR").build().toByteString(), row);

            OrderRow message = Tables.ORDERS.decode(row.view());
            assertThat(message.toByteString()).isEqualTo(row.view());
            assertSame(PlainRows.read(row.view(), new Subject(KEY)), OrderLayout.stateIn(message, new Subject(KEY)));
        }
    }

    @Test
    void aLaterReleasesFieldsOutlastARewriteAndRetiredOnesDoNot() {
        OrderRow.Builder later =
                OrderRow.newBuilder().setUnknownFields(field(999)).mergeUnknownFields(field(21));
        later.getOpenBuilder().setUnknownFields(field(998)).mergeUnknownFields(field(19));
        Subject subject = new Subject(KEY);
        later.getOpenBuilder().setKey(ByteString.copyFromUtf8("a key's name"));

        OrderRow rewritten = stored(subject, OrderLayout.stateIn(later.build(), subject));

        assertThat(rewritten.getUnknownFields()).isEqualTo(field(999));
        assertThat(rewritten.getOpen().getUnknownFields()).isEqualTo(field(998));
    }

    @Test
    void anOrderThatAnEarlierReleaseShowedAsUnknownGetsAHigherVersionOnce() {
        Subject subject = new Subject(KEY);
        OrderRow old = OrderRow.newBuilder()
                .setVersion(1_800_000_000_000L)
                .setUnverified(true)
                .build();

        OrderState loaded = OrderLayout.stateIn(old, subject);

        assertThat(loaded.version).isEqualTo(old.getVersion() + 1);
        assertThat(OrderLayout.stateIn(stored(subject, loaded), subject).version)
                .isEqualTo(loaded.version);
    }

    @Test
    void aBasketFromTheArchiveOutlastsASlotThatHasTheOneWithoutLines() {
        Basket.Builder basket = Basket.newBuilder().setCurrency("EUR");
        Subject slot = new Subject(KEY);
        slot.learn(basket.build().toByteString(), "");
        basket.addLinesBuilder().setSku("kettle").setQuantity(1);
        OrderRow whole = OrderRow.newBuilder()
                .setStatus(Status.CONFIRMED)
                .setBasket(basket.build().toByteString())
                .build();
        RecordWriter record = new RecordWriter();

        OrderLayout.ORDERS.write(OrderLayout.stateIn(whole, slot), record);

        assertThat(stored(slot, OrderLayout.ORDERS.read(new RecordReader(record.view())))
                        .getBasket())
                .isEqualTo(whole.getBasket());
    }

    @Test
    void anOrderWithoutLinesKeepsItsTotal() {
        Subject subject = new Subject(KEY);
        subject.learn(Basket.newBuilder().setCurrency("EUR").build().toByteString(), "");
        OrderState lost = new OrderState();
        lost.total = 3998;

        assertThat(OrderLayout.stateIn(stored(subject, lost), new Subject(KEY)).total)
                .isEqualTo(3998);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15, 16, 17, 255})
    void aHistoryEntryKeepsItsStepAndTimeWhateverItsOutcomesNumber(int outcome) {
        long entry = HistoryEntries.entry(Step.STOCK, outcome, 86_400_000);

        assertThat(HistoryEntries.stepOf(entry)).isEqualTo(Step.STOCK_VALUE);
        assertThat(HistoryEntries.outcomeNumberOf(entry)).isEqualTo(outcome);
        assertThat(HistoryEntries.timeOf(entry)).isEqualTo(86_400_000);
    }

    private static UnknownFieldSet field(int number) {
        return UnknownFieldSet.newBuilder().mergeVarintField(number, 7).build();
    }

    private static OrderRow stored(Subject subject, OrderState state) {
        Rows rows = new RulesBench(1, 1).intake;
        OrderLayout.ORDERS.store(rows, subject, state, true);
        OrderRow row = Tables.ORDERS.get(rows, KEY);
        assertSame(OrderLayout.ORDERS.load(rows, new Subject(KEY)), OrderLayout.stateIn(row, new Subject(KEY)));
        return row;
    }

    /** Checks the state and the basket, and returns the subject that has read the row. */
    private static Subject throughRow(OrderState state) {
        Subject writer = new Subject(KEY);
        // A row has no total of its own.
        Line.Builder line = Line.newBuilder().setQuantity(1).setUnitPrice(state.total);
        writer.learn(Basket.newBuilder().addLines(line).build().toByteString(), TRACE);

        Subject reader = new Subject(KEY);
        assertSame(OrderLayout.stateIn(stored(writer, state), reader), state);
        assertThat(reader.body()).isEqualTo(writer.body());
        return reader;
    }

    private static void assertSame(OrderState actual, OrderState expected) {
        assertThat(actual)
                .usingRecursiveComparison()
                .withEqualsForType(ByteString::equals, ByteString.class)
                .withEqualsForType(OrderAction::equals, OrderAction.class)
                .withEqualsForType(Refund::equals, Refund.class)
                .withEqualsForType(WaitList::equals, WaitList.class)
                .withEqualsForType(Shipment::equals, Shipment.class)
                .withEqualsForType(OrderRow.Letter::equals, OrderRow.Letter.class)
                .isEqualTo(expected);
    }

    /** Each has one field changed, so that two fields which are swapped show too. */
    private static List<OrderState> samples() throws ReflectiveOperationException {
        List<OrderState> samples = new ArrayList<>();
        for (Field field : OrderState.class.getDeclaredFields()) {
            if (Modifier.isTransient(field.getModifiers())) {
                continue;
            }
            for (Object value : variationsOf(field.get(new OrderState()), field)) {
                OrderState state = new OrderState();
                field.set(state, value);
                samples.add(state);
            }
        }
        return samples;
    }

    /** A record gets one for each of its fields. */
    private static List<Object> variationsOf(Object initial, Field field) throws ReflectiveOperationException {
        if (!(initial instanceof Record)) {
            return List.of(otherThan(initial, field));
        }
        RecordComponent[] parts = initial.getClass().getRecordComponents();
        List<Object> variations = new ArrayList<>();
        for (int changed = 0; changed < parts.length; changed++) {
            Object[] values = new Object[parts.length];
            for (int index = 0; index < parts.length; index++) {
                values[index] = parts[index].getAccessor().invoke(initial);
            }
            values[changed] = otherThan(values[changed], initial.getClass().getDeclaredField(parts[changed].getName()));
            variations.add(initial.getClass().getDeclaredConstructors()[0].newInstance(values));
        }
        return variations;
    }

    private static Object otherThan(@Nullable Object initial, Field field) {
        if (field.getType() == Wish.class) {
            return new Wish(Decision.DISMISSED, List.of(Step.PAYMENT, Step.STOCK));
        }
        if (List.of("shipments", "wishedShipments").contains(field.getName())) {
            return List.of(Shipment.newBuilder().setCarrier("DHL").build());
        }
        if (field.getName().equals("waits")) {
            return WaitList.newBuilder()
                    .addWaits(Wait.newBuilder().setUntil(7))
                    .setPaymentToken("tok")
                    .build();
        }
        if (field.getName().equals("actions")) {
            return List.of(OrderAction.newBuilder().setBy("staff:ada").build());
        }
        if (field.getName().equals("refunds")) {
            return List.of(Refund.newBuilder().setAmount(250).build());
        }
        if (field.getName().equals("laterFields")) {
            return OrderRow.newBuilder().setUnknownFields(field(999)).build().toByteString();
        }
        return switch (initial) {
            case null ->
                new Renewal(
                        List.of(Trouble.letter(Step.STOCK, Reason.HOLD_EXPIRED, true)),
                        List.of(ByteString.copyFromUtf8("an event"), ByteString.EMPTY));
            case Boolean flag -> !flag;
            case Integer _ -> Integer.MAX_VALUE;
            // Negative, as a stamp's lead over the clock may be, and so as long as a number gets.
            case Long _ -> -1_800_000_000_000L;
            case String _ -> "Zoë";
            case ByteString _ -> ByteString.copyFromUtf8("a key's digest");
            case long[] _ -> new long[] {1, Long.MAX_VALUE};
            case Enum<?> value ->
                List.of(value.getDeclaringClass().getEnumConstants()).stream()
                        .filter(other -> !other.equals(value))
                        .findFirst()
                        .orElseThrow();
            case List<?> _ -> List.of(Trouble.letter(Step.STOCK, Reason.HOLD_EXPIRED, true));
            default -> throw new AssertionError("no sample for " + field);
        };
    }
}
