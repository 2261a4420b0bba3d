package larkspur.load;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import larkspur.load.history.Blocks;
import larkspur.load.v1.Measure;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code larkspur load merge}. */
@Command(name = "merge", description = "Add the parts of a sale up to one result and one series.")
final class MergeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(
            arity = "1..*",
            paramLabel = "PATH",
            description =
                    "Each part's measures.bin, or folders to search for them. The latest sale among them is taken.")
    private List<Path> paths;

    @Option(
            names = "--series",
            paramLabel = "FILE",
            defaultValue = "series.csv",
            description = "Where to write the figures of each second. Default: ${DEFAULT-VALUE}.")
    private Path series;

    @Option(names = "--from", paramLabel = "SECOND", description = "Leaves out so many seconds at the start.")
    private int from;

    @Option(names = "--until", paramLabel = "SECOND", description = "Leaves out all after so many seconds.")
    private int until = Integer.MAX_VALUE;

    @Override
    public Integer call() {
        PrintWriter err = command.commandLine().getErr();
        try {
            Results results = new Results();
            for (Path part : partsOfLatest(beginnings())) {
                results.read(part);
            }
            return results.summary(series, from, until)
                    .report(command.commandLine().getOut(), err);
        } catch (LoadException e) {
            err.println(e.getMessage());
        } catch (IOException | UncheckedIOException e) {
            err.println("Can't merge: " + (e instanceof FileSystemException ? e : e.getMessage()));
        }
        return 1;
    }

    private Map<Path, Measure.Beginning> beginnings() throws IOException {
        Map<Path, Measure.Beginning> found = new HashMap<>();
        for (Path path : paths) {
            if (!Files.exists(path)) {
                throw new LoadException(path + " does not exist");
            }
            if (!Files.isDirectory(path)) {
                readBeginning(path, found);
                continue;
            }
            try (Stream<Path> files = Files.walk(path.toRealPath())) {
                for (Path file :
                        files.filter(each -> each.endsWith(Measures.FILE)).toList()) {
                    readBeginning(file, found);
                }
            }
        }
        return found;
    }

    private static void readBeginning(Path file, Map<Path, Measure.Beginning> into) throws IOException {
        List<Measure.Beginning> beginnings = new ArrayList<>();
        Blocks.read(file, Measure.parser(), measure -> {
            if (measure.hasBeginning()) {
                beginnings.add(measure.getBeginning());
            }
        });
        if (!beginnings.isEmpty()) {
            into.put(file.toRealPath(), beginnings.getFirst());
        }
    }

    private static Collection<Path> partsOfLatest(Map<Path, Measure.Beginning> found) {
        Map.Entry<Path, Measure.Beginning> latest = found.entrySet().stream()
                .max(Map.Entry.comparingByValue(Comparator.comparingLong(Measure.Beginning::getStartMicros)))
                .orElseThrow(
                        () -> new LoadException("Found no " + Measures.FILE + ". Each load leaves one in its folder"));
        Measure.Beginning sale = latest.getValue();
        Map<Integer, Path> parts = new TreeMap<>();
        found.forEach((file, part) -> {
            if (part.getStartMicros() != sale.getStartMicros()) {
                return;
            }
            if (!part.toBuilder().setPart(sale.getPart()).build().equals(sale)) {
                throw new LoadException(
                        "%s and %s began together, but differ in workload, rate, duration, seed or parts"
                                .formatted(file, latest.getKey()));
            }
            Path twin = parts.put(part.getPart(), file);
            if (twin != null) {
                throw new LoadException("%s and %s are both part %d".formatted(file, twin, part.getPart()));
            }
        });
        List<Integer> missing = IntStream.rangeClosed(1, sale.getParts())
                .filter(number -> !parts.containsKey(number))
                .boxed()
                .toList();
        if (!missing.isEmpty()) {
            throw new LoadException("The sale of %s has %d parts, and these are missing: %s"
                    .formatted(latest.getKey(), sale.getParts(), missing));
        }
        return parts.values();
    }
}
