package larkspur.backup;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import larkspur.replication.GroupId;

/** One group's part of a backup. All its methods that can fail block. */
record GroupFolder(BackupFiles files, String lineage, GroupId group) {
    /** Oldest first. */
    List<Chain> chains() throws IOException {
        return files.store().children(path()).stream()
                .filter(Chain::isName)
                .map(this::chain)
                .toList();
    }

    GroupFolder beside(GroupId other) {
        return new GroupFolder(files, lineage, other);
    }

    /** The state that a restore would take now, made durable, since another group is about to rely on it. */
    Optional<RestorePoint> syncedLatest() throws IOException {
        Optional<RestorePoint> latest = RestorePoint.latest(chains(), Restore.Choice.LATEST);
        if (latest.isPresent()) {
            latest.get().chain().sync(latest.get().segment());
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
