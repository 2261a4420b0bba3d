package larkspur.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;

/** This node's part of a machine on which {@code larkspur machine} runs several. A node by itself has the whole. */
public final class MachineShare {
    /** The system property that says how many nodes the machine runs. */
    public static final String PROPERTY = "larkspur.machine.nodes";

    private MachineShare() {}

    /** Where the other nodes have their folders. The first node has the machine's, as it would by itself.
     * It must open nothing there, since closing its own pid file would drop its lock on that. */
    public static Path otherNodesIn(Path dataDir) {
        return dataDir.resolve("nodes");
    }

    static int nodes() {
        return Integer.getInteger(PROPERTY, 1);
    }

    /** Of the machine's memory, or of its container's. */
    public static long memoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / nodes();
    }
}
