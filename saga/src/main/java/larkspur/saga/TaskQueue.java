package larkspur.saga;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import larkspur.rules.Bytes;
import larkspur.rules.Rows;
import larkspur.rules.Table;
import larkspur.saga.gate.Gate.Lane;
import larkspur.saga.v1.Task;
import org.jspecify.annotations.Nullable;

/**
 * One lane of one operation's tasks, by when they are due and then by age. All are rows of the store, those in flight too,
 * and only the head of the queue is also in memory. So a backlog of millions costs disk and nothing else.
 */
final class TaskQueue {
    private static final Table<Task> TASKS = new Table<>('T', Task.getDefaultInstance());
    private static final int MOST_IN_MEMORY = 2048;

    /** For one lane of one operation, in all the stores that a node leads. */
    private static final int MOST_BYTES_IN_MEMORY = 4 << 20;

    private static final int READS_AT_A_TIME = 256;

    /** A task's place in the queue. First attempts are all due at 0. */
    record Place(long dueMillis, long number) implements Comparable<Place> {
        @Override
        public int compareTo(Place other) {
            return dueMillis != other.dueMillis
                    ? Long.compare(dueMillis, other.dueMillis)
                    : Long.compare(number, other.number);
        }
    }

    private final Rows rows;
    private final Share share;
    private final Lane lane;
    private final ByteString prefix;
    private final NavigableMap<Place, Task> head = new TreeMap<>();
    /** The tasks in flight. */
    private final Numbers taken = new Numbers();

    private int headBytes;
    /** Waiting tasks from here on are only in the store. Null if there are none. */
    private @Nullable Place unread = new Place(0, 0);

    TaskQueue(Rows rows, Share share, String operation, Lane lane) {
        this.share = share;
        this.rows = rows;
        this.lane = lane;
        this.prefix = ByteString.copyFromUtf8(operation + (lane == Lane.RETRY ? "/r" : "/f"));
    }

    Lane lane() {
        return lane;
    }

    /** Adds a task that waits. */
    void add(Place place, Task task) {
        TASKS.insert(rows, keyOf(place), task);
        offer(place, task);
    }

    /** Adds a task that is in flight from the start. */
    void addTaken(Place place, Task task) {
        TASKS.insert(rows, keyOf(place), task);
        taken.add(place.number());
    }

    /** The first task that waits. */
    Map.@Nullable Entry<Place, Task> peek() {
        while (head.isEmpty() && unread != null) {
            read(unread);
        }
        return head.firstEntry();
    }

    /** The last of those in memory. */
    Map.@Nullable Entry<Place, Task> peekLast() {
        return peek() == null ? null : head.lastEntry();
    }

    /** Those near the front that pass the test. */
    List<Map.Entry<Place, Task>> waiting(Predicate<Task> test, int limit) {
        List<Map.Entry<Place, Task>> found = new ArrayList<>();
        if (peek() != null) {
            head.entrySet().stream()
                    .filter(entry -> test.test(entry.getValue()))
                    .limit(limit)
                    .forEach(entry -> found.add(Map.entry(entry.getKey(), entry.getValue())));
        }
        return found;
    }

    void take(Place place) {
        forget(place);
        taken.add(place.number());
    }

    /** The row of a task that is taken. */
    Task get(Place place) {
        return Objects.requireNonNull(TASKS.get(rows, keyOf(place)), "a task in flight has lost its row");
    }

    void update(Place place, Task task) {
        TASKS.put(rows, keyOf(place), task);
    }

    /** A task that was taken waits again, in its old place. */
    void putBack(Place place, Task task) {
        update(place, task);
        taken.remove(place.number());
        offer(place, task);
    }

    void remove(Place place) {
        TASKS.delete(rows, keyOf(place));
        if (!taken.remove(place.number())) {
            forget(place);
        }
    }

    private void offer(Place place, Task task) {
        if (unread == null || place.compareTo(unread) < 0) {
            remember(place, task);
            while (head.size() > MOST_IN_MEMORY
                    || (headBytes > MOST_BYTES_IN_MEMORY / share.stores() && head.size() > 1)) {
                unread = head.lastKey();
                forget(unread);
            }
        }
    }

    private void remember(Place place, Task task) {
        head.put(place, task);
        headBytes += task.getSerializedSize();
    }

    private void forget(Place place) {
        Task task = head.remove(place);
        headBytes -= task == null ? 0 : task.getSerializedSize();
    }

    private void read(Place from) {
        unread = null;
        TASKS.scan(rows, prefix, keyOf(from), (key, task) -> {
            Place place = new Place(Bytes.longAt(key, prefix.size()), Bytes.longAt(key, prefix.size() + Long.BYTES));
            if (head.size() == READS_AT_A_TIME || headBytes > MOST_BYTES_IN_MEMORY / share.stores()) {
                unread = place;
                return false;
            }
            if (!taken.contains(place.number())) {
                remember(place, task);
            }
            return true;
        });
    }

    private ByteString keyOf(Place place) {
        return Bytes.of(prefix, place.dueMillis(), place.number());
    }
}
