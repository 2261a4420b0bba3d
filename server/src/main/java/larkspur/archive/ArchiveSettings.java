package larkspur.archive;

import java.time.Duration;

/**
 * Where finished orders go, and when. Nodes that join get it as JSON: add components, and never rename one.
 *
 * @param age since its acceptance, after which a finished order goes
 */
public record ArchiveSettings(StoreAddress store, Duration age) {
    public static final ArchiveSettings NONE = new ArchiveSettings(StoreAddress.NONE, Duration.ofDays(7));

    public boolean isOn() {
        return !store.place().isEmpty();
    }
}
