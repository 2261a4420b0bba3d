package larkspur.spi;

import org.jspecify.annotations.Nullable;

/**
 * How a service keeps its state of a subject. While a call is in flight for the subject, the state is an object in a slot, and
 * each change is logged as a small record. At other times it is a row. Rules see no difference.
 */
public interface Layout<S> {
    /** A transaction works on a copy, so that one which throws has changed nothing. */
    S copy(S state);

    /** Stored: fields have no names, so a change needs a new version of the slots' format. */
    void write(S state, RecordWriter record);

    S read(RecordReader record);

    /** Writes a state that replaces one which was logged before, if any. It may leave out what the two share. */
    default void writeChange(@Nullable S earlier, S state, RecordWriter record) {
        write(state, record);
    }

    /** The log passes over a change by reading it onto another state, so the fields that are read must not depend on {@code earlier}. */
    default S readChange(@Nullable S earlier, RecordReader record) {
        return read(record);
    }

    /** Reads the subject's row, if it has one, and lets the subject learn its body and trace from it. */
    @Nullable
    S load(Rows rows, Subject subject);

    /** Writes or deletes the subject's row. {@code loaded} is whether {@link #load} found one. */
    void store(Rows rows, Subject subject, @Nullable S state, boolean loaded);
}
