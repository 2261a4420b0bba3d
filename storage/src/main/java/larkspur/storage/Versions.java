package larkspur.storage;

import larkspur.platform.StorageFailure;

/** Refuses stored formats that this build does not know. */
final class Versions {
    private Versions() {}

    static void require(String format, int found, int known) {
        if (found != known) {
            throw new StorageFailure("Found a %s of format version %d, but this Larkspur reads only version %d"
                    .formatted(format, found, known));
        }
    }
}
