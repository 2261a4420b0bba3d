package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import larkspur.node.DataFolder;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "restore",
        sortOptions = false,
        description = {
            "Mark data folders that were copied back from a backup, so that their shards start closed.",
            "Run it with every node stopped, as the user who runs them. Then start them, and run `larkspur recover`."
        })
final class RestoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "The folder given to `up`. All its nodes' folders are marked.")
    private @Nullable Path dir;

    @Option(names = "--data-dir", paramLabel = "DIR", description = "One node's data folder.")
    private @Nullable Path dataDir;

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        if (dir != null && dataDir == null) {
            mark(
                    foldersIn(dir),
                    dir,
                    "Now run `larkspur up --dir %s`, and then `larkspur recover --dir %1$s`.".formatted(dir));
        } else if (dataDir != null && dir == null) {
            mark(
                    List.of(dataDir),
                    dataDir,
                    "Mark the other nodes' folders too, start the nodes, and run `larkspur recover`.");
        } else {
            throw new ParameterException(spec.commandLine(), "give either --dir or --data-dir");
        }
        return ExitCode.OK;
    }

    private static List<Path> foldersIn(Path dir) throws IOException {
        ClusterFile cluster = ClusterFile.require(dir);
        String running = Table.few(Running.in(dir).stream().map(Running::name).filter(name -> name.startsWith("node")));
        if (!running.isEmpty()) {
            throw new Failure(
                    "nothing was marked, since these are running: %s. Run `larkspur down --dir %s` before you copy folders back"
                            .formatted(running, dir));
        }
        return new LocalCluster(dir, cluster.settings(), Optional.of(cluster))
                .nodes().stream().map(Member::dataDir).toList();
    }

    private void mark(List<Path> folders, Path given, String nextStep) {
        // A node without a copy starts empty, and is rebuilt by the others.
        List<Path> copies =
                folders.stream().filter(folder -> !DataFolder.isEmpty(folder)).toList();
        if (copies.isEmpty()) {
            throw new Failure(
                    given + " holds no node's data. Copy the backup there first, and mount any disks below it");
        }
        try {
            // One mark closes every shard, so none is made unless all can be.
            copies.forEach(DataFolder::requireUnused);
            copies.forEach(DataFolder::markRestored);
        } catch (StorageFailure e) {
            throw new Failure(String.valueOf(e.getMessage()), e);
        }
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            out.println(Json.MAPPER.writeValueAsString(
                    Map.of("marked", copies.stream().map(Path::toString).toList())));
        } else {
            copies.forEach(folder -> out.println("Marked " + folder));
            out.println("Every shard will start closed. " + nextStep);
        }
    }
}
