package larkspur.engine.messaging;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import larkspur.spi.Half;
import larkspur.spi.Rows;
import larkspur.spi.Table;

/**
 * The subjects whose outcome from a recovery the service has failed to take. Its state of such a subject is still the old one, so the
 * subject's later events must wait. There are nearly never any, and that is known without a read.
 */
final class FailedOutcomes {
    private static final Table<Empty> SUBJECTS = new Table<>('I', Empty.getDefaultInstance());

    private final Rows rows;
    private boolean any;

    FailedOutcomes(Rows rows) {
        this.rows = rows;
        look();
    }

    boolean has(ByteString subject) {
        return any && SUBJECTS.get(rows, subject) != null;
    }

    void add(ByteString subject) {
        SUBJECTS.put(rows, subject, Empty.getDefaultInstance());
        any = true;
    }

    void remove(ByteString subject) {
        if (has(subject)) {
            SUBJECTS.delete(rows, subject);
            look();
        }
    }

    void divide(Half half) {
        half.dropByBucket(rows, SUBJECTS, ByteString.EMPTY);
        look();
    }

    private void look() {
        any = false;
        SUBJECTS.scan(rows, ByteString.EMPTY, ByteString.EMPTY, (_, _) -> {
            any = true;
            return false;
        });
    }
}
