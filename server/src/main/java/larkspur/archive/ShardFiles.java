package larkspur.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import larkspur.archive.v1.Entry;
import larkspur.archive.v1.Place;

/** One shard's files of one kind. Each is named by its own checksum, so no write can replace another. */
record ShardFiles(ObjectStore objectStore, String folder) {
    static final String SUFFIX = ".zst";

    private static final int NAME_BYTES = 16;
    private static final Pattern NAME = Pattern.compile("([0-9a-f]{32})(\\.zst)?");
    /** A batch ends with the gathering that passes its size, and one gathering is far smaller. */
    static final int MOST_ORDERS_BYTES = 2 * Sizes.PRODUCTION.batchBytes();

    static ShardFiles orders(ObjectStore objectStore, String archive, int shard) {
        return new ShardFiles(objectStore, archive + "/orders/" + shard);
    }

    static ShardFiles indexes(ObjectStore objectStore, String archive, int shard) {
        return new ShardFiles(objectStore, archive + "/index/" + shard);
    }

    /** The same files as each store by itself has them, the archive first. */
    List<ShardFiles> copies() {
        return objectStore.copies().stream()
                .map(copy -> new ShardFiles(copy, folder))
                .toList();
    }

    /** Tries the stores in turn.  */
    <T> T fromAnyCopy(Read<T> read, Runnable onFallback) throws IOException {
        List<IOException> failures = new ArrayList<>();
        for (ShardFiles copy : copies()) {
            try {
                T result = read.from(copy);
                if (!failures.isEmpty()) {
                    onFallback.run();
                }
                return result;
            } catch (IOException e) {
                failures.add(e);
            }
        }
        throw verdictOf(failures);
    }

    /** What the stores' failures say of a file together. It is missing only if each store says so, and damaged only if each has answered. */
    static IOException verdictOf(List<IOException> failures) {
        return Collections.min(failures, Comparator.comparingInt(failure -> switch (failure) {
            case NoSuchFileException _ -> 2;
            case DamagedFileException _ -> 1;
            default -> 0;
        }));
    }

    /** Returns the file's name once the object store has said that it is durable, and has given back the same bytes. */
    ByteString store(byte[] bytes) throws IOException {
        ByteString file = checksum(bytes);
        objectStore.put(pathOf(file), bytes);
        return readBack(file, bytes);
    }

    /** Files of orders are stored in two steps, so that a sweep for erased data can stop a writer that has stood still. */
    Pending begin(byte[] bytes) throws IOException {
        ByteString file = checksum(bytes);
        ObjectStore.Upload upload = objectStore.beginUpload(pathOf(file));
        return new Pending() {
            @Override
            public ByteString name() {
                return file;
            }

            @Override
            public String path() {
                return pathOf(file);
            }

            @Override
            public ByteString store() throws IOException {
                try {
                    upload.complete(bytes);
                } catch (NoSuchFileException _) {
                    throw new CancelledException(path());
                }
                return readBack(file, bytes);
            }

            @Override
            public void cancel() throws IOException {
                upload.cancel();
            }
        };
    }

    private ByteString readBack(ByteString file, byte[] bytes) throws IOException {
        for (ObjectStore copy : objectStore.copies()) {
            if (!Arrays.equals(bytes, copy.read(pathOf(file), 0, bytes.length))) {
                throw new DamagedFileException(pathOf(file));
            }
        }
        return file;
    }

    void sync(ByteString file) throws IOException {
        objectStore.sync(pathOf(file));
    }

    List<Entry> read(ByteString file, Place block) throws IOException {
        return Blocks.decode(pathOf(file), objectStore.read(pathOf(file), block.getOffset(), block.getLength()));
    }

    /** Fetches a whole file in one request. Its blocks are then read from memory. */
    Source fetch(Place lastBlock) throws IOException {
        return inMemory(
                pathOf(lastBlock.getFile()),
                readIntact(lastBlock.getFile(), lastBlock.getOffset() + lastBlock.getLength()));
    }

    static Source inMemory(String path, byte[] bytes) {
        return block -> Blocks.decode(
                path, Arrays.copyOfRange(bytes, block.getOffset(), block.getOffset() + block.getLength()));
    }

    /** Where the files that replace this one are kept. */
    ShardFiles replacementsOf(ByteString file) {
        return new ShardFiles(objectStore, pathOf(file).replace(SUFFIX, ""));
    }

    /**
     * Every file that is there or has been replaced, whether or not a slice names it. A listing is no snapshot, and may miss both a file and
     * the folder that replaces it meanwhile. That folder then stays, so a second listing has it.
     */
    List<ByteString> list() throws IOException {
        List<String> names = new ArrayList<>();
        for (String part : objectStore.children(folder)) {
            names.addAll(objectStore.children(folder + "/" + part));
            names.addAll(objectStore.children(folder + "/" + part));
        }
        return namesAmong(names.stream());
    }

    /** The names of each file's original and replacements, as far as one listing shows them. */
    Map<ByteString, Set<ByteString>> listVersions() throws IOException {
        Map<ByteString, Set<ByteString>> versions = new HashMap<>();
        for (String path : objectStore.list(folder)) {
            List<ByteString> names = NAME.matcher(path.substring(folder.length()))
                    .results()
                    .map(name -> ByteString.fromHex(name.group(1)))
                    .toList();
            if (path.endsWith(SUFFIX) && !names.isEmpty()) {
                versions.computeIfAbsent(names.getFirst(), _ -> new HashSet<>()).add(names.getLast());
            }
        }
        return versions;
    }

    /** The files in a folder of replacements. While one replaces another, it may miss both. */
    List<ByteString> listReplacements() throws IOException {
        return namesAmong(objectStore.list(folder).stream()
                .filter(path -> path.endsWith(SUFFIX))
                .map(path -> path.substring(path.lastIndexOf('/') + 1)));
    }

    private static List<ByteString> namesAmong(Stream<String> lastParts) {
        return lastParts
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> name.group(1))
                .distinct()
                .sorted()
                .map(ByteString::fromHex)
                .toList();
    }

    /** A whole file of orders, whose length no index tells. */
    byte[] readIntact(ByteString file) throws IOException {
        return readIntact(file, MOST_ORDERS_BYTES);
    }

    byte[] readIntact(ByteString file, int length) throws IOException {
        return fromAnyCopy(
                copy -> {
                    byte[] bytes = copy.objectStore.read(pathOf(file), 0, length);
                    if (!checksum(bytes).equals(file)) {
                        throw new DamagedFileException(pathOf(file));
                    }
                    return bytes;
                },
                () -> {});
    }

    /** For a file of orders that no shard has been told of. */
    void deleteDamagedCopies(ByteString file) throws IOException {
        for (ShardFiles copy : copies()) {
            try {
                var _ = copy.readIntact(file);
            } catch (NoSuchFileException | DamagedFileException _) {
                copy.objectStore.delete(List.of(pathOf(file)));
            }
        }
    }

    String pathOf(ByteString file) {
        String name = HexFormat.of().formatHex(file.toByteArray());
        return folder + "/" + name.substring(0, 2) + "/" + name + SUFFIX;
    }

    private static ByteString checksum(byte[] bytes) {
        try {
            return ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(bytes), 0, NAME_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** A sweep for erased data has stopped an upload, as it stops all that it finds. Nothing is amiss. */
    static final class CancelledException extends IOException {
        private static final long serialVersionUID = 1;

        CancelledException(String path) {
            super("the upload of " + path + " has been cancelled");
        }
    }

    /** A file whose upload has begun. */
    interface Pending {
        ByteString name();

        String path();

        /** As {@link ShardFiles#store}. */
        ByteString store() throws IOException;

        void cancel() throws IOException;
    }

    interface Read<T> {
        T from(ShardFiles copy) throws IOException;
    }

    /** The blocks of one file. */
    interface Source {
        List<Entry> read(Place block) throws IOException;
    }
}
