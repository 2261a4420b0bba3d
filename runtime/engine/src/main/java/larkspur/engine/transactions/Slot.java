package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import larkspur.spi.RecordWriter;
import larkspur.spi.Subject;
import org.jspecify.annotations.Nullable;

/**
 * A subject in a leader's memory, with each service's state of it and its calls in flight. Events, calls and answers carry the
 * slot, so a healthy order needs no look-up by key between its acceptance and its end.
 */
public final class Slot extends Subject {
    static final int UNLOGGED = -1;

    /** A call in flight. It is logged with its slot, and keeps the slot in memory. */
    public abstract static class Pin {
        final int service;

        @Nullable
        Pin next;

        protected Pin(int service) {
            this.service = service;
        }

        protected abstract void write(RecordWriter record);
    }

    /** By service. */
    final @Nullable Object[] states = new Object[TableByte.MOST_SERVICES];

    /** A bit for each service whose state is here, or is known to be absent. Its row, if any, is then out of date. */
    int held;

    /** A bit for each service that was found to have a row. */
    int loaded;

    @Nullable
    Pin pins;

    /** Whether it is the one that {@link Slots} has for its key. */
    boolean listed;

    /** What the open entry is expected to gain by it, or 0 if it has not changed since the last seal. */
    long unsealedBytes;

    /** Names its two rows. */
    int number = UNLOGGED;

    /** The size of the body and the trace as they were logged. They can only grow from nothing. */
    int loggedBytes;

    Slot(ByteString key) {
        super(key);
    }

    boolean holds(int service) {
        return (held & 1 << service) != 0;
    }

    boolean isFor(Slot other) {
        return equals(other) || key().equals(other.key());
    }

    int constantBytes() {
        return body().size() + traceparent().length();
    }
}
