package larkspur.simulation;

import java.util.EnumSet;
import java.util.List;

/** The kinds of trouble in a schedule. {@link FaultSchedule} plays them. */
enum Fault {
    KILL,
    /** SIGTERM: it hands its leaderships on first. */
    STOP,
    POWER_LOSS,
    /** In the middle of a task, at one of its writes, syncs, renames or deletes. */
    POWER_LOSS_AT_A_WRITE,
    POWER_LOSS_EVERYWHERE,
    WIPED_DISK,
    ROLLED_BACK_DISK,
    /** One bit, of the log, the rows or the map. */
    DAMAGED_DISK,
    /** C is cut off while A and B commit. Then A is killed, B comes back with an empty or old disk, and C is let in. */
    LAST_COPY_AWAY,
    /**
     * B is frozen, and started a second time on a copy of its disk or an empty one. C is cut off while A and the second B
     * commit. Then those two are killed, the first B is thawed, and C is let in.
     */
    TWO_PROCESSES,
    NEARLY_FULL_DISK,
    /** Syncs of the log take up to seconds, while the loop goes on. Half of the time it ends with a loss of power. */
    SLOW_DISK,
    /** A node joins. */
    JOIN,
    /** In the end the node resumes, stays empty or is switched off. */
    DRAIN,
    /** For good, with its disk. Another joins in its place, and it may be declared gone. */
    DESTROYED_NODE,
    /** Every node of a zone, or of a machine, loses power. */
    ZONE_OUTAGE,
    /** Two or all three of the directory's nodes are killed. */
    DIRECTORY_OUTAGE,
    /** A node neither hears the directory nor is heard by it, and is otherwise well. */
    OLD_MAP,
    PAUSE,
    /** It also loses what its peers send meanwhile, and so wakes in the belief that it still leads. */
    DEAF_PAUSE,
    ISOLATION,
    ONE_WAY_PARTITION,
    /** Between nodes, packets are lost, repeated and overtaken. */
    ROUGH_NETWORK,
    /** Requests and answers are lost and late, between clients, nodes and providers. */
    ROUGH_HTTP,
    CLOCK_STEP,
    OVERLOAD,
    /** All nodes restart with payment's drill, and later without it. */
    POISONED_BUILD,
    /** See {@link Poison}. */
    POISONED_RULES,
    /** One provider refuses or hangs, for everyone. */
    PROVIDER_OUTAGE,
    /** Any of the simulators' faults, for some operations or orders. */
    PROVIDER_FAULTS,
    PROVIDER_CAPACITY,
    /** Before a provider. It drops keys, and answers 400, 429 or 503 to calls that have executed. */
    BROKEN_PROXY,
    /** For one node or all, it is down or is an empty folder. */
    ARCHIVE_AWAY,
    /** It acknowledges writes that it drops or damages. */
    ARCHIVE_LOSES_WRITES,
    /** Writes that need room fail. A node that halts is started again, on the disk as it is. */
    FULL_DISK,
    /** One write, sync, rename or delete fails halfway. */
    DISK_ERROR,
    /** One of them gets a flipped bit, is emptied or is deleted, while its node runs or is down. */
    DAMAGED_SEALED_FILE,
    /** Any {@link BackupStore.Trouble}. */
    BACKUP_TROUBLE,
    /** Its calls fail at random, also once they have had some or all of their effect. */
    ARCHIVE_FAILS_HALFWAY,
    /**
     * C is frozen until it has a stand-in, and thaws once B is frozen. A and C commit. Then C is frozen again, B thaws, and A comes back with an
     * empty or old disk.
     */
    RETURN_AFTER_A_SECOND_DEATH,
    /** Some steps of the {@link Upgrade}. */
    UPGRADE;

    /** The others come with an {@link Extra}. */
    static final List<Fault> OF_ANY_SEED = List.copyOf(EnumSet.range(KILL, ARCHIVE_LOSES_WRITES));
}
