package larkspur.events;

import java.util.Optional;
import java.util.stream.Stream;

/**
 * What an undo's key says of the reason for it. The providers are all that outlasts a restore, and steps also undo to renew a hold, to
 * clear a doubt and after a rejection. So each of these reasons counts its tries in a million of its own, which a look-up shows.
 */
public enum Mark {
    CANCELLED(1),
    /** An operator has given the capture up. */
    DISMISSED(2),
    /** The card was declined in a replay, as when the order's hold was renewed. */
    DECLINED(3);

    private static final int TRIES = 1_000_000;

    private final int triesBefore;

    Mark(int million) {
        this.triesBefore = million * TRIES;
    }

    public static Mark ofCallingOff(boolean declined) {
        return declined ? DECLINED : CANCELLED;
    }

    /** The mark that a key with this count of tries bears. */
    public static Optional<Mark> of(int tries) {
        return Stream.of(values()).filter(mark -> mark.isOn(tries)).findFirst();
    }

    public int triesBefore() {
        return triesBefore;
    }

    public boolean isOn(int tries) {
        return tries > triesBefore && tries <= triesBefore + TRIES;
    }
}
