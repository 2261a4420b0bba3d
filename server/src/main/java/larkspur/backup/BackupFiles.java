package larkspur.backup;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import larkspur.archive.ObjectStore;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Seal;
import larkspur.storage.Checksum;

/** A store whose files are compressed, and encrypted with the cluster's secret. Each is a format, a checksum and then the sealed bytes. All methods block. */
public record BackupFiles(ObjectStore store, ClusterSecret secret) {
    private static final byte FORMAT = 1;
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    /** Far more than a segment or a part has. */
    private static final int MOST_BYTES = 128 << 20;

    private static final int LEVEL = 1;

    public BackupFiles(ObjectStore store, String secret) {
        this(store, ClusterSecret.of(secret));
    }

    /** Returns once the store has said that the file is durable, and has given back the same bytes. */
    void write(String name, byte[] plain) throws IOException {
        write(name, plain, LEVEL);
    }

    /** The same for bytes that are compressed already. */
    void writeDense(String name, byte[] plain) throws IOException {
        write(name, plain, Zstd.minCompressionLevel());
    }

    private void write(String name, byte[] plain, int level) throws IOException {
        byte[] sealed = Seal.ofBackupFile(secret.current(), name).close(Zstd.compress(plain, level));
        byte[] file = ByteBuffer.allocate(HEADER_BYTES + sealed.length)
                .put(FORMAT)
                .putInt(Checksum.of(sealed))
                .put(sealed)
                .array();
        store.put(name, file);
        if (!Arrays.equals(file, store.read(name, 0, file.length))) {
            throw new IOException(name + " read back otherwise than it was written");
        }
    }

    /** The checksum tells damage from another secret, which the cipher can't. */
    byte[] read(String name) throws IOException {
        byte[] file = fetch(name, MOST_BYTES);
        byte[] sealed = Arrays.copyOfRange(file, Math.min(HEADER_BYTES, file.length), file.length);
        if (sealed.length == 0 || ByteBuffer.wrap(file).getInt(1) != Checksum.of(sealed)) {
            throw new DamagedBackup(name + " is damaged");
        }
        if (file[0] != FORMAT) {
            throw new DamagedBackup(
                    "%s is in backup format %d, and this release reads only %d".formatted(name, file[0], FORMAT));
        }
        byte[] compressed = secret.open(each -> Seal.ofBackupFile(each, name), sealed)
                .orElseThrow(
                        () -> new DamagedBackup(
                                name
                                        + " was written with another --cluster-secret, or under another name. Give any former secret as --old-cluster-secret"));
        return Zstd.decompress(compressed, (int) Zstd.getFrameContentSize(compressed));
    }

    /** For a file that can be read. */
    boolean needsOldSecret(String name) throws IOException {
        try {
            if (!secret.old().isEmpty()) {
                var _ = new BackupFiles(store, secret.current()).read(name);
            }
            return false;
        } catch (DamagedBackup _) {
            return true;
        }
    }

    void requirePresent(String name) throws IOException {
        var _ = fetch(name, 1);
    }

    private byte[] fetch(String name, int length) throws IOException {
        try {
            return store.read(name, 0, length);
        } catch (NoSuchFileException _) {
            throw new DamagedBackup(name + " is missing");
        }
    }

    /** Leaves the secret out. */
    @Override
    public String toString() {
        return store.toString();
    }
}
