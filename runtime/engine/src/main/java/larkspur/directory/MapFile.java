package larkspur.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import larkspur.directory.v1.News;
import larkspur.directory.v1.Settings;
import larkspur.platform.Disk;
import larkspur.platform.StorageFailure;
import larkspur.replication.GroupId;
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

    /** Makes this the folder of a new cluster. */
    public static void found(Disk disk, String cluster) {
        save(disk, News.newBuilder().setCluster(cluster).build());
    }

    /** The same for a cluster whose groups have been restored. A group whose nodes all lack their data then stops, and does not begin empty. */
    public static void foundWithData(
            Disk disk,
            String cluster,
            Founding founding,
            Collection<GroupId> groups,
            int clusterVersion,
            Settings settings) {
        News.Builder map = News.newBuilder().setCluster(cluster).setVersion(1);
        settings.getByNameMap()
                .forEach((name, setting) -> map.getSettingsBuilder()
                        .putByName(name, setting.toBuilder().setVersion(1).build()));
        map.getSettingsBuilder()
                .addAllChanges(settings.getChangesList())
                .setVersion(1)
                .putByName(ClusterVersion.NAME, ClusterVersion.settingOf(clusterVersion));
        groups.stream()
                .map(new ClusterMap(founding)::groupPlacement)
                .forEach(groupPlacement ->
                        map.addBerths(groupPlacement.toBuilder().setVersion(1).setStarted(true)));
        save(disk, map.build());
    }

    /** Gives a folder without a map the one that its node got on joining. The node then starts on hold. */
    public static void saveWelcome(Disk disk, News map) {
        if (read(disk).isEmpty()) {
            if (ClusterId.load(disk).equals(ClusterId.NONE)) {
                FolderFlag.rebuilding(disk).set();
            }
            FolderFlag.onHold(disk).sweep();
            FolderFlag.onHold(disk).set();
            save(disk, map);
        }
    }

    /** Durable on return. It does nothing if a later map is there. */
    public static void save(Disk disk, News map) {
        write(disk, map);
        // After the map: a node that has its id takes part, and must not do so by the founding map.
        if (ClusterId.givesWayTo(ClusterId.load(disk), map.getCluster())) {
            ClusterId.save(disk, map.getCluster());
        }
    }

    private static void write(Disk disk, News map) {
        String name = String.format(Locale.ROOT, "%019d", map.getVersion());
        disk.delete(DRAFT);
        List<String> earlier = disk.list(FOLDER);
        if (!earlier.isEmpty()
                && versionOf(earlier.getLast()) >= map.getVersion()
                && read(disk)
                        .filter(sound -> sound.getVersion() >= map.getVersion())
                        .isPresent()) {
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
        disk.delete(FOLDER + "/" + name);
        disk.rename(DRAFT, FOLDER + "/" + name);
        earlier.stream().filter(old -> !old.equals(name)).forEach(old -> disk.delete(FOLDER + "/" + old));
    }

    /** An earlier release wrote it in the digits of the machine's language. */
    private static long versionOf(String name) {
        return Long.parseLong(name);
    }

    /** The folder's map, with the folder's id. Without a sound file the node has the founding map, as after the loss of its disk. */
    public static News load(Disk disk) {
        News map = read(disk).orElse(News.getDefaultInstance());
        String id = ClusterId.load(disk);
        if (!ClusterId.agree(id, map.getCluster())) {
            throw new StorageFailure(
                    "The data folder holds files of two clusters, %s and %s. Empty it, or put one whole backup in its place"
                            .formatted(id, map.getCluster()));
        }
        if (ClusterId.givesWayTo(id, map.getCluster())) {
            ClusterId.save(disk, map.getCluster());
            return map;
        }
        return map.toBuilder().setCluster(id).build();
    }

    /** Whether the folder has had a map, and can't read it. */
    static boolean isLost(Disk disk) {
        return read(disk).isEmpty() && !disk.list(FOLDER).isEmpty();
    }

    /** A bad file stays until a map replaces it. The error may pass, and without the file the folder would look newly founded. */
    private static Optional<News> read(Disk disk) {
        disk.delete(DRAFT);
        for (String name : disk.list(FOLDER).reversed()) {
            byte[] bytes;
            try (Disk.File file = disk.open(FOLDER + "/" + name)) {
                bytes = file.read(0, Math.toIntExact(file.size()));
            } catch (StorageFailure _) {
                bytes = new byte[0];
            }
            byte[] body = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
            if (body.length > 0 && ByteBuffer.wrap(bytes).getInt() == Checksum.of(body)) {
                return Optional.of(parse(body[0], ByteString.copyFrom(body).substring(1)));
            }
            LOG.error("The file {}/{} is damaged or can't be read. The map will come from other nodes", FOLDER, name);
        }
        return Optional.empty();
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
