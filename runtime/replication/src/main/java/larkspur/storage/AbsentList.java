package larkspur.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import larkspur.platform.Disk;
import larkspur.replication.v1.FilesElsewhere;
import larkspur.storage.AbsentFiles.Urgency;
import larkspur.storage.AbsentFiles.Wanted;

/**
 * The sealed files that one database's runs name, and that its folder does not have yet. A file may be missing only if the folder's list
 * says where to get it. That list is a {@link FilesElsewhere} and a CRC-32C. It never changes, goes with every export, and is deleted
 * once nothing is absent. Any thread may ask, and none waits for the disk.
 */
public final class AbsentList {
    static final String NAME = "absent.list";

    private record Entry(long sizeBytes, boolean listed, ByteString place) {}

    /** The most useful first: files of keys before those of lists, since no new order needs a list, and newer before older. */
    private final Map<String, Entry> absent = new LinkedHashMap<>();

    private final Set<String> awaited = new LinkedHashSet<>();
    private final Consumer<Corruption> onMissing;
    private ByteString source = ByteString.EMPTY;
    private long sizeBytes;
    private boolean isRead;

    AbsentList() {
        this(missing -> {
            throw missing;
        });
    }

    /** @param onMissing hears of each file that is missing and may not be absent */
    AbsentList(Consumer<Corruption> onMissing) {
        this.onMissing = onMissing;
    }

    /** Lets a folder, which must not be open, open without these files. It is durable on return. */
    public static void write(Disk disk, String folder, FilesElsewhere files) {
        ByteBuffer bytes = ByteBuffer.allocate(files.getSerializedSize() + Checksummed.CHECKSUM_BYTES);
        try (Disk.File file = disk.open(folder + "/" + NAME)) {
            file.write(0, Checksummed.end(bytes.put(files.toByteArray()), 0).flip());
            file.sync();
        }
    }

    /** Notes which of the runs' files the folder lacks. Throws {@link Corruption} if its list does not allow for one. */
    void load(Disk disk, String folder, SealedRuns runs) {
        Set<String> present = Set.copyOf(disk.list(folder));
        FilesElsewhere elsewhere = present.contains(NAME) ? read(disk, folder) : FilesElsewhere.getDefaultInstance();
        Map<String, ByteString> places = new HashMap<>();
        elsewhere.getFilesList().forEach(file -> places.put(file.getName(), file.getPlace()));
        synchronized (this) {
            source = elsewhere.getSource();
            for (SealedRun run : runs.all.stream()
                    .sorted(Comparator.comparing(each -> each.listed))
                    .toList()) {
                for (SealedFile file : run.files) {
                    ByteString place = places.get(file.name());
                    if (!present.contains(file.name()) && place == null) {
                        onMissing.accept(SealedName.missing(folder, file.name()));
                    } else if (place != null && !present.contains(file.name()) && !has(file.name())) {
                        absent.put(file.name(), new Entry(file.summary.sizeBytes(), run.listed, place));
                        sizeBytes += file.summary.sizeBytes();
                    }
                }
            }
        }
    }

    private static FilesElsewhere read(Disk disk, String folder) {
        String path = folder + "/" + NAME;
        try (Disk.File file = disk.open(path)) {
            return FilesElsewhere.parseFrom(Checksummed.read(file, 0, Math.toIntExact(file.size()), path));
        } catch (InvalidProtocolBufferException e) {
            throw new Corruption(path + " is damaged", e);
        }
    }

    synchronized boolean has(String name) {
        return absent.containsKey(name);
    }

    synchronized boolean isEmpty() {
        return absent.isEmpty();
    }

    synchronized long sizeBytes() {
        return sizeBytes;
    }

    /**
     * Returns whether the file is absent, and if so has this database's files fetched sooner.
     *
     * @param isAwaited whether work of the node's own stands still for this file, and not just a request that can be refused
     */
    synchronized boolean want(String name, boolean isAwaited) {
        if (!has(name)) {
            return false;
        }
        isRead = true;
        if (isAwaited) {
            awaited.add(name);
        }
        return true;
    }

    synchronized Optional<Wanted> mostWanted(Predicate<String> mayBeFetched) {
        return Stream.of(awaited, absent.keySet())
                .flatMap(names -> names.stream().filter(mayBeFetched).findFirst().stream())
                .findFirst()
                .flatMap(name -> Optional.ofNullable(absent.get(name))
                        .map(file -> new Wanted(name, file.sizeBytes, source, file.place, urgencyOf(name, file))));
    }

    private Urgency urgencyOf(String name, Entry file) {
        if (awaited.contains(name)) {
            return Urgency.AWAITED;
        }
        if (isRead) {
            return file.listed ? Urgency.LISTS_OF_A_LEADER : Urgency.KEYS_OF_A_LEADER;
        }
        return file.listed ? Urgency.OTHER_LISTS : Urgency.OTHER_KEYS;
    }

    /** The file has arrived, or the runs no longer name it. */
    synchronized void remove(String name) {
        Entry file = absent.remove(name);
        awaited.remove(name);
        sizeBytes -= file == null ? 0 : file.sizeBytes;
    }

    synchronized void retain(Set<String> names) {
        List.copyOf(absent.keySet()).stream()
                .filter(name -> !names.contains(name))
                .forEach(this::remove);
    }
}
