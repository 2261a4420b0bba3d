package larkspur.engine.transactions;

import com.google.protobuf.ByteString;
import larkspur.spi.Prefetchable;
import larkspur.spi.RecordReader;
import larkspur.spi.RecordWriter;
import larkspur.spi.Subject;
import org.jspecify.annotations.Nullable;

/**
 * A subject in a leader's memory, with each service's state of it and its calls in flight. Events, calls and answers carry the
 * slot, so a healthy order needs no look-up by key between its acceptance and its end.
 */
public final class Slot extends Subject {
    static final int UNLOGGED = -1;
    static final int ALL_SERVICES = (1 << TableByte.MOST_SERVICES) - 1;
    static final @Nullable Object[] NO_STATES = newStates();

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

    /** Makes a pin of the record of a call that an earlier leader had in flight. */
    public interface PinReader {
        Pin read(int service, Slot slot, RecordReader record);
    }

    /** By service, and behind those the {@linkplain #sealedState sealed states}. A slot gets an array of its own when it is listed. */
    @Nullable
    Object[] states = NO_STATES;

    /** A bit for each service whose state has been replaced since the last seal. */
    int replaced;

    /** A bit for each service whose state is here, or is known to be absent. Its row, if any, is then out of date. */
    int held;

    /** A bit for each service that was found to have a row. */
    int loaded;

    @Nullable
    Pin pins;

    /** Whether it is the one that {@link Slots} has for its key. */
    boolean listed;

    /** The hash of the slot's key, while the slot is listed. */
    int hash;

    /** What the open entry is expected to gain by it, or 0 if it has not changed since the last seal. */
    int unsealedBytes;

    /** The number of its image in the {@link SlotLog}. */
    long image = UNLOGGED;

    /** An earlier version wrote that image, so no change can follow it. */
    boolean inOlderFormat;

    /** Its body is large, and is stored beside the log. */
    boolean hasBodyRow;

    /** The size of the body and the trace as they were logged. They can only grow from nothing. */
    int loggedBytes;

    Slot(ByteString key) {
        super(key);
    }

    /** Reads a word of each state, to bring them into the CPU's cache. The sum means nothing. */
    public int prefetch() {
        int sum = 0;
        for (int service = 0; service < TableByte.MOST_SERVICES; service++) {
            sum += states[service] instanceof Prefetchable state ? (int) state.prefetch() : 0;
        }
        return sum;
    }

    /** The same for the key and both ends of the body. */
    public int prefetchBytes() {
        return endsOf(key()) + endsOf(body());
    }

    private static int endsOf(ByteString bytes) {
        int size = bytes.size();
        return size == 0 ? 0 : bytes.byteAt(0) + bytes.byteAt(size / 2) + bytes.byteAt(size - 1);
    }

    public boolean isListed() {
        return listed;
    }

    static @Nullable Object[] newStates() {
        return new Object[2 * TableByte.MOST_SERVICES];
    }

    /** The slot must have been given to {@link Slots#change}. */
    void replace(int service, @Nullable Object state) {
        int bit = 1 << service;
        if ((replaced & bit) == 0) {
            states[TableByte.MOST_SERVICES + service] = states[service];
        }
        states[service] = state;
        replaced |= bit;
        held |= bit;
    }

    /** What a state that has been {@link #replaced} was at the last seal. */
    @Nullable
    Object sealedState(int service) {
        return states[TableByte.MOST_SERVICES + service];
    }

    void noteSealed() {
        for (; replaced != 0; replaced &= replaced - 1) {
            states[TableByte.MOST_SERVICES + Integer.numberOfTrailingZeros(replaced)] = null;
        }
        unsealedBytes = 0;
    }

    void add(Pin pin) {
        pin.next = pins;
        pins = pin;
    }

    boolean holds(int service) {
        return (held & 1 << service) != 0;
    }

    boolean isFor(Slot other) {
        return equals(other) || key().equals(other.key());
    }

    int constantBytes() {
        return bodyBytes() + traceparent().length();
    }
}
