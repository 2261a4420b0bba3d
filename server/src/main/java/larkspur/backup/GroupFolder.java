package larkspur.backup;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import larkspur.replication.GroupId;

/** One group's part of a backup. All its methods that can fail block. */
record GroupFolder(BackupFiles files, String lineage, GroupId group) {
    /** The reverse of {@link #path}. */
    static GroupFolder at(BackupFiles files, String path) {
        int slash = path.indexOf('/');
        int dash = path.lastIndexOf('-');
        return new GroupFolder(
                files,
                path.substring(0, slash),
                new GroupId(path.substring(slash + 1, dash), Integer.parseInt(path.substring(dash + 1))));
    }

    /** Oldest first. */
    List<Chain> chains() throws IOException {
        return files.store().children(path()).stream()
                .filter(Chain::isName)
                .map(this::chain)
                .toList();
    }

    /** Whether it has this segment or a later one, which may be in a later chain. Old segments are deleted in time. */
    boolean reaches(String chain, long segment) throws IOException {
        for (Chain each : chains().reversed()) {
            if (!each.isBefore(chain) && each.lastSegment() >= (each.name().equals(chain) ? segment : 0)) {
                return true;
            }
        }
        return false;
    }

    GroupFolder beside(GroupId other) {
        return new GroupFolder(files, lineage, other);
    }

    /** The state that a restore would take now, made durable, since another group is about to rely on it. */
    Optional<RestorePoint> syncedLatest() throws IOException {
        Optional<RestorePoint> latest = RestorePoint.latest(chains(), Restore.Choice.LATEST);
        if (latest.isPresent()) {
            latest.get().chain().mend(latest.get().segment());
        }
        return latest;
    }

    Chain chain(String name) {
        return new Chain(this, name);
    }

    String path() {
        return lineage + "/" + group;
    }
}
