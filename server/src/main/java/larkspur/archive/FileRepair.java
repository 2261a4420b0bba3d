package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that the archive and its second copies each have an intact version of a file. A store that has one is left alone, whichever
 * version that is, so a file from before an erasure never joins its replacement.
 *
 * @param requireHome throws unless both stores are the cluster's, since either may be unmounted at any moment
 */
record FileRepair(StoreWorker.Task requireHome) {
    private static final Logger LOG = LoggerFactory.getLogger(FileRepair.class);

    /** Far more than the largest index has. */
    private static final int MOST_BYTES = 256 << 20;

    /** The original of a file, or one that replaces it. */
    @SuppressWarnings("ArrayRecordComponent")
    record Version(ShardFiles folder, ByteString name, byte[] bytes) {
        String path() {
            return folder.pathOf(name);
        }
    }

    /** Blocks, and returns an intact version. It throws if neither store has one. */
    Version mend(ShardFiles files, ByteString file) throws IOException {
        List<Version> intact = new ArrayList<>();
        List<ObjectStore> lacking = new ArrayList<>();
        List<IOException> failures = new ArrayList<>();
        for (ShardFiles copy : files.copies()) {
            try {
                intact.add(OrderFiles.withAnyVersion(
                        copy, file, (folder, name) -> new Version(folder, name, folder.readIntact(name, MOST_BYTES))));
            } catch (IOException e) {
                lacking.add(copy.objectStore());
                failures.add(e);
            }
        }
        if (intact.isEmpty()) {
            throw ShardFiles.verdictOf(failures);
        }
        for (ObjectStore store : lacking) {
            copy(intact.getFirst(), store);
            if (!(store instanceof SecondCopies)) {
                LOG.warn(
                        "{} lacked an intact {}, and has got it back from the backup",
                        store,
                        intact.getFirst().path());
            }
        }
        for (Version version : intact) {
            if (version.folder.objectStore() instanceof SecondCopies second && second.needsOldSecret(version.path())) {
                copy(version, second);
            }
        }
        return intact.getFirst();
    }

    /**
     * The source is looked at again once the upload has begun. So if an erasure has replaced it, either nothing is written, or the next
     * sweep cancels the upload or finds the file, however long this node stands still.
     */
    private void copy(Version source, ObjectStore target) throws IOException {
        requireHome.run();
        ShardFiles.Pending upload = new ShardFiles(target, source.folder.folder()).begin(source.bytes);
        try {
            var _ = source.folder.objectStore().read(source.path(), 0, 1);
        } catch (IOException e) {
            upload.cancel();
            throw e;
        }
        var _ = upload.store();
    }
}
