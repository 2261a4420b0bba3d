package larkspur.storage;

import com.google.protobuf.ByteString;

/** Stands in for rows that can't be used, until a snapshot replaces them. It knows only how far they had got. */
record LostDatabase(Position checkpoint) implements Database {
    @Override
    public ByteString get(Key key) {
        throw used();
    }

    @Override
    public Cursor cursor(Key from, Key to) {
        throw used();
    }

    @Override
    public void allowWaiting(boolean allowed) {
        throw used();
    }

    @Override
    public void write(SortedEffects effects, Position position) {
        throw used();
    }

    @Override
    public void mergeAll() {
        throw used();
    }

    @Override
    public boolean hasMergedAll() {
        throw used();
    }

    @Override
    public void retryMerges() {
        throw used();
    }

    @Override
    public boolean scrub(int bytes) {
        throw used();
    }

    @Override
    public void export(String folder) {
        throw used();
    }

    @Override
    public void close() {}

    private static IllegalStateException used() {
        return new IllegalStateException("Lost rows were used");
    }
}
