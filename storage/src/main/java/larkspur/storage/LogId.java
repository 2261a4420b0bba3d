package larkspur.storage;

import java.util.List;
import java.util.Optional;
import larkspur.platform.Disk;

/**
 * Ties a data folder to the log that it was last used with. The log and the stores may both be mounts, and what lies under those is
 * then a blank or an old node that agrees with itself. So the folder and the log hold the same number, which each start and stop changes.
 */
public final class LogId {
    /** That of a log which is new, or of an earlier release. */
    private static final long NONE = Integer.toUnsignedLong(GroupLog.NO_VOTE);

    private final NotedNumbers noted;
    private final SharedLog log;
    /** A log without entries, whose term and vote are the two halves of the number. */
    private final GroupLog record;

    public LogId(Disk disk, SharedLog log) {
        this.noted = new NotedNumbers(disk, "log-id", "");
        this.log = log;
        this.record = log.group("@id");
    }

    /** A log whose end is damaged may have lost its number, and gets the benefit of the doubt. */
    public boolean namesAnotherLog() {
        List<Long> ids = noted.list();
        return !ids.isEmpty() && !ids.contains(logged()) && !log.areVotesInDoubt();
    }

    /** The file that the folder lacks, if it names no log although this one has been used with some folder. */
    public Optional<String> missingFile() {
        return noted.list().isEmpty() && logged() != NONE ? Optional.of(noted.path(logged())) : Optional.empty();
    }

    /**
     * Blocks. The folder names both numbers until the log has the new one, so a crash leaves the two matched.
     *
     * @param step random, so that two starts from one backup differ
     */
    public void change(long step) {
        long id = logged() + step;
        if (noted.add(logged()) && noted.add(id)) {
            // Twice, since damage to a log's last frame passes for a torn write.
            for (int frame = 0; frame < 2; frame++) {
                record.vote((int) (id >>> Integer.SIZE), (int) id);
                log.sync();
            }
            noted.keepOnly(id);
        }
    }

    private long logged() {
        return ((long) record.term() << Integer.SIZE) | Integer.toUnsignedLong(record.votedFor());
    }
}
