package larkspur.storage;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import larkspur.platform.Disk;

/**
 * Files of zeros that the log takes as its next segments, until it has enough to recycle. Writing the zeros costs as much as
 * logging that many bytes, so a node does it before it starts and not in its first sale.
 */
public final class SpareSegments {
    /** Inside the log's folder, which may be on a disk of its own: a rename can't leave its disk. */
    static final String FOLDER = Segment.FOLDER + "/spares";

    /** Where earlier releases kept them. */
    private static final String OLD_FOLDER = "log-spares";

    private SpareSegments() {}

    /**
     * Adds or deletes spares until they and the log's own segments are that many. Call it while the log is closed.
     *
     * @param goOn is asked before each new file
     * @return how many it has added
     */
    public static int prepare(Disk disk, int segmentBytes, int keptSegments, BooleanSupplier goOn) {
        disk.delete(OLD_FOLDER);
        int wanted = keptSegments - Segment.numbers(disk).size();
        int ready = 0;
        for (String name : disk.list(FOLDER)) {
            // A crash leaves a short file, and another disk limit asks for another size or fewer.
            if (ready < wanted && sizeOf(disk, path(name)) == segmentBytes) {
                ready++;
            } else {
                disk.delete(path(name));
            }
        }
        List<String> taken = disk.list(FOLDER);
        int added = 0;
        for (int number = 0; ready + added < wanted && goOn.getAsBoolean(); number++) {
            if (!taken.contains(String.valueOf(number))) {
                try (Disk.File file = disk.open(path(String.valueOf(number)))) {
                    Segment.fillWithZeros(file, segmentBytes, () -> {});
                    file.sync();
                }
                added++;
            }
        }
        return added;
    }

    /** Adds one while the log is open, gently, unless there are that many already or the disk has little room. */
    static void addOne(Disk disk, int segmentBytes, int wanted) {
        List<String> taken = disk.list(FOLDER);
        if (taken.size() >= wanted || SharedLog.spareBytes(disk) < 2L * wanted * segmentBytes) {
            return;
        }
        String path = path(IntStream.iterate(0, number -> number + 1)
                .mapToObj(String::valueOf)
                .filter(name -> !taken.contains(name))
                .findFirst()
                .orElseThrow());
        Pace pace = new Pace();
        try (Disk.File file = disk.open(path)) {
            Segment.fillWithZeros(file, segmentBytes, () -> {
                file.sync();
                pace.stride();
            });
        } catch (DiskFull _) {
            disk.delete(path);
        }
    }

    /** Makes a spare the segment of that number. False if there is none. */
    static boolean take(Disk disk, long number) {
        List<String> names = disk.list(FOLDER);
        if (names.isEmpty()) {
            return false;
        }
        disk.rename(path(names.getFirst()), Segment.path(number));
        return true;
    }

    private static long sizeOf(Disk disk, String path) {
        try (Disk.File file = disk.open(path)) {
            return file.size();
        }
    }

    private static String path(String name) {
        return FOLDER + "/" + name;
    }
}
