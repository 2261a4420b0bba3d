package larkspur.cli;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import larkspur.node.WrongFolder;

/** The processes that one {@code up} starts. Unless it keeps them, they are stopped again. */
final class Startup implements AutoCloseable {
    private record Started(Process process, long logOffset) {}

    private final Map<Member, Started> started = new LinkedHashMap<>();
    private final List<Member> foundRunning;

    Startup(List<Member> foundRunning) {
        this.foundRunning = new ArrayList<>(foundRunning);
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

    /** Whether it was started here, or found running. */
    boolean has(Member member) {
        return Stream.concat(started.keySet().stream(), foundRunning.stream()).anyMatch(member::isSameAs);
    }

    boolean hasExited() {
        return started.values().stream().anyMatch(each -> !each.process().isAlive());
    }

    boolean hasRefusedItsFolder(Member member) {
        Started found = started.get(member);
        return found != null && !found.process().isAlive() && found.process().exitValue() == WrongFolder.EXIT_CODE;
    }

    /** It is no longer expected to run. */
    void forget(Member member) {
        foundRunning.removeIf(member::isSameAs);
        started.keySet().removeIf(member::isSameAs);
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
                                member.lastWords(entry.getValue().logOffset()),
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
}
