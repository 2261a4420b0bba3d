package larkspur.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import larkspur.directory.v1.News;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import larkspur.storage.Checksum;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's last map, in a file named by its version: a checksum of the rest, a format and the differences from the founding map. */
public final class MapFile {
    private static final Logger LOG = LoggerFactory.getLogger(MapFile.class);
    private static final String FOLDER = "map";

    private static final String DRAFT = FOLDER + "/-draft";
    private static final byte FORMAT = 1;

    private MapFile() {}

    /** Durable on return. It does nothing if a later map is there. */
    public static void save(Disk disk, News map) {
        String name = "%019d".formatted(map.getVersion());
        disk.delete(DRAFT);
        List<String> earlier = disk.list(FOLDER);
        if (!earlier.isEmpty() && earlier.getLast().compareTo(name) >= 0) {
            return;
        }
        byte[] body = ByteString.copyFrom(new byte[] {FORMAT})
                .concat(map.toByteString())
                .toByteArray();
        try (Disk.File file = disk.open(DRAFT)) {
            file.write(
                    0,
                    ByteBuffer.allocate(Integer.BYTES + body.length)
                            .putInt(Checksum.of(body))
                            .put(body)
                            .flip());
            file.sync();
        }
        disk.rename(DRAFT, FOLDER + "/" + name);
        earlier.forEach(old -> disk.delete(FOLDER + "/" + old));
    }

    /** Without a sound file the node has the founding map, as after the loss of its disk. */
    static News load(Disk disk) {
        disk.delete(DRAFT);
        for (String name : disk.list(FOLDER).reversed()) {
            byte[] bytes;
            try (Disk.File file = disk.open(FOLDER + "/" + name)) {
                bytes = file.read(0, Math.toIntExact(file.size()));
            }
            byte[] body = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
            if (body.length > 0 && ByteBuffer.wrap(bytes).getInt() == Checksum.of(body)) {
                return parse(body[0], ByteString.copyFrom(body).substring(1));
            }
            LOG.error("The file {}/{} is damaged. The map will come from other nodes", FOLDER, name);
            disk.delete(FOLDER + "/" + name);
        }
        return News.getDefaultInstance();
    }

    private static News parse(byte format, ByteString body) {
        if (format != FORMAT) {
            throw new StorageFailure("Found a map of format version %d, but this Larkspur reads only version %d"
                    .formatted(format, FORMAT));
        }
        try {
            return News.parseFrom(body);
        } catch (InvalidProtocolBufferException e) {
            throw new StorageFailure("Could not read the map", e);
        }
    }
}
