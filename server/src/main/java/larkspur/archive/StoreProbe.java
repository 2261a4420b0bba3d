package larkspur.archive;

import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Tries a store out. One that can't list or delete would take files, and never lose erased data. */
public final class StoreProbe {
    public static final String FOLDER = "probe";

    private StoreProbe() {}

    /** Blocks, and throws unless a file can be written, read, listed and deleted. */
    public static void check(ObjectStore store, long nonce) throws IOException {
        String name = FOLDER + "/" + HexFormat.of().toHexDigits(nonce);
        byte[] bytes = {1};
        store.put(name, bytes);
        boolean found = Arrays.equals(bytes, store.read(name, 0, bytes.length))
                && store.list(FOLDER).contains(name);
        store.delete(List.of(name));
        if (!found) {
            throw new IOException(store + " does not show a file that it has just taken");
        }
        if (store.list(FOLDER).contains(name)) {
            throw new IOException(store + " keeps a file that it was told to delete");
        }
    }
}
