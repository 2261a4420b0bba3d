package larkspur.backup;

import java.io.IOException;
import java.util.List;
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

    Chain chain(String name) {
        return new Chain(this, name);
    }

    String path() {
        return lineage + "/" + group;
    }
}
