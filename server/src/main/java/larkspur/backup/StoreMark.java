package larkspur.backup;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import larkspur.backup.v1.LatestChain;
import larkspur.replication.Store;
import larkspur.spi.Bytes;

/**
 * The row that names a recent segment of a group. Without it a bare mount point would pass for a new store, and whatever was
 * written there would be hidden when the true store returned.
 */
record StoreMark(LatestChain row) {
    private static final ByteString KEY = ByteString.copyFrom(new byte[] {0, 'b', 's'});

    /** Empty if the group has never shipped to this store, or an operator has named the store anew since. */
    static Optional<StoreMark> read(Store group, Destination to) {
        return Optional.ofNullable(group.get(KEY))
                .map(bytes -> Bytes.decode(LatestChain.parser(), bytes))
                .filter(row -> row.getStore().equals(to.name()))
                // A restored cluster's settings begin again at revision 0, which is nobody's request.
                .filter(row -> to.revision() == row.getRevision() || to.revision() == 0)
                .map(StoreMark::new);
    }

    /** Call it once the segment is stored. */
    static void write(Store group, Destination to, Chain chain, long segment) {
        group.put(
                KEY,
                LatestChain.newBuilder()
                        .setStore(to.name())
                        .setRevision(to.revision())
                        .setFolder(chain.folder().path())
                        .setChain(chain.name())
                        .setSegment(segment)
                        .build()
                        .toByteString());
    }

    /** Blocks, and throws unless the store has the segment that is marked. */
    static void require(Optional<StoreMark> mark, BackupFiles files) throws IOException {
        if (mark.isPresent()) {
            mark.get().requireIn(files);
        }
    }

    /** A later chain will do, since the rows may have been restored from a time whose chain has been deleted. */
    private void requireIn(BackupFiles files) throws IOException {
        if (!GroupFolder.at(files, row.getFolder()).reaches(row.getChain(), row.getSegment())) {
            throw new IOException(
                    ("what was last written to %s is missing. Mount it, or if it is lost, name another place or"
                                    + " turn the backup off and on")
                            .formatted(files));
        }
    }
}
