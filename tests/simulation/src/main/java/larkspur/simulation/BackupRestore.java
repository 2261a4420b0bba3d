package larkspur.simulation;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import larkspur.backup.DamagedBackup;
import larkspur.backup.Restore;
import larkspur.backup.TimeInDoubt;
import larkspur.load.v1.Exchange;
import larkspur.load.v1.SeenOrder;

/** A seed's restore from the continuous backup, of its latest state or that before a time. */
record BackupRestore(World world, long beforeMillis) {
    void play(Runnable recovery) {
        var choice = new Restore.Choice(
                Optional.empty(),
                beforeMillis,
                this::skipWhatTheStoreDamaged,
                world.backups.earlySource(),
                this::trustClocks);
        List<SeenOrder> promised = promised();
        world.story.tell("the backup is restored"
                + (beforeMillis == Long.MAX_VALUE ? "" : " to " + Instant.ofEpochMilli(beforeMillis)));
        world.backups.restoreFounders(choice);
        recovery.run();
        world.splits.repeat();
        if (!promised.isEmpty()) {
            world.awaitRecovery();
            world.simulation.runUntil(() -> !world.backups.areFilesAbsent(), Duration.ofMinutes(3));
            promised.forEach(this::requireWhole);
            world.story.count("orders that backup-wait kept", promised.size());
        }
    }

    /** The operator goes by the backup's times, as the refusal offers. No file is left out. */
    private void trustClocks(TimeInDoubt doubt) {
        if (doubt.errorMillis() == 0) {
            world.story.count("restores to a time that no provider had confirmed", 1);
        }
    }

    private void skipWhatTheStoreDamaged(DamagedBackup damage) throws DamagedBackup {
        if (!world.backupStore.hasDamaged(String.valueOf(damage.getMessage()).replace(" is damaged", ""))) {
            throw damage;
        }
    }

    /** The orders whose 202 waited for the backup. It reads each file back first, so no damaged write may cost one. */
    private List<SeenOrder> promised() {
        if (!world.fleet.backup().waits() || beforeMillis < Long.MAX_VALUE) {
            return List.of();
        }
        return world.clients.history().stream()
                .filter(answer -> answer.hasPlace() && answer.getHttpStatus() == 202)
                .filter(world.backups.forks()::isCurrent)
                .map(answer -> answer.getOrders(0))
                .filter(order -> !order.getBasketLost())
                .toList();
    }

    private void requireWhole(SeenOrder order) {
        Exchange read = world.insist(
                "a read",
                then -> world.clients.shop(Clients.reading(order), answer -> {
                    boolean decided = answer.getHttpStatus() == 200 || answer.getHttpStatus() == 404;
                    world.simulation
                            .loop()
                            .schedule(Duration.ofSeconds(decided ? 0 : 1), () -> then.accept(decided ? answer : null));
                }));
        if (read.getOrdersCount() == 0 || read.getOrders(0).getBasketLost()) {
            throw new AssertionError("Order " + order.getId() + " waited for the backup, and the restore lacks it");
        }
    }
}
