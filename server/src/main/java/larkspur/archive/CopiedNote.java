package larkspur.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * A note among the second copies, which says that every file of one shard has been found readable there. It is encrypted like them, so it
 * holds only for this store and this secret. All methods block.
 */
record CopiedNote(SecondCopies store, String archive, int shard) {
    private static final byte[] TEXT =
            "Every file of this shard has a copy here that this secret opens.\n".getBytes(UTF_8);

    /** One under another secret is deleted, since it would no longer be true if the cluster went back to that secret. */
    boolean holds() throws IOException {
        try {
            if (store.opensWithCurrentSecret(name())) {
                return true;
            }
        } catch (NoSuchFileException _) {
            return false;
        }
        store.delete(List.of(name()));
        return false;
    }

    void write() throws IOException {
        store.put(name(), TEXT);
    }

    private String name() {
        return archive + "/copied/" + shard;
    }
}
