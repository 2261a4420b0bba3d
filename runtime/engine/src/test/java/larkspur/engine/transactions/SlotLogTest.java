package larkspur.engine.transactions;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import larkspur.replication.Store;
import larkspur.spi.Bytes;
import larkspur.spi.Layout;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.Rows;
import larkspur.spi.Subject;
import org.junit.jupiter.api.Test;

class SlotLogTest {
    private static final int SERVICES = 3;

    private record State(String text, List<Long> numbers) {}

    private final NavigableMap<ByteString, ByteString> rows = new TreeMap<>(Bytes::compare);
    private final Random random = new Random(1);
    private int callsRead;
    private Slots slots = lead();

    @Test
    void aNewLeaderFindsExactlyTheSlotsOfTheLastEntry() {
        for (int entry = 0; entry < 1500; entry++) {
            for (int change = random.nextInt(8); change >= 0; change--) {
                // The highest keys are rarely drawn, so their slots outlast many rows.
                changeAtRandom(slotOf(random.nextInt(1 + random.nextInt(40))));
            }
            slots.seal();

            Slots next = lead();
            assertThat(contentsOf(next)).isEqualTo(contentsOf(slots));
            slots = entry % 200 == 0 ? next : slots;
        }
    }

    @Test
    void aCallThatHangsKeepsFewRowsAndTheLastSlotTakesAllWithIt() {
        Slot hanging = slots.pin(slotOf(0), new Call(slotOf(0), 0));
        for (int order = 1; order < 5000; order++) {
            Slot slot = slots.pin(slotOf(order), new Call(slotOf(order), order));
            slots.seal();
            slots.unpin(slot, slot.pins);
            slots.seal();
        }
        assertThat(storedBytes()).isLessThan(20_000);
        assertThat(contentsOf(lead())).hasSize(1).isEqualTo(contentsOf(slots));

        slots.unpin(hanging, hanging.pins);
        slots.seal();
        assertThat(rows).isEmpty();
    }

    @Test
    void aChangeLogsOnlyTheStatesThatWereReplaced() {
        String text = "x".repeat(1000);
        slots.pin(slotOf(0), new Call(slotOf(0), 0)).replace(0, new State(text, List.of(1L)));
        slots.seal();
        int before = storedBytes();
        slotOf(0).replace(1, new State("", List.of(2L)));
        slots.seal();

        assertThat(storedBytes() - before).isLessThan(20);
    }

    @Test
    void aNewLeaderDecodesNoSlotThatHasEnded() {
        for (int order = 0; order < 20; order++) {
            slots.pin(slotOf(order), new Call(slotOf(order), order));
        }
        slots.seal();
        for (int order = 5; order < 20; order++) {
            slots.unpin(slotOf(order), slotOf(order).pins);
        }
        slots.seal();

        assertThat(contentsOf(lead())).hasSize(5);
        assertThat(callsRead).isEqualTo(5);
    }

    @Test
    void aNewLeaderDoesNotLogAgainWhatItHasInherited() {
        slots.pin(slotOf(0), new Call(slotOf(0), 0)).replace(0, new State("x".repeat(1000), List.of(1L)));
        slots.seal();
        ByteString image = rows.firstKey();
        int before = storedBytes();

        slots = lead();
        slotOf(0).replace(1, new State("", List.of(2L)));
        slots.seal();

        assertThat(rows).containsKey(image);
        assertThat(storedBytes() - before).isLessThan(20);
        assertThat(contentsOf(lead())).isEqualTo(contentsOf(slots));
    }

    private Slot slotOf(int order) {
        return slots.change(slots.of(Bytes.of(order)));
    }

    private void changeAtRandom(Slot slot) {
        switch (random.nextInt(7)) {
            case 0 -> slot.learn(ByteString.copyFrom(new byte[random.nextInt(9000)]), "trace");
            case 1 -> slot.replace(random.nextInt(SERVICES), null);
            case 2 -> {
                while (slot.pins != null) {
                    slots.unpin(slot, slot.pins);
                }
            }
            case 3, 4 -> slots.pin(slot, new Call(slot, random.nextInt(3)));
            default -> {
                int service = random.nextInt(SERVICES);
                slot.replace(
                        service,
                        new State(
                                List.of("", "plain", "größer").get(random.nextInt(3)),
                                random.longs(random.nextInt(20), -1, 2).boxed().toList()));
            }
        }
    }

    private int storedBytes() {
        return rows.values().stream().mapToInt(ByteString::size).sum();
    }

    private static List<String> contentsOf(Slots slots) {
        return slots.pinsOf(0).stream().map(Object::toString).sorted().toList();
    }

    @SuppressWarnings("unchecked")
    private Slots lead() {
        Object store = Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, args) -> {
                    ByteString key = (ByteString) args[0];
                    switch (method.getName()) {
                        case "insert" ->
                            rows.putIfAbsent(key, ByteString.copyFrom(((ByteString) args[1]).toByteArray()));
                        case "get" -> {
                            return rows.get(key);
                        }
                        case "delete" -> rows.remove(key);
                        default ->
                            rows.subMap(key, (ByteString) args[1])
                                    .forEach((name, row) -> assertThat(
                                                    ((BiPredicate<ByteString, ByteString>) args[2]).test(name, row))
                                            .isTrue());
                    }
                    return null;
                });
        Slots led = new Slots((Store) store, () -> {});
        for (int service = 0; service < SERVICES; service++) {
            led.admit(service, new StateLayout(), null);
        }
        led.recover((_, slot, record) -> {
            callsRead++;
            return new Call(slot, record.count());
        });
        return led;
    }

    private static final class Call extends Slot.Pin {
        private final Slot slot;
        private final int number;

        Call(Slot slot, int number) {
            super(0);
            this.slot = slot;
            this.number = number;
        }

        @Override
        protected void write(RecordWriter record) {
            record.number(number);
        }

        @Override
        public String toString() {
            return "call %d of %d: %d bytes, %s, held %d, %s"
                    .formatted(
                            number,
                            Bytes.longAt(slot.key(), 0),
                            slot.body().size(),
                            slot.traceparent(),
                            slot.held,
                            Arrays.toString(slot.states));
        }
    }

    /** It forgets a state that is spilled. */
    private static final class StateLayout implements Layout<State> {
        @Override
        public State copy(State state) {
            return state;
        }

        @Override
        public void write(State state, RecordWriter record) {
            record.number(state.numbers.size());
            state.numbers.forEach(record::number);
            record.text(state.text);
        }

        @Override
        public State read(RecordReader record) {
            List<Long> numbers =
                    Stream.generate(record::number).limit(record.number()).toList();
            return new State(record.text(), numbers);
        }

        @Override
        public State load(Rows rows, Subject subject) {
            return null;
        }

        @Override
        public void store(Rows rows, Subject subject, State state, boolean loaded) {}
    }
}
