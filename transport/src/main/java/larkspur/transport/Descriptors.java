package larkspur.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Shares out the process's file descriptors, so that callers can't take those that it needs for itself. */
final class Descriptors {
    private static final int MOST_CALLERS = 20_000;
    /** Up to 4,096 connections to providers, and as many again for files and other nodes. */
    private static final int KEPT = 8192;
    /** Under a limit too low to keep that many, callers get this part of it. */
    private static final int PARTS_OF_LOW_LIMIT = 4;

    private Descriptors() {}

    static int forCallers() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return forCallers(system.getMaxFileDescriptorCount());
    }

    static int forCallers(long limit) {
        return (int) Math.min(MOST_CALLERS, Math.max(limit - KEPT, limit / PARTS_OF_LOW_LIMIT));
    }
}
