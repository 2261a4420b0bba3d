package larkspur.archive;

import java.io.IOException;

/** The store has answered, with other bytes than were written. */
final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedFileException(String path) {
        super(path + " is damaged: its SHA-256 is not its name");
    }
}
