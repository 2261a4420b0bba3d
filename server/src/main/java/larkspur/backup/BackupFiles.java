package larkspur.backup;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import larkspur.archive.ObjectStore;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Seal;
import larkspur.storage.Checksum;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store whose files are compressed, and encrypted with the cluster's secret. Each is a format, a checksum and then the sealed bytes. Each
 * is also stored twice, as NAME and NAME.copy, and either one is enough to read it. All methods block.
 */
public record BackupFiles(ObjectStore store, ClusterSecret secret) {
    private static final Logger LOG = LoggerFactory.getLogger(BackupFiles.class);
    private static final String COPY = ".copy";
    private static final byte FORMAT = 1;
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    /** Far more than a segment or a part has. */
    private static final int MOST_BYTES = 128 << 20;

    private static final int LEVEL = 1;

    public BackupFiles(ObjectStore store, String secret) {
        this(store, ClusterSecret.of(secret));
    }

    /** The name of the file that a listed name is, or is the copy of. */
    static String originalOf(String listed) {
        return listed.endsWith(COPY) ? listed.substring(0, listed.length() - COPY.length()) : listed;
    }

    /** Returns once the store has said that both copies are durable, and has given back the same bytes. */
    void write(String name, byte[] plain) throws IOException {
        write(name, plain, LEVEL);
    }

    /** The same for bytes that are compressed already. */
    void writeDense(String name, byte[] plain) throws IOException {
        write(name, plain, Zstd.minCompressionLevel());
    }

    private void write(String name, byte[] plain, int level) throws IOException {
        byte[] file = encode(name, plain, level);
        for (String path : pathsOf(name)) {
            put(path, file);
        }
    }

    /** As {@link #write}, but returns false and leaves the file as it was if somebody has given it other contents. It may be repeated. */
    boolean writeOnce(String name, byte[] plain) throws IOException {
        byte[] file = encode(name, plain, LEVEL);
        for (String path : pathsOf(name)) {
            if (store.putIfAbsent(path, file)) {
                readBack(path, file);
                continue;
            }
            Optional<Copy> found = soundCopy(name, path);
            if (found.isEmpty()) {
                // An earlier try has left it damaged.
                put(path, file);
            } else if (Arrays.equals(plain, found.get().plain)) {
                store.sync(path);
            } else {
                if (!path.equals(name)) {
                    // The other writer's original had been lost, and must not be replaced by this one.
                    put(name, found.get().file);
                }
                return false;
            }
        }
        return true;
    }

    byte[] read(String name) throws IOException {
        return fromEither(name, path -> decode(name, fetch(path, MOST_BYTES)));
    }

    /** Reads the file, and sees to it that both copies are sound and durable. Not for a file that is written more than once. */
    byte[] mend(String name) throws IOException {
        List<Copy> sound = new ArrayList<>();
        List<String> lacking = new ArrayList<>();
        for (String path : pathsOf(name)) {
            soundCopy(name, path).ifPresentOrElse(sound::add, () -> lacking.add(path));
        }
        if (sound.isEmpty()) {
            // This says what is wrong with it.
            var _ = read(name);
            throw new IOException(name + " is being written");
        }
        for (Copy copy : sound) {
            store.sync(copy.path);
        }
        for (String path : lacking) {
            put(path, sound.getFirst().file);
            LOG.info("{} was missing or damaged, and has been written from its other copy", path);
        }
        return sound.getFirst().plain;
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Copy(String path, byte[] file, byte[] plain) {}

    private interface Read {
        byte[] from(String path) throws IOException;
    }

    static List<String> pathsOf(String name) {
        return List.of(name, name + COPY);
    }

    private Optional<Copy> soundCopy(String name, String path) throws IOException {
        try {
            byte[] file = fetch(path, MOST_BYTES);
            return Optional.of(new Copy(path, file, decode(name, file)));
        } catch (DamagedBackup _) {
            return Optional.empty();
        }
    }

    /** A file counts as lost or damaged only if the store has answered for both copies. */
    private static byte[] fromEither(String name, Read read) throws IOException {
        try {
            return read.from(name);
        } catch (IOException ofOriginal) {
            try {
                return read.from(name + COPY);
            } catch (DamagedBackup _) {
                throw ofOriginal;
            }
        }
    }

    private byte[] encode(String name, byte[] plain, int level) {
        byte[] sealed = Seal.ofBackupFile(secret.current(), name).close(Zstd.compress(plain, level));
        return ByteBuffer.allocate(HEADER_BYTES + sealed.length)
                .put(FORMAT)
                .putInt(Checksum.of(sealed))
                .put(sealed)
                .array();
    }

    private void put(String path, byte[] file) throws IOException {
        store.put(path, file);
        readBack(path, file);
    }

    private void readBack(String path, byte[] file) throws IOException {
        if (!Arrays.equals(file, store.read(path, 0, file.length))) {
            throw new IOException(path + " read back otherwise than it was written");
        }
    }

    /** The checksum tells damage from another secret, which the cipher can't. */
    private byte[] decode(String name, byte[] file) throws DamagedBackup {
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
        var _ = fromEither(name, path -> fetch(path, 1));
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
