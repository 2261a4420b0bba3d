package larkspur.simulation;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import larkspur.archive.StoreAddress;
import larkspur.backup.BackupSettings;
import larkspur.node.SealedTables;
import larkspur.platform.Disk;
import larkspur.platform.Releases;
import larkspur.platform.v1.Release;
import larkspur.replication.Machine;
import larkspur.storage.Database;
import larkspur.storage.Merges;
import larkspur.storage.Sealing;
import larkspur.storage.SortedEngine;

/** What the nodes of a seed are given for its {@link Extra}s. */
record Outfit(long seed) implements Plant {
    @Override
    public Machine machine(Machine machine) {
        if (!hasSortedFiles()) {
            return machine;
        }
        Executor thread = machine.threads().apply("merges");
        return machine.with(new SortedEngine(
                machine.disk(),
                new Merges(thread, thread, bytes -> machine.disk().spareBytes("stores") < bytes),
                sealing()));
    }

    @Override
    public Database.Engine engineOfARestore(Disk disk) {
        return hasSortedFiles()
                ? new SortedEngine(disk, new Merges(Runnable::run, Runnable::run, _ -> false))
                : Plant.super.engineOfARestore(disk);
    }

    private Sealing sealing() {
        Dice dice = new Dice(new SplittableRandom(seed));
        return Extra.SEALED_FILES.isIn(seed)
                ? new Sealing(
                        SealedTables.all(),
                        dice.oneOf(1, 500, 2000),
                        dice.oneOf(2, 3, 6),
                        dice.oneOf(200, 1000, 20_000))
                : Sealing.NONE;
    }

    /** A node halts when it comes upon a flipped bit in such a file, and no fault's end would start it again. */
    private boolean hasSortedFiles() {
        return (Extra.SEALED_FILES.isIn(seed) || (Extra.FAILING_DISKS.isIn(seed) && seed % 2 == 1))
                && !Plan.of(seed).faults().contains(Fault.DAMAGED_DISK);
    }

    @Override
    public BackupSettings firstBackup() {
        return Extra.FAILING_STORES.isIn(seed)
                ? new BackupSettings(
                        StoreAddress.ofFolder("/backup"), Duration.ofMinutes(seed % 5 < 2 ? 1 : 10_000), seed % 3 == 0)
                : BackupSettings.OFF;
    }

    @Override
    public Release firstRelease() {
        return Extra.UPGRADE.isIn(seed) ? Upgrade.firstReleaseOf(seed) : Releases.CURRENT;
    }
}
