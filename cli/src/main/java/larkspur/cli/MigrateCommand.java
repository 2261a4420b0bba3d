package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import larkspur.node.DataFolder;
import larkspur.node.FirstReleaseFolder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "migrate",
        sortOptions = false,
        description = {
            "Confirm that data folders of release 0.2.0 or earlier are the latest, so that nodes may open them.",
            "Run it with every node stopped and every disk mounted, as the user who runs the nodes."
        })
final class MigrateCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--dir", paramLabel = "D", description = "The folder given to `up`, for all its nodes.")
    private @Nullable Path dir;

    @Option(names = "--data-dir", paramLabel = "DIR", description = "One node's data folder.")
    private @Nullable Path dataDir;

    @Option(names = "--yes", description = "Don't ask.")
    private boolean yes;

    @Override
    public Integer call() throws IOException {
        List<Path> folders = folders().stream().filter(DataFolder::hasId).toList();
        if (folders.isEmpty()) {
            throw new Failure("there is no node's data at " + (dir == null ? dataDir : dir));
        }
        folders.forEach(DataFolder::requireUnused);
        List<FirstReleaseFolder.Part> parts = folders.stream()
                .flatMap(folder -> FirstReleaseFolder.unconfirmedParts(folder).stream())
                .toList();
        PrintWriter out = spec.commandLine().getOut();
        parts.forEach(part -> out.printf("%s was last written at %s%n", part.path(), part.lastWritten()));
        if (!parts.isEmpty() && !yes) {
            out.println("Orders that were accepted after the last write to a log are not in it, and would be lost.");
            Prompt.confirm(out, "Is that when these nodes last took orders? [y/N]", "y|yes");
        }
        for (FirstReleaseFolder.Part part : parts) {
            FirstReleaseFolder.confirm(part);
        }
        out.println(parts.isEmpty() ? "Nothing needs confirming. Start the nodes." : "Confirmed. Now start the nodes.");
        return ExitCode.OK;
    }

    private List<Path> folders() throws IOException {
        if (dataDir != null && dir == null) {
            return List.of(dataDir);
        }
        if (dir == null || dataDir != null) {
            throw new ParameterException(spec.commandLine(), "give either --dir or --data-dir");
        }
        ClusterFile cluster = ClusterFile.require(dir);
        return new LocalCluster(dir, cluster.settings(), Optional.of(cluster))
                .nodes().stream().map(Member::dataDir).toList();
    }
}
