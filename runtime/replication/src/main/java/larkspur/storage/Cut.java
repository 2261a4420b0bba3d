package larkspur.storage;

import com.google.protobuf.ByteString;

/**
 * What a log entry asks of the rows as they stand after it. Every replica checkpoints at such an entry, and so seals the same rows into
 * the same files. The request is the entry's first effect, a put of a row that nobody reads.
 */
public enum Cut {
    NONE,
    /** Seal the finished rows into a new run. */
    SEAL,
    /** The same, but the run also takes the rows of all runs that are not final, and is final. */
    GATHER;

    private static final ByteString KEY = ByteString.copyFrom(new byte[] {0, 'x'});
    private static final ByteString SEALING_ENTRY = SEAL.entry();
    private static final ByteString GATHERING_ENTRY = GATHER.entry();

    /** Call it before any other write of the draft's open entry. */
    public void begin(Draft draft) {
        draft.write(Effect.Kind.PUT, KEY, value());
    }

    static Cut of(ByteString entry) {
        if (entry.startsWith(SEALING_ENTRY)) {
            return SEAL;
        }
        return entry.startsWith(GATHERING_ENTRY) ? GATHER : NONE;
    }

    /** An entry that holds nothing else. */
    ByteString entry() {
        return Effects.putOf(Key.of(KEY), value());
    }

    private ByteString value() {
        return ByteString.copyFromUtf8(name());
    }
}
