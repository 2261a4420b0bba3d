package larkspur.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import larkspur.api.v1.Finding;
import larkspur.api.v1.NodeReport;
import larkspur.health.Alarm;
import larkspur.health.Findings;
import larkspur.health.HealthMonitor;

/** Judges the memory and the disk of a real process. */
record ProcessChecks(DiskRoom room) implements HealthMonitor.Check {
    /** Of the heap, after a collection. Beyond it the collector has too little room to copy into, and its pauses grow. */
    private static final double MOST_HEAP = 0.75;

    /** Of the machine's or container's memory. The rest is all that the kernel has for itself and for the stores' files. */
    private static final double MOST_RESIDENT = 0.85;

    private static final Path STATUS = Path.of("/proc/self/status");
    private static final Pattern ANONYMOUS_KIB = Pattern.compile("RssAnon:\\s*(\\d+) kB");

    private static final double LEAST_FREE_DISK = 0.25;

    @Override
    public void look(NodeReport report, Findings findings) {
        judgeHeap(liveHeapBytes(), Runtime.getRuntime().maxMemory(), findings);
        anonymousBytes().ifPresent(bytes -> judgeResident(bytes, MachineShare.memoryBytes(), findings));
        judgeDisk(room.fullest(), findings);
    }

    static void judgeHeap(long liveBytes, long mostBytes, Findings findings) {
        double used = (double) liveBytes / mostBytes;
        findings.measure("heap_used_ratio", used);
        if (used > MOST_HEAP) {
            findings.raise(Alarm.MEMORY_FILLING, "A node is running out of heap.")
                    .setSubject("heap")
                    .setDetail("%.0f%% of its heap of %d MiB stays in use after a collection."
                            .formatted(100 * used, mostBytes >> 20));
        }
    }

    /** Buffers and indexes lie outside the heap, and the kernel ends the process without a word when they no longer fit. */
    static void judgeResident(long bytes, long mostBytes, Findings findings) {
        double used = (double) bytes / mostBytes;
        findings.measure("memory_used_ratio", used);
        if (used > MOST_RESIDENT) {
            findings.raise(Alarm.MEMORY_FILLING, "A node is running out of memory.")
                    .setSubject("process")
                    .setDetail("Its process holds %.0f%% of the %d MiB that it has of its machine or container."
                            .formatted(100 * used, mostBytes >> 20));
        }
    }

    /** A quarter of a large disk is still room for a long time, so that is only a notice. */
    static void judgeDisk(DiskRoom.Space disk, Findings findings) {
        double free = (double) Math.max(0, disk.freeBytes()) / Math.max(1, disk.totalBytes());
        findings.measure("disk_free_ratio", free);
        if (free < LEAST_FREE_DISK) {
            findings.raise(Alarm.DISK_FILLING, "A node's disk is filling.")
                    .setSeverity(disk.canSpare(0) ? Finding.Severity.NOTICE : Finding.Severity.CRITICAL)
                    .setDetail("It has %.0f%% of its room left, which is %d MiB."
                            .formatted(100 * free, Math.max(0, disk.freeBytes()) >> 20));
        }
    }

    /** Only Linux tells. */
    static Optional<Long> anonymousBytes() {
        try {
            return ANONYMOUS_KIB
                    .matcher(Files.exists(STATUS) ? Files.readString(STATUS, ISO_8859_1) : "")
                    .results()
                    .findFirst()
                    .map(found -> Long.parseLong(found.group(1)) << 10);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long liveHeapBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }
}
