package larkspur.archive;

import java.time.Duration;

/**
 * Where finished orders go, and when. Nodes that join get it as JSON: add components, and never rename one.
 *
 * @param age since its acceptance, after which a finished order goes
 * @param keepsCopies the operator's word that the store keeps copies of its own. Without that or a backup, no order goes there
 */
public record ArchiveSettings(StoreAddress store, Duration age, boolean keepsCopies) {
    public static final ArchiveSettings NONE = new ArchiveSettings(StoreAddress.NONE, Duration.ofDays(7), false);

    public boolean isOn() {
        return !store.place().isEmpty();
    }
}
