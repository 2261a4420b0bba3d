package larkspur.engine.transactions;

/**
 * Holds back what must not leave a leader before a backup has the entries that it rests on. That is a 202, and also what the groups of one shard tell
 * each other, since a restore drops an entry that rests on another group's lost one.
 */
public interface BackupWait {
    BackupWait NONE = (_, task) -> task.run();

    /** Runs the task at once, or when the backup has all that the store has committed so far. It may drop the task, as a network may drop a message. */
    void then(StoreId store, Runnable task);
}
