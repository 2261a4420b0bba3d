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

    private static final String RECORD = "@id";

    private final List<NotedNumbers> places;
    /** In the log's own folder, and outside its frames: one number that stands for the last change. */
    private final NotedNumbers lastChange;

    private final SharedLog log;
    /** A log without entries, whose term and vote are the two halves of the number. */
    private final GroupLog record;

    public LogId(Disk disk, SharedLog log) {
        this.places =
                List.of(new NotedNumbers(disk, "log-id", ""), new NotedNumbers(disk, StoreFolder.STORES, "log-id-"));
        this.lastChange = new NotedNumbers(disk, Segment.FOLDER, "id-change-");
        this.log = log;
        this.record = log.group(RECORD);
    }

    /** A log that is damaged after its last number may have lost a later one, and gets the benefit of the doubt. */
    public boolean namesAnotherLog() {
        return !log.mayLackLastRecordOf(RECORD)
                && lostEnd().isEmpty()
                && places.stream().map(NotedNumbers::list).anyMatch(ids -> !ids.isEmpty() && !ids.contains(logged()));
    }

    /**
     * Present if the log has had the change to the folder's number, but the frames that held it are gone. Without them it reads as a copy
     * from before that change would, but such a copy notes an earlier one.
     */
    public Optional<Corruption> lostEnd() {
        List<Long> noted = lastChange.list();
        boolean lost = places.stream()
                .allMatch(place -> place.list().stream().anyMatch(id -> noted.equals(List.of(changeOf(logged(), id)))));
        return lost ? Optional.of(log.current().damagedAt(log.current().end())) : Optional.empty();
    }

    /** The file that the folder lacks if it has never been tied to a log, as one of an earlier release. */
    public Optional<String> firstFile() {
        NotedNumbers folder = places.getFirst();
        return folder.list().isEmpty() ? Optional.of(folder.path(logged())) : Optional.empty();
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
     * @return false if a disk has no room even for a name
     */
    public boolean change(long step) {
        long old = logged();
        long id = old + step;
        if (!places.stream().allMatch(place -> place.add(old) && place.add(id))) {
            return false;
        }
        // Twice, since damage to a log's last frame passes for a torn write.
        for (int frame = 0; frame < 2; frame++) {
            record.vote((int) (id >>> Integer.SIZE), (int) id);
            log.sync();
        }
        // If there is no room for it, a log that loses its end is refused.
        lastChange.replaceAll(changeOf(old, id));
        places.forEach(place -> place.keepOnly(id));
        return true;
    }

    /** It must differ from that of the change back, or a later log could pass for this one. */
    private static long changeOf(long from, long to) {
        return 31 * from + to;
    }

    private long logged() {
        return ((long) record.term() << Integer.SIZE) | Integer.toUnsignedLong(record.votedFor());
    }
}
