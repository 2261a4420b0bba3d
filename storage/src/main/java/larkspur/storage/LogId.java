package larkspur.storage;

import java.util.List;
import java.util.Optional;
import larkspur.platform.Disk;

/**
 * Ties a data folder and its stores to the log that they were last used with. The log and the stores may both be mounts, and what lies under those is
 * then a blank or an old node that agrees with itself. So all three hold the same number, which each start and stop changes.
 */
public final class LogId {
    /** That of a log which is new, or of an earlier release. */
    private static final long NONE = Integer.toUnsignedLong(GroupLog.NO_VOTE);

    private final List<NotedNumbers> places;
    private final SharedLog log;
    /** A log without entries, whose term and vote are the two halves of the number. */
    private final GroupLog record;

    public LogId(Disk disk, SharedLog log) {
        this.places =
                List.of(new NotedNumbers(disk, "log-id", ""), new NotedNumbers(disk, StoreFolder.STORES, "log-id-"));
        this.log = log;
        this.record = log.group("@id");
    }

    /** A log whose end is damaged may have lost its number, and gets the benefit of the doubt. */
    public boolean namesAnotherLog() {
        return !log.areVotesInDoubt()
                && places.stream().map(NotedNumbers::list).anyMatch(ids -> !ids.isEmpty() && !ids.contains(logged()));
    }

    /** The file that the folder or its stores lack, if they name no log although this one has been used with some folder. */
    public Optional<String> missingFile() {
        return places.stream()
                .filter(place -> logged() != NONE && place.list().isEmpty())
                .map(place -> place.path(logged()))
                .findFirst();
    }

    /**
     * Blocks. The folder names both numbers until the log has the new one, so a crash leaves the two matched.
     *
     * @param step random, so that two starts from one backup differ
     */
    public void change(long step) {
        long id = logged() + step;
        if (places.stream().allMatch(place -> place.add(logged()) && place.add(id))) {
            // Twice, since damage to a log's last frame passes for a torn write.
            for (int frame = 0; frame < 2; frame++) {
                record.vote((int) (id >>> Integer.SIZE), (int) id);
                log.sync();
            }
            places.forEach(place -> place.keepOnly(id));
        }
    }

    private long logged() {
        return ((long) record.term() << Integer.SIZE) | Integer.toUnsignedLong(record.votedFor());
    }
}
