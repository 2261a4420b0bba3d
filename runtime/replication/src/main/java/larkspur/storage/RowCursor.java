package larkspur.storage;

import java.util.OptionalLong;

/** Walks one source's rows and deletes, up to a bound, for {@link MergedFiles}. Each move returns whether it has found a row. */
sealed interface RowCursor permits FileCursor, RunCursor {
    /** The source's place among a store's, where the newest has 0. */
    int age();

    /** The current row, after a move that returned true. */
    EffectReader row();

    /** Takes the filters' hash of the prefix that all wanted rows have, if they share one. */
    boolean seek(Key from, long head, OptionalLong prefixHash);

    boolean next();

    /** Gives its block back. A seek may follow. */
    void release();
}
