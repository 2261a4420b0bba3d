package larkspur.engine.transactions;

/**
 * Holds back what must not leave a leader before a backup has the entries that it rests on. That is a 202, and also what the groups of one shard tell
 * each other, since a restore drops an entry that rests on another group's lost one.
 */
public interface BackupWait {
    BackupWait NONE = (_, task) -> task.run();

    /** Runs the task at once, or when the backup has all that the store has committed so far. It may drop the task, as a network may drop a message. */
    void then(StoreId store, Runnable task);

    /** The same for an answer to a caller. A closed shard lets its groups' messages pass for its recovery's sake, but never this. */
    default void thenAnswer(StoreId store, Runnable task) {
        then(store, task);
    }

    /** Whether the store's group may split this shard off. A restore takes no split without all before it. Ask until it may. */
    default boolean allowsSplit(StoreId store, int child) {
        return true;
    }
}
