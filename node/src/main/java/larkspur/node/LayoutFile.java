package larkspur.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32;
import larkspur.storage.FileDisk;

/**
 * Ties a data folder to one node of one cluster. Under another layout, stored orders would be looked for elsewhere, and another
 * cluster's log could win an election.
 */
final class LayoutFile {
    /**
     * Earlier releases refuse a layout that starts like this. 0.1.0 would take sorted files for RocksDB's leftovers and delete
     * them, and 0.2.0 would drop the cluster's id from the map.
     */
    private static final String FORMAT = "a release after 0.2.0, ";

    private LayoutFile() {}

    static boolean isOfEarlierRelease(Path dataDir) {
        try {
            return !Files.readString(dataDir.resolve("layout")).startsWith(FORMAT);
        } catch (IOException _) {
            return false;
        }
    }

    static void check(Path dataDir, String layout, String clusterSecret) throws IOException {
        String text = remembered(dataDir, "layout", FORMAT + layout);
        String stored = text.replaceFirst("^a release after 0\\.[12]\\.0, ", "");
        if (!stored.equals(layout)) {
            throw new IOException(
                    "%s belongs to '%s', but the options describe '%s'".formatted(dataDir, stored, layout));
        }
        // Enough to tell clusters apart, and too little to find the secret by.
        CRC32 mark = new CRC32();
        mark.update(clusterSecret.getBytes(UTF_8));
        String cluster = "1 " + Long.toHexString(mark.getValue());
        if (!remembered(dataDir, "cluster", cluster).equals(cluster)) {
            throw new IOException(
                    ("%s belongs to a cluster with another --cluster-secret. If it is this cluster's and you"
                                    + " have changed the secret, delete the file 'cluster' in it")
                            .formatted(dataDir));
        }
        if (!text.startsWith(FORMAT)) {
            FileDisk.replace(dataDir.resolve("layout"), (FORMAT + layout + "\n").getBytes(UTF_8));
        }
    }

    /** What the file says, which is the given text if there was no such file. */
    private static String remembered(Path dataDir, String name, String text) throws IOException {
        Path file = dataDir.resolve(name);
        if (!Files.exists(file)) {
            FileDisk.replace(file, (text + "\n").getBytes(UTF_8));
        }
        return Files.readString(file).strip();
    }
}
