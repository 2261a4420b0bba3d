package larkspur.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import larkspur.archive.Archive;
import larkspur.archive.FolderObjectStore;
import larkspur.node.DataFolder;

/** Keeps {@code up} from founding a new cluster in the place of one whose data is gone. */
final class LostData {
    private LostData() {}

    static void refuse(Path dir, LocalCluster cluster) throws IOException {
        ClusterPlan plan = cluster.plan();
        List<Integer> empty = plan.members().stream()
                .filter(id -> DataFolder.isEmpty(cluster.node(id).dataDir()))
                .toList();
        if (empty.size() < plan.members().size()) {
            if (empty.stream().filter(id -> id < plan.founders()).count() == plan.founders()) {
                throw new Failure(("the data folders of all founders in %s are empty, so they can't lead the way to"
                                + " the nodes that joined. Put the folders back, or start each founder with"
                                + " `larkspur node --join` (\"All disks are lost\" in docs/lost-disks.md)")
                        .formatted(dir));
            }
            return;
        }
        if (cluster.isFounded()) {
            throw new Failure(
                    ("%s describes a cluster that has run, but the data folders of all its nodes are empty. Put"
                                    + " them back from a backup, or run `larkspur restore --from`. To give its orders up and found a new cluster, use another"
                                    + " --dir, and an empty folder for any --archive")
                            .formatted(ClusterFile.in(dir)));
        }
        String archive = plan.nodeOptions().get("--archive");
        if (archive != null
                && Files.isDirectory(Path.of(archive))
                && !Archive.idsIn(new FolderObjectStore(Path.of(archive))).isEmpty()) {
            throw new Failure(("%s is the archive of an existing cluster, and %s has none of that cluster's data. Give"
                            + " that cluster's --dir, or put its data folders back from a backup. To found a new"
                            + " cluster, give --archive an empty folder")
                    .formatted(archive, dir));
        }
    }
}
