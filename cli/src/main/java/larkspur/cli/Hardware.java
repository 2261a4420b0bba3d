package larkspur.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.node.MachineShare;

/**
 * A machine's cores and memory, and each node's part of them.
 *
 * @param cores how many it can keep busy, which a container's quota may put below the number that it may run on
 * @param allowed the numbers of the cores that it may run on. Empty on other systems than Linux, where nothing is pinned
 * @param javaOptions the operator's, which win over the sizes that are worked out here
 */
record Hardware(int cores, List<Integer> allowed, long memoryBytes, String javaOptions) {
    private static final String JAVA_OPTIONS = "LARKSPUR_JAVA_OPTS";
    private static final long MIB = 1 << 20;

    /** What the launcher sizes a node for, less what the kernel keeps of a machine that is sold as having 4 GiB a core. */
    private static final long USUAL_BYTES = 3584 * MIB;

    private static final long LEAST_BYTES = 1280 * MIB;

    static Hardware ofThisMachine() throws IOException {
        Path status = Path.of("/proc/self/status");
        List<String> lines = Files.exists(status) ? Files.readAllLines(status) : List.of();
        return new Hardware(
                Runtime.getRuntime().availableProcessors(),
                lines.stream()
                        .filter(line -> line.startsWith("Cpus_allowed_list:"))
                        .flatMap(line -> Stream.of(line.split("[:,]\\s*")).skip(1))
                        .map(range -> Stream.of(range.split("-"))
                                .map(Integer::valueOf)
                                .toList())
                        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast())
                                .boxed())
                        .toList(),
                MachineShare.memoryBytes(),
                System.getenv().getOrDefault(JAVA_OPTIONS, ""));
    }

    int nodesThatFit() {
        return Math.clamp(memoryBytes / USUAL_BYTES, 1, cores);
    }

    void requireRoomFor(int nodes) {
        if (nodes > 1 && memoryBytes / nodes < LEAST_BYTES) {
            throw new IllegalArgumentException(
                    "%d nodes need at least 1.25 GiB each, and this machine has %,d MiB. Give fewer --processes"
                            .formatted(nodes, memoryBytes / MIB));
        }
    }

    /** The command line of a node, which keeps it to cores of its own if there are enough. Its collector and compiler then take no other node's time. */
    List<String> pinned(int place, int nodes, List<String> command) {
        if (nodes == 1 || nodes > allowed.size()) {
            return command;
        }
        String own = allowed.subList(place * allowed.size() / nodes, (place + 1) * allowed.size() / nodes).stream()
                .map(Object::toString)
                .collect(joining(","));
        return Stream.concat(Stream.of("taskset", "--cpu-list", own), command.stream())
                .toList();
    }

    /** The launcher sizes the heap by the memory that the JVM is told of. */
    Map<String, String> environment(int nodes, int place) {
        return Map.of(
                JAVA_OPTIONS,
                "-XX:MaxRAM=%d -D%s=%d -D%s=%d %s"
                        .formatted(
                                memoryBytes / nodes,
                                MachineShare.PROPERTY,
                                nodes,
                                Logging.PLACE_PROPERTY,
                                place,
                                javaOptions));
    }
}
