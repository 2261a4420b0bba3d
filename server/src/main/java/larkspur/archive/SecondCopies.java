package larkspur.archive;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import larkspur.platform.ClusterSecret;
import larkspur.platform.Seal;

/**
 * The part of the backup's store that has a copy of each of the archive's files, under the same name. Like all else in that store the
 * copies are encrypted with the cluster's secret. Each is encrypted in chunks, so that one block can be read without the rest. A damaged
 * copy reads as if it ended before its first bad chunk, which the file's own checksums then show.
 *
 * @param requireMounted throws unless the store holds a backup, since an empty mount point would take any file
 */
public record SecondCopies(ObjectStore store, ClusterSecret secret, StoreWorker.Task requireMounted)
        implements ObjectStore {
    public static final String FOLDER = "archive-copy/";

    static final int CHUNK_BYTES = 64 << 10;
    private static final int SEALED_CHUNK_BYTES = CHUNK_BYTES + Seal.ADDED_BYTES;

    @Override
    public void put(String name, byte[] bytes) throws IOException {
        store.put(FOLDER + name, seal(name, bytes));
    }

    @Override
    public Upload beginUpload(String name) throws IOException {
        Upload upload = store.beginUpload(FOLDER + name);
        return new Upload() {
            @Override
            public void complete(byte[] bytes) throws IOException {
                upload.complete(seal(name, bytes));
            }

            @Override
            public void cancel() throws IOException {
                upload.cancel();
            }
        };
    }

    @Override
    public byte[] read(String name, int offset, int length) throws IOException {
        int first = offset / CHUNK_BYTES;
        int chunks = Math.ceilDiv(offset + length, CHUNK_BYTES) - first;
        byte[] sealed = store.read(FOLDER + name, first * SEALED_CHUNK_BYTES, chunks * SEALED_CHUNK_BYTES);
        ByteArrayOutputStream plain = new ByteArrayOutputStream(sealed.length);
        for (int start = 0; start < sealed.length; start += SEALED_CHUNK_BYTES) {
            int chunk = first + start / SEALED_CHUNK_BYTES;
            Optional<byte[]> opened =
                    secret.open(each -> sealOf(each, name, chunk), part(sealed, start, SEALED_CHUNK_BYTES));
            if (opened.isEmpty()) {
                break;
            }
            plain.writeBytes(opened.get());
        }
        return part(plain.toByteArray(), offset % CHUNK_BYTES, length);
    }

    /** For a copy that can be read. */
    boolean needsOldSecret(String name) throws IOException {
        return !secret.old().isEmpty() && !opensWithCurrentSecret(name);
    }

    /** It reads only the first chunk. */
    boolean opensWithCurrentSecret(String name) throws IOException {
        return new SecondCopies(store, ClusterSecret.of(secret.current()), requireMounted).read(name, 0, 1).length > 0;
    }

    @Override
    public String identityOf(String name) throws IOException {
        return store.identityOf(FOLDER + name);
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return store.list(FOLDER + folder).stream()
                .map(name -> name.substring(FOLDER.length()))
                .toList();
    }

    @Override
    public List<String> children(String folder) throws IOException {
        return store.children(FOLDER + folder);
    }

    @Override
    public void sync(String name) throws IOException {
        store.sync(FOLDER + name);
    }

    @Override
    public void delete(List<String> names) throws IOException {
        store.delete(within(names));
    }

    @Override
    public void deleteReplaced(List<String> names, String replacement) throws IOException {
        store.deleteReplaced(within(names), FOLDER + replacement);
    }

    @Override
    public void cancelUploads(String folder) throws IOException {
        store.cancelUploads(FOLDER + folder);
    }

    /** Leaves the secret out. */
    @Override
    public String toString() {
        return store.toString();
    }

    private byte[] seal(String name, byte[] plain) {
        ByteArrayOutputStream sealed = new ByteArrayOutputStream(plain.length);
        for (int start = 0; start < plain.length; start += CHUNK_BYTES) {
            sealed.writeBytes(
                    sealOf(secret.current(), name, start / CHUNK_BYTES).close(part(plain, start, CHUNK_BYTES)));
        }
        return sealed.toByteArray();
    }

    /** Each chunk has a key of its own, so none can pass for another. */
    private static Seal sealOf(String secret, String name, int chunk) {
        return Seal.ofBackupFile(secret, FOLDER + name + " " + chunk);
    }

    private static byte[] part(byte[] bytes, int offset, int length) {
        return Arrays.copyOfRange(bytes, Math.min(offset, bytes.length), Math.min(offset + length, bytes.length));
    }

    private static List<String> within(List<String> names) {
        return names.stream().map(FOLDER::concat).toList();
    }
}
