package larkspur.platform;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Shares out the process's file descriptors, so that neither callers, providers nor sealed files can take those that it needs for itself. */
public final class Descriptors {
    private static final int MOST_CALLERS = 20_000;
    /** Up to 4,096 connections to providers, and as many again for files and other nodes. */
    private static final int KEPT = 8192;
    /** Under a limit too low to keep that many, callers get this part of it. */
    private static final int PARTS_OF_LOW_LIMIT = 4;

    /** Over HTTP/1.1 each call in flight takes one. */
    private static final int MOST_FOR_A_PROVIDER = 2048;
    /** With two providers and the callers' quarter, that leaves over 40% of a low limit for files and other nodes. */
    private static final int PARTS_FOR_A_PROVIDER = 6;

    /** Each also takes a mapping, and this is a quarter of those that Linux allows. Two led shards have about 2,500 files for a week. */
    private static final int MOST_SEALED_FILES = 16_384;

    private Descriptors() {}

    public static int forSealedFiles() {
        return forSealedFiles(limit());
    }

    /** Half of what callers and both providers leave. The rest is for the log, the other files and the other nodes. */
    static int forSealedFiles(long limit) {
        return (int) Math.min(MOST_SEALED_FILES, (limit - forCallers(limit) - 2L * forProvider(limit)) / 2);
    }

    public static int forCallers() {
        return forCallers(limit());
    }

    public static int forProvider() {
        return forProvider(limit());
    }

    static int forProvider(long limit) {
        return (int) Math.min(MOST_FOR_A_PROVIDER, limit / PARTS_FOR_A_PROVIDER);
    }

    static int forCallers(long limit) {
        return (int) Math.min(MOST_CALLERS, Math.max(limit - KEPT, limit / PARTS_OF_LOW_LIMIT));
    }

    private static long limit() {
        return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
    }
}
