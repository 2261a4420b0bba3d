package larkspur.backup;

import java.time.Duration;
import larkspur.archive.StoreAddress;

/**
 * Where and how the cluster is backed up. Nodes that join get it as JSON: add components, and never rename one.
 *
 * @param keep how far back a restore can go
 * @param waits whether a 202 waits until its entry is in the store
 */
public record BackupSettings(StoreAddress store, Duration keep, boolean waits) {
    public static final BackupSettings OFF = new BackupSettings(StoreAddress.NONE, Duration.ofDays(7), false);

    public boolean isOn() {
        return !store.place().isEmpty();
    }
}
