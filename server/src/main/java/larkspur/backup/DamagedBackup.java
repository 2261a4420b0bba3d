package larkspur.backup;

import java.io.IOException;

/** The store has answered, and a file that must be there is missing or can't be used. */
public final class DamagedBackup extends IOException {
    private static final long serialVersionUID = 1;

    DamagedBackup(String message) {
        super(message);
    }
}
