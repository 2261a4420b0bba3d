package larkspur.directory;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import larkspur.storage.Checksum;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A cluster's id, and the file that holds it: the id, a space and the id's CRC-32C in hexadecimal. The map holds the id too, so that a
 * folder keeps it if either is damaged.
 */
public final class ClusterId {
    public static final String FILE = "cluster-id";
    /** Of a folder that belongs to no cluster yet. */
    public static final String NONE = "";
    /** Of a folder from before there were ids, until its cluster's directory has drawn one. That one begins with this. */
    public static final String UPGRADED = "upgraded";

    private static final Logger LOG = LoggerFactory.getLogger(ClusterId.class);
    private static final String DRAFT = FILE + ".new";

    private ClusterId() {}

    public static String draw(RandomGenerator random) {
        return HexFormat.of().toHexDigits(random.nextLong());
    }

    static String drawForUpgraded(RandomGenerator random) {
        return UPGRADED + "-" + draw(random);
    }

    /** Whether a node with this id is to take the other in its place. */
    static boolean givesWayTo(String id, String other) {
        return !id.equals(other) && (id.equals(NONE) || (id.equals(UPGRADED) && other.startsWith(UPGRADED)));
    }

    /** Whether the other id is this one, or may take its place. Unlike {@link #agree}, a node that knows less does not pass. */
    public static boolean leadsTo(String id, String other) {
        return id.equals(other) || givesWayTo(id, other);
    }

    /** Whether nodes with these ids may be of one cluster. */
    public static boolean agree(String one, String other) {
        return leadsTo(one, other) || leadsTo(other, one);
    }

    /** Durable on return. */
    public static void save(Disk disk, String id) {
        disk.delete(DRAFT);
        try (Disk.File file = disk.open(DRAFT)) {
            file.write(0, ByteBuffer.wrap(lineOf(id).getBytes(US_ASCII)));
            file.sync();
        }
        disk.delete(FILE);
        disk.rename(DRAFT, FILE);
    }

    /** {@link #NONE} unless the file is sound. */
    public static String load(Disk disk) {
        try (Disk.File file = disk.open(FILE)) {
            String line = new String(file.read(0, Math.toIntExact(file.size())), US_ASCII);
            String id = line.split(" ", -1)[0];
            if (line.isEmpty() || line.equals(lineOf(id))) {
                return id;
            }
            LOG.error("The file {} is damaged. The id will come from the map, or from other nodes", FILE);
        } catch (StorageFailure e) {
            LOG.error("{}. The id will come from the map, or from other nodes", e.getMessage());
        }
        return NONE;
    }

    /** What the file holds. */
    public static String lineOf(String id) {
        return id + " " + HexFormat.of().toHexDigits(Checksum.of(id.getBytes(US_ASCII))) + "\n";
    }
}
