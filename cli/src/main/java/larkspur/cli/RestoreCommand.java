package larkspur.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import larkspur.backup.DamagedBackup;
import larkspur.backup.TimeInDoubt;
import larkspur.node.DataFolder;
import larkspur.platform.StorageFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "restore",
        sortOptions = false,
        description = {
            "Make data folders from a backup, or mark folders that were copied back. Their shards start closed.",
            "Run it with every node stopped, as the user who runs them. Then start them, and run `larkspur recover`."
        })
final class RestoreCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "The folder given to `up`. All its nodes' folders are made or marked.")
    private @Nullable Path dir;

    @Option(names = "--data-dir", paramLabel = "DIR", description = "One node's data folder, or one machine's.")
    private @Nullable Path dataDir;

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    @Mixin
    private RestoreFromBackup backup;

    @Override
    public Integer call() throws IOException {
        try {
            if (dir != null && dataDir == null) {
                restoreCluster(dir);
            } else if (dataDir != null && dir == null) {
                String nextStep = "%s the other nodes' folders too, start the nodes, and run `larkspur recover`.";
                if (backup.isAsked()) {
                    report(backup.intoFolder(dataDir), nextStep.formatted("Restore"));
                } else {
                    mark(MachineFolders.in(dataDir), dataDir, nextStep.formatted("Mark"));
                }
            } else {
                throw new IllegalArgumentException("give either --dir or --data-dir");
            }
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        } catch (DamagedBackup e) {
            throw new Failure(
                    "nothing was restored, since %s. See \"A damaged backup\" in docs/backup.md"
                            .formatted(e.getMessage()),
                    e);
        } catch (TimeInDoubt e) {
            throw new Failure(
                    "nothing was restored, since the time of --before is in doubt. %s. Find out which clock was right, and add --trust-clocks to go by the backup's times. See \"The backup's times\" in docs/backup.md"
                            .formatted(e.getMessage()),
                    e);
        }
        return ExitCode.OK;
    }

    private void restoreCluster(Path dir) throws IOException {
        String running = Table.few(Running.in(dir).stream().map(Running::name).filter(name -> name.startsWith("node")));
        if (!running.isEmpty()) {
            throw new Failure(
                    "nothing was %s, since these are running: %s. Run `larkspur down --dir %s` before you replace their folders"
                            .formatted(backup.isAsked() ? "restored" : "marked", running, dir));
        }
        String nextStep = "Now run `larkspur up --dir %s`, and then `larkspur recover --dir %1$s`.".formatted(dir);
        if (backup.isAsked()) {
            boolean isNew = ClusterFile.read(dir).isEmpty();
            report(backup.intoCluster(dir), isNew ? nextStep + " The cluster has new API keys." : nextStep);
        } else {
            ClusterFile cluster = ClusterFile.require(dir);
            mark(
                    new LocalCluster(dir, cluster.settings(), Optional.of(cluster))
                            .nodes().stream().map(Member::dataDir).toList(),
                    dir,
                    nextStep);
        }
    }

    private void report(RestoreFromBackup.Result result, String nextStep) {
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            out.println(Json.MAPPER.writeValueAsString(result));
        } else {
            result.print(out);
            out.println("Every shard will start closed. " + nextStep);
        }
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
