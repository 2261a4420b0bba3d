package larkspur.replication;

import larkspur.storage.GroupLog;
import larkspur.storage.Position;
import larkspur.storage.SharedLog;

/**
 * The last entry that this replica has committed as leader. It is synced before the entry is applied here or any peer hears of
 * the commit, so a start can tell which of the replica's own writes nobody has acted on, and drop them.
 *
 * <p>They can't simply be kept. A backup may hold a write that had not left its leader, and that the group later went on without.
 * Its restore would commit that write against what clients were told since. Nor could they be dropped without the mark: a commit
 * is on one disk too if the other has been rolled back.
 *
 * <p>Dropping them is as if the leader had crashed before it wrote them. A later leader counts this replica's copy of one only
 * together with an entry of its own term, and a log that has such an entry is left alone.
 *
 * <p>It is stored as the base of a log that has no entries.
 */
final class CommitMark {
    private final GroupLog log;
    private final GroupLog record;

    /** Damage to the log may have taken a later mark. */
    private final boolean inDoubt;

    CommitMark(SharedLog shared, String store) {
        String name = store + "@commit";
        this.log = shared.group(store);
        this.record = shared.group(name);
        this.inDoubt = shared.mayLackLastRecordOf(name);
    }

    /** Takes the leader's commit index. Its term's first entry commits before it writes, so every write has a mark of its term. */
    void advanceTo(long index) {
        if (index > log.base().index()) {
            Position committed = log.positionOf(index);
            if (committed.term() == log.term() && !committed.equals(record.base())) {
                record.reset(committed);
            }
        }
    }

    boolean isSynced() {
        return record.isSynced();
    }

    /** At a start, drops the writes at the log's end that this replica made as leader and did not commit. */
    void dropUncommitted(Position checkpoint) {
        Position mark = record.base();
        if (mark.equals(Position.START)) {
            return;
        }
        if (log.holds(mark) && log.last().term() == mark.term() && !inDoubt) {
            long committed = Math.max(mark.index(), Math.max(log.knownCommitted(), checkpoint.index()));
            long last = log.lastIndex();
            // A change of members has taken effect without a commit.
            while (last > committed && Roster.isWrite(log.read(last))) {
                last--;
            }
            log.truncateAfter(last);
        }
        // The disk may be an old copy, and then the entries of that term which peers send again may be committed.
        record.reset(Position.START);
    }
}
