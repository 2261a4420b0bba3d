package larkspur.simulation;

import java.util.concurrent.Executor;
import larkspur.node.SealedTables;
import larkspur.platform.Disk;
import larkspur.replication.Machine;
import larkspur.storage.Database;
import larkspur.storage.Merges;
import larkspur.storage.Sealing;
import larkspur.storage.SortedEngine;

/** Nodes with the real engine, which seal all that they checkpoint into files of so many bytes. */
record SealingEachCheckpoint(int fileBytes) implements Plant {
    @Override
    public Machine machine(Machine machine) {
        Executor thread = machine.threads().apply("merges");
        return machine.with(new SortedEngine(
                machine.disk(),
                new Merges(thread, thread, _ -> false),
                new Sealing(SealedTables.all(), 1, 2, fileBytes)));
    }

    @Override
    public Database.Engine engineOfARestore(Disk disk) {
        return new SortedEngine(disk, Runnable::run);
    }
}
