package larkspur.storage;

import java.util.HexFormat;
import java.util.List;
import larkspur.platform.Disk;

/** Numbers that are kept as the names of empty files, so that they take no room and can't be torn. All methods block. */
public record NotedNumbers(Disk disk, String folder, String prefix) {
    public List<Long> list() {
        return disk.list(folder).stream()
                .filter(name -> name.matches(prefix + "\\p{XDigit}{16}"))
                .map(name -> HexFormat.fromHexDigitsToLong(name.substring(prefix.length())))
                .toList();
    }

    /** Returns false if the disk has no room even for a name. */
    public boolean add(long number) {
        try {
            disk.open(path(number)).close();
            return true;
        } catch (DiskFull _) {
            return false;
        }
    }

    /** Returns false, and leaves the others, if the disk has no room. */
    public boolean replaceAll(long number) {
        boolean added = add(number);
        if (added) {
            keepOnly(number);
        }
        return added;
    }

    void keepOnly(long number) {
        list().stream().filter(other -> other != number).forEach(other -> disk.delete(path(other)));
    }

    String path(long number) {
        return folder + "/" + prefix + HexFormat.of().toHexDigits(number);
    }
}
