package larkspur.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import larkspur.platform.Loop;
import larkspur.replication.Store;

/** A leader that reads and writes at random, and checks each read against the rows that its history implies. */
final class Clerk implements Store.Leader {
    private static final ByteString STATE = key(0, 0);
    private static final int KEYS = 300;

    private final Store store;
    private final Loop loop;
    private final RandomGenerator random;
    private final History history;
    private final Duration pace;
    private final NavigableMap<ByteString, ByteString> expected;
    private History.State state;
    private int tasksGiven;
    private int tasksRun;
    private boolean deposed;

    Clerk(Store store, Loop loop, RandomGenerator random, History history, Duration pace) {
        this.store = store;
        this.loop = loop;
        this.random = random;
        this.history = history;
        this.pace = pace;
        ByteString id = store.get(STATE);
        state = history.state(id == null ? 0 : Integer.parseInt(id.toStringUtf8()));
        expected = history.rowsAt(state);
        for (int table = 1; table <= 2; table++) {
            checkScan(key(table, 0), key(table, KEYS), KEYS);
        }
        work();
    }

    static ByteString key(int table, int number) {
        return ByteString.copyFrom(new byte[] {(byte) table, (byte) (number >> 8), (byte) number});
    }

    private void work() {
        if (deposed) {
            return;
        }
        store.cutIfDue();
        int table = random.nextInt(1, 3);
        int number = random.nextInt(KEYS);
        ByteString key = key(table, number);
        assertThat(store.get(key)).isEqualTo(expected.get(key));
        if (random.nextInt(4) == 0) {
            checkScan(random.nextBoolean() ? key : key(table, 0), key(table, KEYS), 3);
            store.whenConfirmed(inOrder(history.request(state)));
        } else {
            Consumer<NavigableMap<ByteString, ByteString>> change = write(key, key(table, number + 20));
            change.accept(expected);
            state = history.extend(state, change);
            store.put(STATE, ByteString.copyFromUtf8(String.valueOf(state.id())));
            store.whenCommitted(inOrder(history.request(state)));
        }
        loop.schedule(Duration.ofNanos(random.nextLong(2 * pace.toNanos())), this::work);
    }

    private Consumer<NavigableMap<ByteString, ByteString>> write(ByteString key, ByteString rangeEnd) {
        int choice = random.nextInt(100);
        if (choice == 0) {
            store.deleteRange(key, rangeEnd);
            return rows -> rows.subMap(key, rangeEnd).clear();
        }
        if (choice < 45) {
            store.delete(key);
            return rows -> rows.remove(key);
        }
        byte[] bytes = new byte[random.nextInt(600)];
        random.nextBytes(bytes);
        ByteString value = ByteString.copyFrom(bytes);
        if (choice < 90 && !expected.containsKey(key)) {
            store.insert(key, value);
        } else {
            store.put(key, value);
        }
        return rows -> rows.put(key, value);
    }

    private void checkScan(ByteString from, ByteString to, int limit) {
        List<Map.Entry<ByteString, ByteString>> found = new ArrayList<>();
        store.scan(from, to, (key, value) -> found.add(Map.entry(key, value)) && found.size() < limit);
        assertThat(found)
                .isEqualTo(expected.subMap(from, to).entrySet().stream()
                        .limit(limit)
                        .toList());
    }

    private Runnable inOrder(Runnable answer) {
        int place = tasksGiven++;
        return () -> {
            assertThat(deposed).isFalse();
            assertThat(tasksRun++).isEqualTo(place);
            answer.run();
        };
    }

    boolean strainsAFollower() {
        return store.strainsAFollower();
    }

    boolean slowsAFollower() {
        return store.slowsAFollower();
    }

    boolean isDeposed() {
        return deposed;
    }

    int unfinishedTasks() {
        return tasksGiven - tasksRun;
    }

    @Override
    public void sealing() {
        assertThat(deposed).isFalse();
    }

    @Override
    public void deposed() {
        assertThat(deposed).isFalse();
        deposed = true;
    }
}
