package larkspur.orders;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import larkspur.spi.Table;
import larkspur.spi.Timer;
import larkspur.spi.Transaction;
import larkspur.spi.Transactions;
import org.junit.jupiter.api.Test;

class TimerTest {
    private static final ByteString LOW = ByteString.fromHex("000101");
    private static final ByteString HIGH = ByteString.fromHex("ff0001");

    private final RulesBench bench = new RulesBench(1, 10);
    private final Timer<StringValue> timer = new Timer<>(new Table<>('w', StringValue.getDefaultInstance()));
    private final List<String> fired = new ArrayList<>();
    private String poison = "";
    private boolean hasRoom = true;

    @Test
    void timeoutsFireOnceAndInOrderUnlessTheyAreCancelled() {
        set(30, LOW, "last");
        set(20, HIGH, "second");
        set(10, LOW, "first");
        set(15, LOW, "cancelled");
        timer.cancel(bench.payment, 15, LOW);

        assertThat(fireAt(9)).isFalse();
        assertThat(fired).isEmpty();
        assertThat(fireAt(30)).isTrue();
        assertThat(fired).containsExactly("first", "second");
        assertThat(fireAt(30)).isFalse();
        assertThat(fired).containsExactly("first", "second", "last");
    }

    @Test
    void aStoreWithoutRoomFiresOneTimeoutInEachRoundAndLosesNone() {
        set(10, LOW, "first");
        set(20, LOW, "second");
        hasRoom = false;

        assertThat(fireAt(30)).isTrue();
        assertThat(fired).containsExactly("first");
        assertThat(fireAt(30)).isFalse();
        assertThat(fired).containsExactly("first", "second");
    }

    @Test
    void afterASplitEachHalfDropsTheOthersTimeouts() {
        set(10, LOW, "own");
        set(10, HIGH, "the other half's");
        bench.shards = 2;

        fireAt(10);
        bench.shards = 1;
        fireAt(10);

        assertThat(fired).containsExactly("own");
    }

    @Test
    void theOtherHalfsTimeoutsDelayNoneOfItsOwn() {
        IntStream.range(0, 100).forEach(due -> set(due, HIGH, "the other half's"));
        set(100, LOW, "own");
        bench.shards = 2;

        assertThat(fireAt(100)).isFalse();
        assertThat(fired).containsExactly("own");
    }

    @Test
    void timeoutsWhoseHandlerThrowsHoldUpNoOtherAndAreTriedAgain() {
        poison = "bad";
        set(1, LOW, "bad");
        set(2, LOW, "bad");
        set(3, HIGH, "good");

        fireAt(10);
        fireAt(10);
        assertThat(fired).containsExactly("good");

        poison = "";
        fireAt(60_000);
        assertThat(fired).containsExactly("good", "bad", "bad");
    }

    private void set(long due, ByteString subject, String name) {
        timer.set(bench.payment, due, subject, StringValue.of(name));
    }

    private boolean fireAt(long now) {
        bench.elapsedMillis = now;
        Transactions store = new Transactions() {
            @Override
            public Optional<Boolean> attempt(Predicate<Transaction> piece) {
                try {
                    return Optional.of(piece.test(bench.payment));
                } catch (IllegalStateException _) {
                    return Optional.empty();
                }
            }

            @Override
            public boolean hasRoom() {
                return hasRoom;
            }
        };
        return timer.fire(store, Transaction::elapsedMillis, 2, (_, _, name) -> {
            if (name.getValue().equals(poison)) {
                throw new IllegalStateException();
            }
            fired.add(name.getValue());
        });
    }
}
