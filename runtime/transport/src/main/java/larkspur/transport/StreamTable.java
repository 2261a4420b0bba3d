package larkspur.transport;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A connection's open streams by id. Streams opened together lie side by side, so a batch of them touches few cache lines. */
final class StreamTable<T> {
    private static final int FIRST_BITS = 4;

    /** Each lap of ids around the table starts at an offset that a peer can't know, so it can't fill one bucket. */
    private final int salt = ThreadLocalRandom.current().nextInt() | 1;

    private int bits = FIRST_BITS;
    private @Nullable Http2Stream<T>[] buckets = newBuckets();
    private int size;

    int size() {
        return size;
    }

    @Nullable
    Http2Stream<T> get(int id) {
        Http2Stream<T> stream = buckets[bucket(id)];
        while (stream != null && stream.id != id) {
            stream = stream.next;
        }
        return stream;
    }

    void add(Http2Stream<T> stream) {
        if (size == buckets.length) {
            List<Http2Stream<T>> all = after(0);
            bits++;
            buckets = newBuckets();
            all.forEach(this::link);
        }
        link(stream);
        size++;
    }

    /** Returns false if the stream had been removed before. */
    boolean remove(Http2Stream<T> stream) {
        int bucket = bucket(stream.id);
        Http2Stream<T> previous = null;
        for (Http2Stream<T> each = buckets[bucket]; each != null; previous = each, each = each.next) {
            if (each.id == stream.id) {
                if (previous == null) {
                    buckets[bucket] = each.next;
                } else {
                    previous.next = each.next;
                }
                each.next = null;
                size--;
                return true;
            }
        }
        return false;
    }

    /** A copy of the streams with a higher id, oldest first. */
    List<Http2Stream<T>> after(int id) {
        List<Http2Stream<T>> found = new ArrayList<>();
        for (Http2Stream<T> first : buckets) {
            for (Http2Stream<T> stream = first; stream != null; stream = stream.next) {
                if (stream.id > id) {
                    found.add(stream);
                }
            }
        }
        found.sort(Comparator.comparingInt(stream -> stream.id));
        return found;
    }

    private void link(Http2Stream<T> stream) {
        int bucket = bucket(stream.id);
        stream.next = buckets[bucket];
        buckets[bucket] = stream;
    }

    private int bucket(int id) {
        int ordinal = id >>> 1;
        int offset = ((ordinal >>> bits) * salt) >>> (Integer.SIZE - bits);
        return (ordinal + offset) & (buckets.length - 1);
    }

    @SuppressWarnings("unchecked")
    private @Nullable Http2Stream<T>[] newBuckets() {
        return (Http2Stream<T>[]) new Http2Stream<?>[1 << bits];
    }
}
