package larkspur.engine.messaging;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import larkspur.engine.v1.FailedEvent;
import larkspur.spi.Bytes;
import larkspur.spi.Rows;
import larkspur.spi.Table;
import larkspur.spi.v1.Envelope;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a subject has an event that waits for another try. Those rows are sorted by time, so this keeps a hash of each in memory.
 * It does so only from the first question of a term on, and reads the earlier rows a page at a time.
 */
final class RetryIndex {
    private static final int BYTES_AT_A_TIME = 256 << 10;

    private final Rows rows;
    private final Table<FailedEvent> table;
    private final Map<Long, Integer> counts = new HashMap<>();

    /** The rows from here on are not counted. Null if all are. */
    private @Nullable ByteString unread = ByteString.EMPTY;

    private boolean asked;

    RetryIndex(Rows rows, Table<FailedEvent> table) {
        this.rows = rows;
        this.table = table;
    }

    /** It may say yes in error, as it does until all rows are read, but never no. */
    boolean mayHave(ByteString subject, Set<Integer> types) {
        if (!asked) {
            // In a request the read may throw until its page is cached, and the next question must then read again.
            readPage();
            asked = true;
        }
        return unread != null
                || (!counts.isEmpty() && types.stream().anyMatch(type -> counts.containsKey(hashOf(subject, type))));
    }

    /** Returns whether rows are left to read. */
    boolean readOn() {
        if (asked) {
            readPage();
        }
        return asked && unread != null;
    }

    private void readPage() {
        if (unread == null) {
            return;
        }
        int[] bytes = {0};
        table.scan(rows, ByteString.EMPTY, unread, (key, failed) -> {
            unread = Bytes.next(key);
            added(key, failed.getEvent());
            bytes[0] += key.size() + failed.getSerializedSize();
            return bytes[0] < BYTES_AT_A_TIME;
        });
        if (bytes[0] < BYTES_AT_A_TIME) {
            unread = null;
        }
    }

    void added(ByteString key, Envelope event) {
        count(key, event, 1);
    }

    void removed(ByteString key, Envelope event) {
        count(key, event, -1);
    }

    private void count(ByteString key, Envelope event, int change) {
        if (unread == null || Bytes.compare(key, unread) < 0) {
            counts.merge(
                    hashOf(event.getSubject(), event.getType()),
                    change,
                    (sum, more) -> sum + more == 0 ? null : sum + more);
        }
    }

    private static long hashOf(ByteString subject, int type) {
        CRC32C sum = new CRC32C();
        sum.update(subject.asReadOnlyByteBuffer());
        return (sum.getValue() << Integer.SIZE) | Integer.toUnsignedLong(subject.hashCode() + type);
    }
}
