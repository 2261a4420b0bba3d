package larkspur.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The processes that one {@code up} starts. Unless it keeps them, they are stopped again. */
final class Startup implements AutoCloseable {
    private record Started(Process process, long logOffset) {}

    private final Map<Member, Started> started = new LinkedHashMap<>();
    private final List<Member> foundRunning;

    Startup(List<Member> foundRunning) {
        this.foundRunning = foundRunning;
    }

    void start(Member member) throws IOException {
        long logOffset = member.log().toFile().length();
        started.put(member, new Started(member.start(), logOffset));
    }

    /** One that was found running may have been on its way out, as in a rolling restart. */
    void replaceExited() throws IOException {
        for (Member member : foundRunning) {
            if (!started.containsKey(member) && member.process().isEmpty()) {
                start(member);
            }
        }
    }

    /** Fails with the last words of any process that has ended. */
    void requireAlive() throws IOException {
        for (var entry : started.entrySet()) {
            Member member = entry.getKey();
            Process process = entry.getValue().process();
            // If another process holds its pid file, a person started it at the same moment.
            if (!process.isAlive() && member.process().isEmpty()) {
                throw new Failure("%s exited with code %d as it started: %s (see %s)"
                        .formatted(
                                member.name(),
                                process.exitValue(),
                                lastWords(member, entry.getValue().logOffset()),
                                member.log()));
            }
        }
    }

    /** Returns those that it started. */
    List<Member> keep() {
        List<Member> kept = List.copyOf(started.keySet());
        started.clear();
        return kept;
    }

    @Override
    public void close() {
        started.values().forEach(each -> each.process().destroyForcibly());
        started.values().forEach(each -> each.process().onExit().join());
    }

    private static String lastWords(Member member, long logOffset) throws IOException {
        try (var log = Files.newInputStream(member.log())) {
            log.skipNBytes(logOffset);
            List<String> lines = new String(log.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .map(line -> line.split(" \\| at ", 2)[0])
                    .toList();
            return lines.isEmpty() ? "it logged nothing" : lines.getLast();
        }
    }
}
