package larkspur.backup;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import larkspur.engine.fence.BackupWitness;

/**
 * Lets a group's fence ask the backup's store how far the group had got.
 *
 * @param shipper the group's, which is missing while there is no backup or its store is being opened
 */
record StoreWitness(Supplier<BackupSettings> settings, Supplier<Optional<Shipper>> shipper) implements BackupWitness {
    /** Segments follow each other every second. */
    private static final Duration SILENT_AFTER = Duration.ofSeconds(3);

    @Override
    public boolean isOn() {
        return settings.get().isOn();
    }

    /** With {@code backup-wait} the store is the one witness that has heard of every accepted order. */
    @Override
    public boolean mayBeLeftOut(boolean wasLeftOut) {
        return isOn()
                && !settings.get().waits()
                && shipper.get()
                        .map(each -> each.lag().compareTo(SILENT_AFTER) > 0 || (wasLeftOut && !each.hasShipped()))
                        .orElse(true);
    }

    @Override
    public void compare(Consumer<Boolean> answered) {
        shipper.get().ifPresentOrElse(each -> each.compare(answered), () -> answered.accept(!isOn()));
    }
}
