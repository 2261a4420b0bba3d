package larkspur.storage;

import java.util.Comparator;
import java.util.Optional;
import java.util.Set;

/** A slow walk through one database's files. Followers read no rows, so without it damage would gather unseen on every copy. */
final class Scrub {
    private final FileSet files;

    /** Files are taken in the order of their names, so that a merge in between makes it skip none. */
    private String name = "";

    private long offset;
    /** Of the sealed file that is being read. */
    private SealedName content = new SealedName();

    Scrub(FileSet files) {
        this.files = files;
    }

    /** See {@link Database#scrub}. */
    boolean step(int bytes) {
        if (verifyNext(bytes) || verifyNextSealed(bytes)) {
            return false;
        }
        name = "";
        offset = 0;
        files.verifyManifest();
        return true;
    }

    private boolean verifyNext(int bytes) {
        var all = files.acquire();
        try {
            Optional<SortedFile> next = all.stream()
                    .filter(file -> file.name.equals(name) ? offset < file.sizeBytes : file.name.compareTo(name) > 0)
                    .min(Comparator.comparing(file -> file.name));
            next.ifPresent(file -> {
                long from = file.name.equals(name) ? offset : 0;
                name = file.name;
                offset = from + bytes;
                file.verify(from, offset);
            });
            return next.isPresent();
        } finally {
            files.release();
        }
    }

    /** Their names come after all others. */
    private boolean verifyNextSealed(int bytes) {
        files.acquire();
        try {
            Set<String> all = files.sealed().names;
            if (offset == 0 || !all.contains(name)) {
                Optional<String> next = all.stream()
                        .filter(other -> other.compareTo(name) > 0 && !files.absent.has(other))
                        .min(Comparator.naturalOrder());
                if (next.isEmpty()) {
                    return false;
                }
                name = next.get();
                content = new SealedName();
            }
            offset = 0;
            if (content.read(files.disk(), files.folder() + "/" + name, bytes)) {
                content.require(files.folder(), name);
            } else {
                offset = content.readBytes();
            }
            return true;
        } catch (Corruption damage) {
            if (!files.repairs.take(damage)) {
                throw damage;
            }
            return true;
        } finally {
            files.release();
        }
    }
}
