package larkspur.storage;

import larkspur.platform.StorageFailure;

/** Refuses stored formats that this build does not know. */
final class Versions {
    private Versions() {}

    /** Returns the version, which may be any from the first to the latest. */
    static int requireUpTo(String format, int found, int latest) {
        if (found < 1 || found > latest) {
            throw new StorageFailure("Found a %s of format version %d, but this Larkspur reads only versions 1 to %d"
                    .formatted(format, found, latest));
        }
        return found;
    }

    static void require(String format, int found, int known) {
        if (found != known) {
            throw new StorageFailure("Found a %s of format version %d, but this Larkspur reads only version %d"
                    .formatted(format, found, known));
        }
    }
}
