package larkspur.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import larkspur.archive.Archive;
import larkspur.archive.ArchiveSettings;
import larkspur.archive.ObjectStore;
import larkspur.transport.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code larkspur init}: the one act that founds a cluster. No start of a node does, since it can't tell a new disk from a lost one. */
@Command(
        name = "init",
        sortOptions = false,
        description = {
            "Found a new cluster: give one founder's data folder a new cluster id.",
            "Run it once in a cluster's life, as the user who runs the node, before or after the nodes start. The others take the id from that one."
        })
public final class InitCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Created if it is missing.")
    Path dataDir;

    @Mixin
    ArchiveOptions archiveOptions;

    @Mixin
    BucketCaOption bucketCa = new BucketCaOption();

    @Override
    public Integer call() throws IOException {
        if (DataFolder.hasId(dataDir)) {
            throw new IOException(dataDir
                    + " belongs to a cluster already. Start its node, or found the new cluster on an empty folder");
        }
        ArchiveSettings archive;
        Trust trust;
        try {
            archive = archiveOptions.settings(dataDir);
            trust = bucketCa.trust();
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        }
        if (archive.isOn()) {
            requireUnused(archive.store().openTrusting(trust));
        }
        spec.commandLine()
                .getOut()
                .printf(
                        "Founded the cluster %s. Run this on no other folder, and never again.%n",
                        DataFolder.found(dataDir));
        return ExitCode.OK;
    }

    static void requireUnused(ObjectStore archive) throws IOException {
        List<String> ids;
        try {
            ids = Archive.idsIn(archive);
        } catch (IOException e) {
            throw new IOException(
                    "Refusing to found a new cluster. The archive, which may be an existing cluster's, can't be listed (%s). Mend it, or --archive"
                            .formatted(e),
                    e);
        }
        if (!ids.isEmpty()) {
            throw new IOException(
                    ("Refusing to found a new cluster. %s holds the archive %s of an existing one. Start a node that still has"
                                    + " its data, or put the data folders back from a backup. To give the old orders up, give --archive an empty folder or prefix")
                            .formatted(archive, ids.getFirst()));
        }
    }
}
